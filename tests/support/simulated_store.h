#pragma once

#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "server/storage/store.h"
#include "support/simulated_disk.h"

namespace fieldlock {

/// A Store on a SimulatedDisk. Destroying it is a crash: each shard of the checkpoint in flight survives or
/// not, and no callback runs. `scheduler` and `disk` must outlive it, and it must outlive its snapshot
/// readers and writers.
class SimulatedStore final : public Store {
 public:
  SimulatedStore(Scheduler& scheduler, SimulatedDisk& disk, std::uint64_t seed,
                 const SimulatedDiskOptions& options = {})
      : scheduler_(scheduler), disk_(disk), device_(scheduler, seed, options) {}

  Lookup try_get(ShardId shard, std::string_view key, std::string& value) override;
  void get(ShardId shard, std::vector<std::string> keys,
           std::move_only_function<void(std::vector<std::optional<std::string>>)> on_read) override;
  void scan(ShardId shard, std::string begin, std::string end, std::size_t limit,
            std::move_only_function<void(std::vector<KeyValue>)> on_read) override;
  std::unique_ptr<StoreReader> open_reader(CompletionPoster poster) override;
  [[nodiscard]] Duration take_read_latency() override;
  void write_checkpoint(std::vector<ShardCheckpoint> checkpoints, Action on_durable) override;
  void open_snapshot_reader(ShardId shard,
                            std::move_only_function<void(std::unique_ptr<SnapshotReader>)> on_open) override;
  std::unique_ptr<SnapshotWriter> open_snapshot_writer(ShardId shard, std::uint64_t snapshot_id) override;
  void open_view(ShardId shard, std::move_only_function<void(std::unique_ptr<StoreView>)> on_open) override;
  [[nodiscard]] bool has_deferred_damage() const override { return has_deferred_damage_; }
  void report_deferred_damage() override { has_reported_damage_ = true; }
  [[nodiscard]] DiskSpace get_disk_space() const override { return disk_.space; }

  [[nodiscard]] SimulatedDevice& get_device() { return device_; }
  /// Delays each `get` and `scan`, also those in progress, and makes every try_get need one.
  void set_read_delay(Duration delay);
  [[nodiscard]] std::size_t get_scan_count() const { return scan_count_; }
  /// Acts as if the job of a view had found damage. No read fails.
  void inject_deferred_damage() { has_deferred_damage_ = true; }
  /// Returns whether a real store would have ended the process.
  [[nodiscard]] bool has_reported_damage() const { return has_reported_damage_; }

 private:
  class Reader;
  class Writer;

  [[nodiscard]] const StoredShard& get_state(ShardId shard) const;
  [[nodiscard]] std::optional<std::string> find_value(ShardId shard, std::string_view key) const;
  void submit_read(Action on_read);
  /// Ends the reads whose delay has passed.
  void finish_delayed_reads();
  void apply_checkpoint(const ShardCheckpoint& checkpoint);

  Scheduler& scheduler_;
  SimulatedDisk& disk_;
  SimulatedDevice device_;
  /// The shards of the checkpoint in flight.
  std::optional<std::vector<ShardId>> checkpoint_shards_;
  std::size_t scan_count_ = 0;
  Duration read_delay_{};
  std::deque<std::pair<TimePoint, Action>> delayed_reads_;  ///< With their start times.
  Timer read_timer_;
  Duration finished_read_delay_{};  ///< The longest since take_read_latency.
  bool has_deferred_damage_ = false;
  bool has_reported_damage_ = false;
};

}  // namespace fieldlock
