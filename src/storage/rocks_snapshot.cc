#include "storage/rocks_snapshot.h"

#include <utility>

#include "base/check.h"
#include "storage/shard_state.h"
#include "storage/store_keys.h"

namespace fieldlock {
namespace {

/// Reads a shard at one RocksDB snapshot. It keeps no iterator, which would pin obsolete files between
/// chunks.
class SnapshotCursor {
 public:
  SnapshotCursor(const RocksDatabase& database, ShardId shard)
      : database_(&database),
        snapshot_(database.take_snapshot()),
        next_key_(make_data_key(shard)),
        end_key_(make_shard_end_key(shard)) {}

  [[nodiscard]] rocksdb::ReadOptions make_read_options() const {
    rocksdb::ReadOptions options;
    options.snapshot = snapshot_.get();
    options.fill_cache = false;
    return options;
  }

  SharedBytes read_chunk(std::size_t byte_count) {
    ChangeBatchBuilder builder;
    std::size_t read_byte_count = 0;
    const std::string begin_key = std::exchange(next_key_, end_key_);
    const auto add_pair = [&](std::string_view key, std::string_view value) {
      builder.add({.kind = ChangeKind::put, .key = key.substr(shard_prefix_size), .value = value});
      read_byte_count += key.size() + value.size();
      if (read_byte_count < byte_count) return true;
      next_key_.assign(key).push_back('\0');
      return false;
    };
    database_->scan(begin_key, end_key_, add_pair, make_read_options());
    return builder.finish();
  }

 private:
  const RocksDatabase* database_;
  std::shared_ptr<const rocksdb::Snapshot> snapshot_;
  std::string next_key_;
  std::string end_key_;
};

class RocksSnapshotReader final : public SnapshotReader {
 public:
  RocksSnapshotReader(const SnapshotContext& context, ShardId shard)
      : thread_(context.thread),
        cursor_(std::make_shared<SnapshotCursor>(*context.database, shard)),
        position_(read_position(*context.database, shard, cursor_->make_read_options())),
        dispatcher_(*context.poster) {}

  [[nodiscard]] AppliedPosition get_position() const override { return position_; }

  void read_chunk(std::size_t byte_count, std::move_only_function<void(SharedBytes)> on_read) override {
    dispatcher_.dispatch(
        *thread_, [cursor = cursor_, byte_count] { return cursor->read_chunk(byte_count); },
        std::move(on_read));
  }

 private:
  WorkerPool* thread_;
  std::shared_ptr<SnapshotCursor> cursor_;
  AppliedPosition position_;
  JobDispatcher dispatcher_;
};

class RocksSnapshotWriter final : public SnapshotWriter {
 public:
  RocksSnapshotWriter(const SnapshotContext& context, ShardId shard)
      : context_(context),
        shard_(shard),
        tables_(std::make_shared<StagedTables>(*context.database)),
        dispatcher_(*context.poster) {}
  RocksSnapshotWriter(const RocksSnapshotWriter&) = delete;
  RocksSnapshotWriter& operator=(const RocksSnapshotWriter&) = delete;
  RocksSnapshotWriter(RocksSnapshotWriter&&) = delete;
  RocksSnapshotWriter& operator=(RocksSnapshotWriter&&) = delete;

  /// Deleting staged files blocks, so the snapshot thread drops the last reference.
  ~RocksSnapshotWriter() override {
    context_.thread->submit([tables = std::move(tables_)]() mutable { tables.reset(); });
  }

  void write_chunk(SharedBytes chunk, Action on_written) override {
    auto stage_chunk = [tables = tables_, shard = shard_, chunk = std::move(chunk)] {
      check(
          !chunk || for_each_change(*chunk, [&](const Change& change) { tables->add_change(shard, change); }),
          "a snapshot chunk is well-formed");
    };
    dispatcher_.dispatch(*context_.thread, std::move(stage_chunk), std::move(on_written));
  }

  void install(AppliedPosition position, Action on_installed) override {
    auto replace_state = [database = context_.database, tables = tables_, shard = shard_, position] {
      stage_position(*tables, shard, position);
      erase_shard(*database, shard);
      tables->commit();
    };
    dispatcher_.dispatch(*context_.thread, std::move(replace_state), std::move(on_installed));
  }

 private:
  SnapshotContext context_;
  ShardId shard_;
  std::shared_ptr<StagedTables> tables_;
  JobDispatcher dispatcher_;
};

}  // namespace

std::unique_ptr<SnapshotReader> open_rocks_snapshot_reader(const SnapshotContext& context, ShardId shard) {
  return std::make_unique<RocksSnapshotReader>(context, shard);
}

std::unique_ptr<SnapshotWriter> make_rocks_snapshot_writer(const SnapshotContext& context, ShardId shard) {
  return std::make_unique<RocksSnapshotWriter>(context, shard);
}

}  // namespace fieldlock
