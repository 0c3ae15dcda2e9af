#pragma once

#include <filesystem>
#include <functional>
#include <vector>

#include "cli/maintenance/backup_file.h"
#include "cli/recovery/repair.h"

namespace fieldlock {

struct RecoveryOptions {
  std::vector<std::filesystem::path> server_directories;
  std::filesystem::path scratch_directory;  ///< It must not exist, and is removed afterwards.
  std::function<void(const Repair&)> on_repair;
  std::function<void(std::uint64_t entry_count)> on_progress;
};

struct RecoveryReport {
  BackupSummary backup;
  std::uint64_t repair_count = 0;
  std::vector<std::uint16_t> uncertain_shards;  ///< No majority of their voters had a copy.
  std::vector<std::uint16_t> lost_shards;       ///< No server had a copy.
  std::int64_t latest_change_time_ns = 0;
  bool has_store = false;
};

/// Writes a consistent backup from the newest copy of each shard that the stopped servers hold. Blocks.
[[nodiscard]] OrError<RecoveryReport> recover_tree(const RecoveryOptions& options, std::ostream& output);

}  // namespace fieldlock
