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

  /// Returns the copies of all sets.
  [[nodiscard]] std::vector<TrackedDirectory*> get_directories() const;
  [[nodiscard]] std::vector<NamePool*> get_pools() const;
};

/// The directories that process 0 has created, from which each process builds its Tree.
struct TreeLayout {
  struct Set {
    std::string ancestor_path;
    std::uint64_t descendant_count = 0;
    std::vector<std::string> copy_paths;
  };

  std::string name_id;  ///< Replaces {run} in names.
  std::string top_path;
  std::vector<Set> sets;
};

/// Index of the preloaded files' owner in TrackedDirectory::Options::creators. Actor groups follow it.
inline constexpr std::size_t preload_creator_index = 0;

/// Creates the directories of `workload` under a new top directory.
[[nodiscard]] TreeLayout create_directories(const Workload& workload, Session& session,
                                            std::uint32_t server_count);

/// Returns the empty models of the directories in `layout`.
[[nodiscard]] Tree build_tree(const Workload& workload, const TreeLayout& layout, Process process);

/// Creates the first file at the replaced name of each directory that has one.
void create_replaced_names(Service& service, const Tree& tree);

/// Puts the initial files and directories into the pools. Only process 0 makes calls.
void fill_pools(const Workload& workload, Service& service, Tree& tree, Process process);

}  // namespace fieldlock::bench
