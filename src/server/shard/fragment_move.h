#pragma once

#include <optional>
#include <vector>

#include "server/transaction/transaction.h"

namespace fieldlock {

/// A split, a migration or a merge: moves the entries of one hash range to another shard. Inodes and counters
/// stay where they are. The shard that gives the entries up coordinates, in ordered acquisition, and has
/// recalled the grants on their names.
class FragmentMove : public Plannable {
 public:
  enum class Kind : std::uint8_t {
    split,           ///< The upper half of the fragment moves to the server with the fewest fragments.
    stem_split,      ///< The same within one stem's hashes, to the server with the fewest of them.
    local_split,     ///< Both halves stay, so the fragment may have any size and its grants are not recalled.
    parallel_split,  ///< The upper half moves to another loop of the same server.
    migration,       ///< The whole fragment moves to another loop of the same server.
    merge,           ///< The fragment joins its sibling.
  };

  /// No entries move if `fragment` has over `max_entry_count`.
  FragmentMove(ShardNamespace& space, Kind kind, InodeId directory, HashRange fragment,
               std::uint64_t max_entry_count);

  [[nodiscard]] HashRange get_moved_range() const { return moved_; }
  /// Returns whether the last plan moves the entries. It does not if the layout has changed meanwhile.
  [[nodiscard]] bool is_planned() const { return is_planned_; }

  void plan(Planner& planner) override;
  Task<bool> read_under_locks() override;
  void forget_reads() override { moved_entry_count_.reset(); }

 private:
  [[nodiscard]] bool is_split() const { return kind_ != Kind::merge && kind_ != Kind::migration; }
  /// Changes `layout` and returns the destination, or returns nothing if the move is no longer possible.
  [[nodiscard]] std::optional<ShardId> change_layout(Layout& layout) const;
  [[nodiscard]] ShardId choose_split_destination(const Layout& layout) const;
  void plan_departure(Workspace& workspace, ExtendPartStep& arrival) const;

  ShardNamespace& space_;
  Kind kind_;
  InodeId directory_;
  HashRange fragment_;
  HashRange moved_;
  std::uint64_t max_entry_count_;
  std::optional<std::uint64_t> moved_entry_count_;  ///< Set once moved_ has been read.
  std::vector<KeyValue> entries_;                   ///< Those of moved_; none in a local split.
  std::vector<ResultSource> result_sources_;
  bool is_planned_ = false;
};

}  // namespace fieldlock
