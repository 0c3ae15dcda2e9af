#pragma once

// The recursive commands that change a tree. Each reports its errors to the walker and continues.

#include <string>
#include <vector>

#include "cli/tree_walker.h"

namespace fieldlock::cli {

/// `mkdir -p`. Missing ancestors get the default mode and layout.
Task<> make_directories(TreeWalker& walker, std::vector<std::string> paths, Mkdir settings);

struct RemoveOptions {
  bool is_recursive = false;
  bool ignores_missing = false;
};

/// `rm`. It refuses the root, and a path that ends in "." or "..".
Task<> remove_path(TreeWalker& walker, std::string path, RemoveOptions options);

/// `chmod -R` of request.location. It skips the symlinks below.
Task<> change_tree(TreeWalker& walker, Chmod request);

/// `chown -R` of request.location. It changes symlinks themselves.
Task<> change_tree(TreeWalker& walker, Chown request);

}  // namespace fieldlock::cli
