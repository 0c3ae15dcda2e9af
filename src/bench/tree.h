#pragma once

#include <memory>
#include <string>
#include <vector>

#include "bench/name_pool.h"
#include "bench/service.h"
#include "bench/tracked_directory.h"
#include "bench/workload.h"

namespace fieldlock::bench {

/// The copies of one DirectorySpec, which are siblings below `ancestor_path`.
struct DirectorySet {
  std::string ancestor_path;           ///< At depth 2.
  std::uint64_t descendant_count = 0;  ///< Directories below ancestor_path, outside the pool.
  std::vector<std::unique_ptr<TrackedDirectory>> copies;
  std::unique_ptr<NamePool> pool;
};

/// Everything that one run creates is below `top_path`.
struct Tree {
  std::string top_path;
  std::vector<DirectorySet> sets;  ///< In the order of Workload::directories.
};

/// Index of the preloaded files' owner in TrackedDirectory::Options::creators. Actor groups follow it.
inline constexpr std::size_t preload_creator_index = 0;

/// Creates the directories of `workload` under a new top directory.
[[nodiscard]] Tree create_tree(const Workload& workload, Session& session, std::uint32_t server_count);

/// Puts the initial files and directories into the pools.
void fill_pools(const Workload& workload, Session& session, Tree& tree);

}  // namespace fieldlock::bench
