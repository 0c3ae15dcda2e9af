#include "storage/rocks_snapshot.h"

#include <utility>

#include "storage/received_segments.h"
#include "storage/shard_state.h"
#include "storage/snapshot_cursor.h"

namespace fieldlock {
namespace {

class RocksSnapshotReader final : public SnapshotReader {
 public:
  RocksSnapshotReader(const SnapshotContext& context, ShardId shard)
      : threads_(context.read_threads),
        cursor_(std::make_shared<SnapshotCursor>(*context.database, shard)),
        dispatcher_(*context.poster) {}

  [[nodiscard]] AppliedPosition get_position() const override { return cursor_->get_position(); }

  void read_chunk(std::size_t byte_count, std::move_only_function<void(SharedBytes)> on_read) override {
    dispatcher_.dispatch(
        *threads_, [cursor = cursor_, byte_count] { return cursor->read_chunk(byte_count); },
        std::move(on_read));
  }

  void seek_segment(std::size_t index) override { cursor_->seek_segment(index); }

 private:
  WorkerPool* threads_;
  std::shared_ptr<SnapshotCursor> cursor_;
  JobDispatcher dispatcher_;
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

  void write_chunk(SharedBytes chunk, Action on_written) override {
    dispatcher_.dispatch(
        *context_.write_thread,
        [segments = segments_, chunk = std::move(chunk)] { (*segments)->write_chunk(*chunk); },
        std::move(on_written));
  }

  void install(AppliedPosition position, Action on_installed) override {
    auto replace_state = [database = context_.database, segments = segments_, shard = shard_, position] {
      StagedTables tables{*database, (*segments)->move_to_staging()};
      stage_position(tables, shard, position);
      erase_shard(*database, shard);
      tables.commit();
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
