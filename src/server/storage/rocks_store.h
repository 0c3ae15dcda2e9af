#pragma once

#include <cstddef>
#include <expected>
#include <filesystem>
#include <memory>

#include "server/storage/completion_poster.h"
#include "server/storage/open_error.h"
#include "server/storage/store.h"

namespace fieldlock {

struct RocksStoreOptions {
  /// Bounds the cached data blocks, indexes and filters together.
  std::size_t cache_byte_count = std::size_t{256} << 20U;
  unsigned read_thread_count = 32;  ///< The most point reads in progress. Scans get a quarter as many.
  std::size_t max_snapshot_segment_bytes = std::size_t{128} << 20U;
  /// A checkpoint is written by one thread for each multiple of this size. Each thread adds a table to level
  /// 0, so only a checkpoint that has grown during a backlog should reach twice this size.
  std::size_t checkpoint_part_bytes = std::size_t{27} << 20U;
  /// Stores with consecutive values compact at different times.
  unsigned stagger_index = 0;
  /// The disk is low unless it has this much space beyond a full compaction's, for the journal and for the
  /// changes that are committed before growth stops. A small disk keeps a quarter of its capacity instead.
  std::uint64_t margin_bytes = std::uint64_t{256} << 20U;
  /// The path of disk_reserve.h, on the store's file system. If it is empty, there is no reserve.
  std::filesystem::path reserve_path;
};

/// A Store in one RocksDB database. Destroy it on the event loop's thread, after its readers and
/// writers: the destructor waits for work in progress, and no callback runs afterwards, even one that is
/// already posted.
class RocksStore final : public Store {
 public:
  struct Opened {
    std::unique_ptr<RocksStore> store;
    RecoveredStore recovered;
  };

  /// Creates `directory` if it is absent, and locks it against other processes. Blocks.
  [[nodiscard]] static std::expected<Opened, OpenError> open(const std::filesystem::path& directory,
                                                             CompletionPoster poster,
                                                             const RocksStoreOptions& options = {});

  RocksStore(const RocksStore&) = delete;
  RocksStore& operator=(const RocksStore&) = delete;
  RocksStore(RocksStore&&) = delete;
  RocksStore& operator=(RocksStore&&) = delete;
  ~RocksStore() override;

  [[nodiscard]] Lookup try_get(ShardId shard, std::string_view key, std::string& value) override;
  void get(ShardId shard, std::vector<std::string> keys,
           std::move_only_function<void(std::vector<std::optional<std::string>>)> on_read) override;
  void scan(ShardId shard, std::string begin, std::string end, std::size_t limit,
            std::move_only_function<void(std::vector<KeyValue>)> on_read) override;
  [[nodiscard]] std::unique_ptr<StoreReader> open_reader(CompletionPoster poster) override;
  [[nodiscard]] Duration take_read_latency() override;
  void write_checkpoint(std::vector<ShardCheckpoint> checkpoints, Action on_durable) override;
  void open_snapshot_reader(ShardId shard,
                            std::move_only_function<void(std::unique_ptr<SnapshotReader>)> on_open) override;
  [[nodiscard]] std::unique_ptr<SnapshotWriter> open_snapshot_writer(ShardId shard,
                                                                     std::uint64_t snapshot_id) override;
  void open_view(ShardId shard, std::move_only_function<void(std::unique_ptr<StoreView>)> on_open) override;
  [[nodiscard]] bool has_deferred_damage() const override;
  void report_deferred_damage() override;
  [[nodiscard]] DiskSpace get_disk_space() const override;

  /// Returns the memory of the filters that answer lookups of absent keys.
  [[nodiscard]] std::size_t get_filter_byte_count() const;

 private:
  struct State;
  explicit RocksStore(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace fieldlock
