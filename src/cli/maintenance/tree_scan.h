#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "cli/maintenance/maintenance_session.h"

namespace fieldlock {

struct FoundEntry {
  std::shared_ptr<const std::string> prefix;  ///< The path of its directory, with a final slash.
  std::string name;
  InodeId inode{};
  FileType type = FileType::file;
  std::optional<FoundAttributes> attributes;  ///< Present with TreeScan::with_attributes.

  [[nodiscard]] std::string build_path() const { return *prefix + name; }
};

struct FoundBatch {
  std::vector<FoundEntry> entries;
  std::uint64_t scanned_count = 0;  ///< The entries that were examined to find them.
};

struct TreeScan {
  FoundEntry top;  ///< It is examined too. The root has an empty name.
  EntryFilter filter;
  bool with_attributes = false;
  /// The scan holds a bounded number of further batches while these tasks wait. An error ends it.
  std::function<Task<OrError<>>(FoundBatch)> on_batch;
};

/// Reports each matching entry of a subtree once, as it was at one cut, in no particular order.
Task<OrError<>> scan_tree(MaintenanceSession& session, TreeScan scan);

}  // namespace fieldlock
