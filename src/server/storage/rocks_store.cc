#include "server/storage/rocks_store.h"

#include <algorithm>
#include <atomic>
#include <utility>

#include "server/storage/failure_handler.h"
#include "server/storage/job_dispatcher.h"
#include "server/storage/range_filters.h"
#include "server/storage/received_segments.h"
#include "server/storage/rocks_database.h"
#include "server/storage/rocks_reader.h"
#include "server/storage/rocks_snapshot.h"
#include "server/storage/rocks_tuning.h"
#include "server/storage/rocks_view.h"
#include "server/storage/snapshot_plan.h"
#include "server/storage/space_manager.h"
#include "server/storage/storage_exception.h"
#include "server/storage/stored_shards.h"

namespace fieldlock {
namespace {

/// The range filters get this fraction (1/N) of cache_byte_count, and the block cache the rest.
constexpr std::size_t filter_share_divisor = 8;

unsigned get_snapshot_thread_count() {
  return std::clamp<std::size_t>(get_usable_core_count(), max_snapshot_transfer_count,
                                 max_snapshot_transfer_count * max_concurrent_segment_count);
}

}  // namespace

struct RocksStore::State {
  State(const std::filesystem::path& directory, CompletionPoster completion_poster,
        const RocksStoreOptions& options)
      : poster(std::move(completion_poster)),
        max_segment_bytes(options.max_snapshot_segment_bytes),
        checkpoint_part_bytes(options.checkpoint_part_bytes),
        max_filter_bytes(options.cache_byte_count / filter_share_divisor),
        database(directory,
                 make_rocks_options(options.cache_byte_count - max_filter_bytes, options.stagger_index)),
        space_manager(database, recovered, options.margin_bytes, options.reserve_path),
        read_threads(options.read_thread_count) {}

  CompletionPoster poster;
  std::size_t max_segment_bytes;
  std::size_t checkpoint_part_bytes;
  std::size_t max_filter_bytes;
  RocksDatabase database;
  /// Checks the format version, before anything else changes the database.
  RecoveredStore recovered = recover_shards(database);
  SpaceManager space_manager;
  std::atomic<bool> has_deferred_damage = false;
  // The pools follow what their jobs use, so that they stop first.
  ReadThreads read_threads;
  WorkerPool checkpoint_thread{"checkpoint", 1, ThreadRole::background};
  WorkerPool view_threads{"store-view", 4, ThreadRole::background};
  WorkerPool snapshot_read_threads{"snapshot-read", get_snapshot_thread_count(), ThreadRole::background};
  WorkerPool snapshot_write_thread{"snapshot-write", 1, ThreadRole::worker};
  RangeFilters filters{{&database, &checkpoint_thread, &view_threads, max_filter_bytes}, poster};
  RocksReader reader{database, filters, read_threads, poster};
  SnapshotContext snapshot_context{.database = &database,
                                   .read_threads = &snapshot_read_threads,
                                   .write_thread = &snapshot_write_thread,
                                   .poster = &poster,
                                   .filters = &filters,
                                   .space_manager = &space_manager,
                                   .max_segment_bytes = max_segment_bytes};
  // A pending callback may own a snapshot writer, whose destructor needs snapshot_write_thread.
  JobDispatcher dispatcher{poster};
};

std::expected<RocksStore::Opened, OpenError> RocksStore::open(const std::filesystem::path& directory,
                                                              CompletionPoster poster,
                                                              const RocksStoreOptions& options) {
  return catch_open_error([&] {
    auto state = std::make_unique<State>(directory, std::move(poster), options);
    RecoveredStore recovered = std::move(state->recovered);
    delete_abandoned_segments(state->database);
    return Opened{.store = std::unique_ptr<RocksStore>{new RocksStore{std::move(state)}},
                  .recovered = std::move(recovered)};
  });
}

RocksStore::RocksStore(std::unique_ptr<State> state) : state_(std::move(state)) {}

RocksStore::~RocksStore() { state_->database.begin_shutdown(); }

bool RocksStore::has_deferred_damage() const { return state_->has_deferred_damage; }

void RocksStore::report_deferred_damage() {
  state_->read_threads.point_reads.submit([&directory = state_->database.get_directory()] {
    report_storage_damage("store " + directory.string() + ": a scrub or a backup has found damage");
  });
}

DiskSpace RocksStore::get_disk_space() const { return state_->space_manager.get_disk_space(); }

std::size_t RocksStore::get_filter_byte_count() const { return state_->filters.get_byte_count(); }

Store::Lookup RocksStore::try_get(ShardId shard, std::string_view key, std::string& value) {
  return state_->reader.try_get(shard, key, value);
}

void RocksStore::get(ShardId shard, std::vector<std::string> keys,
                     std::move_only_function<void(std::vector<std::optional<std::string>>)> on_read) {
  state_->reader.get(shard, std::move(keys), std::move(on_read));
}

void RocksStore::scan(ShardId shard, std::string begin, std::string end, std::size_t limit,
                      std::move_only_function<void(std::vector<KeyValue>)> on_read) {
  state_->reader.scan(shard, std::move(begin), std::move(end), limit, std::move(on_read));
}

std::unique_ptr<StoreReader> RocksStore::open_reader(CompletionPoster poster) {
  return std::make_unique<RocksReader>(state_->database, state_->filters, state_->read_threads,
                                       std::move(poster));
}

Duration RocksStore::take_read_latency() { return state_->read_threads.timer.take_latency(); }

void RocksStore::write_checkpoint(std::vector<ShardCheckpoint> checkpoints, Action on_durable) {
  auto shared = std::make_shared<std::vector<ShardCheckpoint>>(std::move(checkpoints));
  // `on_durable` compacts the logs. The last references to their payloads must outlast it, so that the
  // checkpoint thread frees them and not the event loop.
  auto finish = [&thread = state_->checkpoint_thread, &filters = state_->filters, shared,
                 on_durable = std::move(on_durable)]() mutable {
    filters.drop_ineffective_filters();
    on_durable();
    thread.submit([shared = std::move(shared)] { shared->clear(); });
  };
  state_->dispatcher.dispatch(
      state_->checkpoint_thread,
      [&state = *state_, shared, add_key = state_->filters.make_key_adder()] {
        apply_checkpoints(state.database, *shared, add_key, state.checkpoint_part_bytes);
      },
      std::move(finish));
}

void RocksStore::open_snapshot_reader(
    ShardId shard, std::move_only_function<void(std::unique_ptr<SnapshotReader>)> on_open) {
  state_->dispatcher.dispatch(
      state_->snapshot_read_threads,
      [context = state_->snapshot_context, shard] { return open_rocks_snapshot_reader(context, shard); },
      std::move(on_open));
}

void RocksStore::open_view(ShardId shard, std::move_only_function<void(std::unique_ptr<StoreView>)> on_open) {
  auto open = [&state = *state_, shard] {
    return open_rocks_view(state.database, shard, state.view_threads, state.poster,
                           state.has_deferred_damage);
  };
  state_->dispatcher.dispatch(state_->read_threads.point_reads, std::move(open), std::move(on_open));
}

std::unique_ptr<SnapshotWriter> RocksStore::open_snapshot_writer(ShardId shard, std::uint64_t snapshot_id) {
  return make_rocks_snapshot_writer(state_->snapshot_context, shard, snapshot_id);
}

}  // namespace fieldlock
