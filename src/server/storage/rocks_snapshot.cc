#include "server/storage/rocks_snapshot.h"

#include <deque>
#include <utility>

#include "common/base/check.h"
#include "server/storage/received_segments.h"
#include "server/storage/segment_cursor.h"
#include "server/storage/stored_shards.h"

namespace fieldlock {
namespace {

/// Building tables takes about a microsecond for each key, so one thread cannot fill a disk or a network.
/// Each of several segments is read one chunk ahead, and the caller gets the chunks as they complete.
class RocksSnapshotReader final : public SnapshotReader {
 public:
  RocksSnapshotReader(const SnapshotContext& context, ShardId shard)
      : context_(context),
        plan_(std::make_shared<SnapshotPlan>(
            plan_snapshot(*context.database, shard, context.max_segment_bytes))),
        dispatcher_(std::make_unique<JobDispatcher>(*context.poster)) {}

  [[nodiscard]] AppliedPosition get_position() const override { return plan_->position; }
  [[nodiscard]] std::size_t get_segment_count() const override { return plan_->get_segment_count(); }

  void read_chunk(std::size_t byte_count, std::move_only_function<void(SharedBytes)> on_read) override {
    chunk_byte_count_ = byte_count;
    on_read_ = std::move(on_read);
    start_segments();
    if (!ready_chunks_.empty() || open_segment_count_ == 0) dispatcher_->post([this] { deliver_chunk(); });
  }

  void seek_segment(std::size_t index) override {
    check(index <= plan_->get_segment_count(), "a snapshot resumes after segments that were read");
    dispatcher_ = std::make_unique<JobDispatcher>(*context_.poster);
    ready_chunks_.clear();
    open_segment_count_ = 0;
    next_segment_index_ = index;
  }

 private:
  struct ReadyChunk {
    SharedBytes bytes;
    std::shared_ptr<SegmentCursor> cursor;  ///< Null if the chunk ends its segment.
  };

  void start_segments() {
    while (open_segment_count_ < max_concurrent_segment_count &&
           next_segment_index_ < plan_->get_segment_count()) {
      ++open_segment_count_;
      read_ahead(std::make_shared<SegmentCursor>(plan_, next_segment_index_++));
    }
  }

  void read_ahead(std::shared_ptr<SegmentCursor> cursor) {
    auto read = [cursor = std::move(cursor), byte_count = chunk_byte_count_]() mutable {
      SharedBytes bytes = cursor->read_chunk(byte_count);
      if (cursor->is_finished()) cursor.reset();
      return ReadyChunk{std::move(bytes), std::move(cursor)};
    };
    dispatcher_->dispatch(*context_.read_threads, std::move(read), [this](ReadyChunk chunk) {
      ready_chunks_.push_back(std::move(chunk));
      deliver_chunk();
    });
  }

  void deliver_chunk() {
    if (!on_read_ || (ready_chunks_.empty() && open_segment_count_ > 0)) return;
    ReadyChunk chunk{share_bytes({})};
    if (!ready_chunks_.empty()) {
      chunk = std::move(ready_chunks_.front());
      ready_chunks_.pop_front();
      if (chunk.cursor) {
        read_ahead(std::move(chunk.cursor));
      } else {
        --open_segment_count_;
      }
    }
    std::exchange(on_read_, nullptr)(std::move(chunk.bytes));
  }

  SnapshotContext context_;
  std::shared_ptr<const SnapshotPlan> plan_;
  std::size_t chunk_byte_count_ = 0;
  std::size_t next_segment_index_ = 0;
  std::size_t open_segment_count_ = 0;  ///< Started, and with a chunk that was not delivered.
  std::deque<ReadyChunk> ready_chunks_;
  std::move_only_function<void(SharedBytes)> on_read_;
  std::unique_ptr<JobDispatcher> dispatcher_;
};

class RocksSnapshotWriter final : public SnapshotWriter {
 public:
  RocksSnapshotWriter(const SnapshotContext& context, ShardId shard, std::uint64_t snapshot_id)
      : context_(context), shard_(shard), dispatcher_(*context.poster) {
    context_.write_thread->submit([segments = segments_, database = context_.database, shard, snapshot_id] {
      *segments = std::make_unique<ReceivedSegments>(*database, shard, snapshot_id);
    });
  }
  RocksSnapshotWriter(const RocksSnapshotWriter&) = delete;
  RocksSnapshotWriter& operator=(const RocksSnapshotWriter&) = delete;
  RocksSnapshotWriter(RocksSnapshotWriter&&) = delete;
  RocksSnapshotWriter& operator=(RocksSnapshotWriter&&) = delete;

  /// Deleting a partial segment blocks, so the write thread does it.
  ~RocksSnapshotWriter() override {
    context_.write_thread->submit([segments = std::move(segments_)] { segments->reset(); });
  }

  void count_segments(std::move_only_function<void(std::size_t)> on_counted) override {
    dispatcher_.dispatch(
        *context_.write_thread, [segments = segments_] { return (*segments)->get_segment_count(); },
        std::move(on_counted));
  }

  void verify_segments(std::move_only_function<void(std::size_t)> on_counted) override {
    context_.write_thread->submit([segments = segments_] { (*segments)->delete_corrupt_segments(); });
    count_segments(std::move(on_counted));
  }

  void write_chunk(SharedBytes chunk, Action on_written) override {
    dispatcher_.dispatch(
        *context_.write_thread,
        [space_manager = context_.space_manager, segments = segments_, chunk = std::move(chunk)] {
          space_manager->wait_for_snapshot_space();
          (*segments)->write_chunk(*chunk);
        },
        std::move(on_written));
  }

  void install(AppliedPosition position, Action on_installed) override {
    auto replace_state = [database = context_.database, space_manager = context_.space_manager,
                          segments = segments_, shard = shard_, position] {
      StagedTables tables{*database, (*segments)->move_to_staging()};
      stage_position(tables, shard, position);
      const bool is_replacement = erase_shard(*database, shard);
      tables.commit();
      if (position.index == 0) space_manager->record_removed_shard(shard);
      if (is_replacement) space_manager->record_replaced_shard();
    };
    dispatcher_.dispatch(*context_.write_thread, std::move(replace_state),
                         [this, on_installed = std::move(on_installed)]() mutable {
                           context_.filters->drop_filters(shard_);
                           on_installed();
                         });
  }

 private:
  SnapshotContext context_;
  ShardId shard_;
  /// Only the write thread uses the inner pointer.
  std::shared_ptr<std::unique_ptr<ReceivedSegments>> segments_ =
      std::make_shared<std::unique_ptr<ReceivedSegments>>();
  JobDispatcher dispatcher_;
};

}  // namespace

std::unique_ptr<SnapshotReader> open_rocks_snapshot_reader(const SnapshotContext& context, ShardId shard) {
  return std::make_unique<RocksSnapshotReader>(context, shard);
}

std::unique_ptr<SnapshotWriter> make_rocks_snapshot_writer(const SnapshotContext& context, ShardId shard,
                                                           std::uint64_t snapshot_id) {
  return std::make_unique<RocksSnapshotWriter>(context, shard, snapshot_id);
}

}  // namespace fieldlock
