#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <set>

#include "server/shard/authority_options.h"
#include "server/shard/fragment_move.h"
#include "server/shard/insertion_throttle.h"
#include "server/shard/stem_counter.h"

namespace fieldlock {

/// Decides when the fragments of one shard split and merge. A directory splits early, while little data
/// moves, and only until it is spread over the servers: the size of a fragment costs nothing by itself.
/// The hashes of a stem with many names split further, until they too are spread over the servers.
/// A hot directory then spreads over the shard loops of each server.
class FragmentBalancer {
 public:
  FragmentBalancer(TransactionEnvironment& environment, GrantTable& grants, const AuthorityOptions& options);

  /// Follows each change of a name in `fragment`. A split starts after the current change.
  void consider_split(InodeId directory, const PartRow::OwnedFragment& fragment);
  /// Follows each change of a name that differs from its stem.
  void consider_stem_split(const PartChange& change);
  /// Follows changes to the totals of a directory whose home is here.
  void consider_merge(InodeId directory, const DirectoryRow& row, const PartRow& home_part);

  Task<Completion> handle(MergeRequest request);
  [[nodiscard]] bool is_idle() const { return moving_.empty(); }
  [[nodiscard]] InsertionThrottle& get_insertion_throttle() { return insertion_throttle_; }

 private:
  [[nodiscard]] int get_max_split_depth() const;
  /// Returns the changes of `directory` in the current window, with this one.
  [[nodiscard]] std::uint64_t count_change(InodeId directory);
  [[nodiscard]] std::uint64_t get_slice_entry_count(const PartRow::OwnedFragment& fragment) const;
  [[nodiscard]] bool can_start_move(const PartRow::OwnedFragment& fragment) const;
  void consider_parallel_move(InodeId directory);
  [[nodiscard]] bool is_nearly_empty(const DirectoryRow& row) const;
  /// The caller of these has added `directory` to moving_, and the first three remove it.
  Task<> split_fragment(InodeId directory, PartRow::OwnedFragment fragment);
  Task<> spread_stem(InodeId directory, std::uint64_t stem_hash);
  Task<> move_to_parallel_shard(InodeId directory);
  /// Yields whether the move is complete.
  Task<bool> move_fragment(FragmentMove::Kind kind, InodeId directory, HashRange fragment);
  Task<> merge_when_idle(InodeId directory);

  TransactionEnvironment& environment_;
  GrantTable& grants_;
  AuthorityOptions options_;
  std::set<InodeId> moving_;
  InsertionThrottle insertion_throttle_{environment_.context};
  std::uint64_t slice_entry_count_ = 0;  ///< The sum of get_slice_entry_count over the running splits.
  absl::flat_hash_map<InodeId, std::uint64_t> change_counts_;  ///< Since change_window_start_.
  TimePoint change_window_start_;
  StemCounter stems_;
  bool is_spreading_stem_ = false;
  std::map<InodeId, TimePoint> merge_times_;
  TaskScope tasks_;
};

}  // namespace fieldlock
