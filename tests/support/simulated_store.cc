#include "support/simulated_store.h"

#include <algorithm>

#include "common/base/check.h"
#include "common/base/codec.h"
#include "server/storage/change_batch.h"

namespace fieldlock {
namespace {

constexpr int checkpoint_latency_factor = 10;
constexpr std::size_t chunks_per_segment = 3;

struct Chunk {
  bool ends_segment = false;
  std::string encoded_pairs;
};

/// Submits operations whose completions are dropped if it is destroyed first.
class CancellableSubmitter {
 public:
  explicit CancellableSubmitter(SimulatedDevice& device) : device_(device) {}

  void submit(Action on_complete) {
    device_.submit([token = std::weak_ptr{token_}, on_complete = std::move(on_complete)]() mutable {
      if (!token.expired()) on_complete();
    });
  }

 private:
  SimulatedDevice& device_;
  std::shared_ptr<bool> token_ = std::make_shared<bool>();
};

class SimulatedView final : public StoreView, private PairSource {
 public:
  SimulatedView(SimulatedDevice& device, StoredShard state) : submitter_(device), state_(std::move(state)) {}

  [[nodiscard]] LogIndex get_applied_index() const override { return state_.position.index; }

  void run_job(Job job, std::move_only_function<void(std::optional<std::string>)> on_done) override {
    submitter_.submit(
        [this, job = std::move(job), on_done = std::move(on_done)]() mutable { on_done(job(*this)); });
  }

 private:
  void scan(std::string_view begin, std::string_view end, Visitor visit) const override {
    auto pair = state_.pairs.lower_bound(begin);
    while (pair != state_.pairs.end() && pair->first < end && visit(pair->first, pair->second)) ++pair;
  }

  CancellableSubmitter submitter_;
  StoredShard state_;
};

/// Passes the store's callbacks on to another loop.
class PostingReader final : public StoreReader {
 public:
  PostingReader(StoreReader& store, CompletionPoster poster)
      : store_(store), poster_(std::make_shared<CompletionPoster>(std::move(poster))) {}

  Lookup try_get(ShardId shard, std::string_view key, std::string& value) override {
    return store_.try_get(shard, key, value);
  }

  void get(ShardId shard, std::vector<std::string> keys,
           std::move_only_function<void(std::vector<std::optional<std::string>>)> on_read) override {
    store_.get(shard, std::move(keys), wrap_callback(std::move(on_read)));
  }

  void scan(ShardId shard, std::string begin, std::string end, std::size_t limit,
            std::move_only_function<void(std::vector<KeyValue>)> on_read) override {
    store_.scan(shard, std::move(begin), std::move(end), limit, wrap_callback(std::move(on_read)));
  }

 private:
  template <class Result>
  std::move_only_function<void(Result)> wrap_callback(std::move_only_function<void(Result)> on_read) {
    return [poster = std::weak_ptr{poster_}, on_read = std::move(on_read)](Result result) mutable {
      if (poster.expired()) return;
      (*poster.lock())([poster, on_read = std::move(on_read), result = std::move(result)]() mutable {
        if (!poster.expired()) on_read(std::move(result));
      });
    };
  }

  StoreReader& store_;
  std::shared_ptr<CompletionPoster> poster_;
};

}  // namespace

class SimulatedStore::Reader final : public SnapshotReader {
 public:
  Reader(SimulatedDevice& device, StoredShard state) : submitter_(device), state_(std::move(state)) {}

  [[nodiscard]] AppliedPosition get_position() const override { return state_.position; }
  [[nodiscard]] std::size_t get_segment_count() const override { return segment_starts_.size() - 1; }

  void read_chunk(std::size_t byte_count, std::move_only_function<void(SharedBytes)> on_read) override {
    Chunk piece{.ends_segment = ++chunk_index_ % chunks_per_segment == 0};
    for (; next_pair_ != state_.pairs.end() && piece.encoded_pairs.size() < byte_count; ++next_pair_)
      append_encoded(piece.encoded_pairs, KeyValue{next_pair_->first, next_pair_->second});
    piece.ends_segment |= next_pair_ == state_.pairs.end();
    std::string chunk = piece.encoded_pairs.empty() ? "" : encode(piece);
    if (!chunk.empty() && piece.ends_segment &&
        (chunk_index_ - 1) / chunks_per_segment + 1 == segment_starts_.size())
      segment_starts_.push_back(next_pair_);
    submitter_.submit(
        [chunk = share_bytes(std::move(chunk)), on_read = std::move(on_read)]() mutable { on_read(chunk); });
  }

  void seek_segment(std::size_t index) override {
    next_pair_ = segment_starts_.at(index);
    chunk_index_ = index * chunks_per_segment;
  }

 private:
  using PairIterator = decltype(StoredShard::pairs)::const_iterator;

  CancellableSubmitter submitter_;
  StoredShard state_;
  PairIterator next_pair_ = state_.pairs.begin();
  std::vector<PairIterator> segment_starts_{next_pair_};
  std::size_t chunk_index_ = 0;
};

class SimulatedStore::Writer final : public SnapshotWriter {
 public:
  Writer(SimulatedStore& store, ShardId shard, std::uint64_t snapshot_id)
      : store_(store),
        shard_(shard),
        submitter_(store.device_),
        received_(store.disk_.received_segments[shard]) {
    if (received_.snapshot_id != snapshot_id) received_ = {.snapshot_id = snapshot_id};
  }

  void count_segments(std::move_only_function<void(std::size_t)> on_counted) override {
    submitter_.submit(
        [this, on_counted = std::move(on_counted)]() mutable { on_counted(received_.segments.size()); });
  }

  void verify_segments(std::move_only_function<void(std::size_t)> on_counted) override {
    received_.segments.erase(std::ranges::find(received_.segments, ""), received_.segments.end());
    count_segments(std::move(on_counted));
  }

  void write_chunk(SharedBytes chunk, Action on_written) override {
    const Chunk piece = decode<Chunk>(*chunk).value_or(Chunk{});
    check(!piece.encoded_pairs.empty(), "a snapshot chunk is well-formed");
    partial_segment_ += piece.encoded_pairs;
    if (piece.ends_segment) received_.segments.push_back(std::exchange(partial_segment_, {}));
    submitter_.submit(std::move(on_written));
  }

  void install(AppliedPosition position, Action on_installed) override {
    check(!store_.checkpoint_shards_ || std::ranges::count(*store_.checkpoint_shards_, shard_) == 0,
          "no checkpoint of a shard is in flight while its snapshot is installed");
    check(partial_segment_.empty(), "a snapshot ends with a complete segment");
    state_.position = position;
    for (const std::string& segment : std::exchange(received_.segments, {})) add_pairs(segment);
    // Separate steps let a crash leave the old state, no state or the new state.
    submitter_.submit([this, on_installed = std::move(on_installed)]() mutable {
      store_.disk_.shards.erase(shard_);
      submitter_.submit([this, on_installed = std::move(on_installed)]() mutable {
        store_.disk_.shards[shard_] = std::move(state_);
        submitter_.submit(std::move(on_installed));
      });
    });
  }

 private:
  void add_pairs(std::string_view segment) {
    for (Decoder decoder{segment}; !decoder.is_at_end();) {
      KeyValue pair;
      check(decoder.read(pair) && state_.pairs.emplace(std::move(pair.key), std::move(pair.value)).second,
            "a snapshot holds each key once");
    }
  }

  SimulatedStore& store_;
  ShardId shard_;
  CancellableSubmitter submitter_;
  SimulatedSegments& received_;
  std::string partial_segment_;
  StoredShard state_;
};

const StoredShard& SimulatedStore::get_state(ShardId shard) const {
  static const StoredShard empty_state;
  const auto position = disk_.shards.find(shard);
  return position == disk_.shards.end() ? empty_state : position->second;
}

std::optional<std::string> SimulatedStore::find_value(ShardId shard, std::string_view key) const {
  const auto& pairs = get_state(shard).pairs;
  const auto position = pairs.find(key);
  return position == pairs.end() ? std::nullopt : std::optional{position->second};
}

Store::Lookup SimulatedStore::try_get(ShardId shard, std::string_view key, std::string& value) {
  if (read_delay_ > Duration{} ||
      std::bernoulli_distribution{device_.get_options().needs_io_probability}(device_.get_random()))
    return Lookup::needs_io;
  std::optional<std::string> found_value = find_value(shard, key);
  if (!found_value) return Lookup::absent;
  value = std::move(*found_value);
  return Lookup::found;
}

// A read takes its result at one time and delivers it later, as a read on another thread does.
void SimulatedStore::get(ShardId shard, std::vector<std::string> keys,
                         std::move_only_function<void(std::vector<std::optional<std::string>>)> on_read) {
  std::vector<std::optional<std::string>> values;
  values.reserve(keys.size());
  for (const std::string& key : keys) values.push_back(find_value(shard, key));
  submit_read(
      [values = std::move(values), on_read = std::move(on_read)]() mutable { on_read(std::move(values)); });
}

void SimulatedStore::scan(ShardId shard, std::string begin, std::string end, std::size_t limit,
                          std::move_only_function<void(std::vector<KeyValue>)> on_read) {
  ++scan_count_;
  const auto& pairs = get_state(shard).pairs;
  std::vector<KeyValue> result;
  for (auto pair = pairs.lower_bound(begin);
       pair != pairs.end() && pair->first < end && result.size() < limit; ++pair)
    result.push_back({pair->first, pair->second});
  submit_read(
      [result = std::move(result), on_read = std::move(on_read)]() mutable { on_read(std::move(result)); });
}

std::unique_ptr<StoreReader> SimulatedStore::open_reader(CompletionPoster poster) {
  return std::make_unique<PostingReader>(*this, std::move(poster));
}

void SimulatedStore::submit_read(Action on_read) {
  if (read_delay_ == Duration{}) return device_.submit(std::move(on_read));
  delayed_reads_.emplace_back(scheduler_.get_time(), std::move(on_read));
  if (delayed_reads_.size() == 1) finish_delayed_reads();
}

void SimulatedStore::set_read_delay(Duration delay) {
  read_delay_ = delay;
  finish_delayed_reads();
}

void SimulatedStore::finish_delayed_reads() {
  for (; !delayed_reads_.empty(); delayed_reads_.pop_front()) {
    auto& [start_time, on_read] = delayed_reads_.front();
    if (scheduler_.get_time() < start_time + read_delay_) {
      read_timer_ = {scheduler_, start_time + read_delay_, [this] { finish_delayed_reads(); }};
      return;
    }
    finished_read_delay_ = std::max(finished_read_delay_, scheduler_.get_time() - start_time);
    device_.submit(std::move(on_read));
  }
}

Duration SimulatedStore::take_read_latency() {
  const Duration age = delayed_reads_.empty() ? 0s : scheduler_.get_time() - delayed_reads_.front().first;
  return std::max(age, std::exchange(finished_read_delay_, {}));
}

void SimulatedStore::write_checkpoint(std::vector<ShardCheckpoint> checkpoints, Action on_durable) {
  check(!checkpoint_shards_, "at most one checkpoint is in flight");
  std::vector<ShardId>& shards = checkpoint_shards_.emplace();
  // The last reference reports completion, after every shard has been applied at its own random time.
  const auto completion = std::make_shared<Action>(std::move(on_durable));
  const auto finish = [this](const std::shared_ptr<Action>& reference) {
    if (reference.use_count() > 1) return;
    checkpoint_shards_.reset();
    (*reference)();
  };
  for (ShardCheckpoint& checkpoint : checkpoints) {
    shards.push_back(checkpoint.shard);
    device_.submit(
        [this, finish, completion, checkpoint = std::move(checkpoint)] {
          apply_checkpoint(checkpoint);
          finish(completion);
        },
        checkpoint_latency_factor);
  }
  device_.submit([finish, completion] { finish(completion); }, checkpoint_latency_factor);
}

void SimulatedStore::apply_checkpoint(const ShardCheckpoint& checkpoint) {
  StoredShard& state = disk_.shards[checkpoint.shard];
  check(state.position.index + checkpoint.payloads.size() == checkpoint.position.index,
        "a checkpoint has one payload for each entry after the stored position");
  state.position = checkpoint.position;
  for (const SharedBytes& payload : checkpoint.payloads) {
    const bool is_valid = for_each_change(*payload, [&](const Change& change) {
      const std::string key{change.key};
      check(change.kind != ChangeKind::insert || !state.pairs.contains(key), "an inserted key is absent");
      if (change.kind == ChangeKind::erase) {
        state.pairs.erase(key);
      } else {
        state.pairs[key] = change.value;
      }
    });
    check(is_valid, "a checkpointed payload is a change batch");
  }
}

void SimulatedStore::open_snapshot_reader(
    ShardId shard, std::move_only_function<void(std::unique_ptr<SnapshotReader>)> on_open) {
  device_.submit([this, shard, on_open = std::move(on_open)]() mutable {
    on_open(std::make_unique<Reader>(device_, get_state(shard)));
  });
}

void SimulatedStore::open_view(ShardId shard,
                               std::move_only_function<void(std::unique_ptr<StoreView>)> on_open) {
  device_.submit([this, shard, on_open = std::move(on_open)]() mutable {
    on_open(std::make_unique<SimulatedView>(device_, get_state(shard)));
  });
}

std::unique_ptr<SnapshotWriter> SimulatedStore::open_snapshot_writer(ShardId shard,
                                                                     std::uint64_t snapshot_id) {
  return std::make_unique<Writer>(*this, shard, snapshot_id);
}

}  // namespace fieldlock
