#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>

#include "server/mesh/routing/router.h"
#include "server/namespace/state/shard_state.h"
#include "server/totals/totals_options.h"

namespace fieldlock {

/// Returns whether `directory` is one of the pseudo-random 1 in `sample_interval` that a sample may contain.
[[nodiscard]] bool is_sample_candidate(InodeId directory, std::uint32_t sample_interval);

/// The parents of directories in deep trees. They may be stale; a rollup verifies them.
///
/// A search for ancestors takes one round trip for each level. A bounded sample of the directories is
/// therefore journaled, and a long search starts others from all of them, which find the segments of a path
/// in parallel.
class AncestorCache {
 public:
  AncestorCache(ServerContext context, Router& router, ShardState& state, const TotalsOptions& options)
      : context_(context), router_(router), state_(state), options_(options) {}

  [[nodiscard]] std::optional<InodeId> find_parent(InodeId directory) const;
  /// Returns false if that parent was cached already.
  bool store_parent(InodeId directory, InodeId parent);
  /// Loads ancestors of `directory` until one is cached correctly, or until they would fill a rollup.
  Task<> load_ancestors(InodeId directory);

  /// If `directory` is a candidate, it replaces the directory in its slot of the sample.
  void add_to_sample(InodeId directory);
  void restore_sample_row(InodeId directory);

 private:
  /// Loads up to `max_count` ancestors. Returns the last of them, unless the search is complete.
  Task<std::optional<InodeId>> load_segment(InodeId directory, std::size_t max_count);
  Task<> load_sampled_segment(InodeId directory);
  void start_sample_searches();

  ServerContext context_;
  Router& router_;
  ShardState& state_;
  TotalsOptions options_;
  absl::flat_hash_map<InodeId, InodeId> parents_;
  std::map<std::uint64_t, InodeId> sample_;  ///< By slot.
  TimePoint next_sample_search_time_ = TimePoint::min();
  TaskScope sample_searches_;
};

}  // namespace fieldlock
