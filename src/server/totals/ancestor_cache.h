#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <set>

#include "server/mesh/routing/router.h"
#include "server/totals/totals_options.h"

namespace fieldlock {

/// Returns whether `directory` is one of a pseudo-random 1 in `sample_interval`.
[[nodiscard]] bool is_sampled(InodeId directory, std::uint32_t sample_interval);

/// The parents of directories in deep trees. They may be stale; a rollup verifies them.
///
/// A search for ancestors takes one round trip for each level. So it starts segment searches further up,
/// which run in parallel. Their start points are the skip pointers that rollups store in sampled directories,
/// or else the results of a scan of all shards. A wrong start point costs only time.
class AncestorCache {
 public:
  AncestorCache(ServerContext context, Router& router, const TotalsOptions& options)
      : context_(context), router_(router), options_(options) {}

  [[nodiscard]] std::optional<InodeId> find_parent(InodeId directory) const;
  /// Returns false if that parent was cached already.
  bool store_parent(InodeId directory, InodeId parent);
  /// Loads the ancestors of `directory` that are not cached, or as many as fill a rollup.
  Task<> load_ancestors(InodeId directory);
  /// Empties a cache that is half full, unless a search is running. Call it once the loaded ancestors are
  /// used.
  void evict_if_idle();

 private:
  struct ParentRead {
    DirectoryTotals totals;
    bool is_new = false;  ///< The directory exists, and its parent was not cached correctly.
  };

  /// Stores the parent of `directory`. If that is new, it starts a segment search at the skip pointer.
  Task<ParentRead> load_parent(InodeId directory);
  Task<> load_segment(InodeId directory);
  void start_scans();
  Task<> scan_shard(ShardId shard);

  ServerContext context_;
  Router& router_;
  TotalsOptions options_;
  absl::flat_hash_map<InodeId, InodeId> parents_;
  std::size_t search_count_ = 0;
  std::uint64_t followed_pointer_count_ = 0;
  std::uint64_t followed_pointer_limit_ = 0;  ///< Each search allows the pointers of one full rollup.
  /// For each search that needs the scans, a lower bound of the subdirectories of its remaining ancestors.
  std::multiset<std::int64_t> scan_thresholds_;
  WaitQueue blocked_scans_;
  TaskScope segment_searches_;
  TaskScope scans_;
};

}  // namespace fieldlock
