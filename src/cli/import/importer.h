#pragma once

#include <filesystem>

#include "cli/import/store_publisher.h"
#include "cli/tree_walker.h"

namespace fieldlock::cli {

struct ImportOptions {
  std::filesystem::path source_directory;
  Location destination;
  StorePublisher* publisher = nullptr;  ///< Without it, the files get no contents.
  bool is_resumed = false;              ///< Existing entries are completed instead of refused.
};

/// Copies a local tree, and reports each failure to `walker`.
Task<> import_tree(TreeWalker& walker, ImportOptions options);

}  // namespace fieldlock::cli
