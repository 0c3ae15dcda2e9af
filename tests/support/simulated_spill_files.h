#pragma once

#include <map>
#include <utility>
#include <vector>

#include "server/storage/spill_files.h"
#include "support/simulated_disk.h"

namespace fieldlock {

/// Destroying it drops its files and its pending callbacks.
class SimulatedSpillFiles final : public SpillFiles {
 public:
  SimulatedSpillFiles(Scheduler& scheduler, std::uint64_t seed, const SimulatedDiskOptions& options)
      : device_(scheduler, seed, options) {}

  void write_file(std::uint64_t file_id, std::vector<SpillBlock> blocks, Action on_written) override {
    files_[file_id] = std::move(blocks);
    device_.submit(std::move(on_written));
  }
  void read_block(std::uint64_t file_id, std::size_t block_index,
                  std::move_only_function<void(std::optional<SpillBlock>)> on_read) override {
    const std::vector<SpillBlock>& blocks = files_.at(file_id);
    device_.submit([block = blocks.empty() ? std::nullopt : std::optional{blocks.at(block_index)},
                    on_read = std::move(on_read)]() mutable { on_read(std::move(block)); });
  }
  void remove_file(std::uint64_t file_id) override { files_.erase(file_id); }

  /// Makes the present files unreadable.
  void corrupt_files() {
    for (auto& [file_id, blocks] : files_) blocks.clear();
  }
  [[nodiscard]] std::size_t get_file_count() const { return files_.size(); }

 private:
  SimulatedDevice device_;
  std::map<std::uint64_t, std::vector<SpillBlock>> files_;
};

}  // namespace fieldlock
