#pragma once

#include <optional>
#include <vector>

#include "server/transaction/transaction.h"

namespace fieldlock {

/// A split or a merge: moves the entries of one hash range to another shard. Inodes and counters stay where
/// they are. The shard that gives the entries up coordinates, in ordered acquisition, and has recalled the
/// grants on their names.
class FragmentMove : public Plannable {
 public:
  enum class Kind : std::uint8_t {
    split,  ///< The upper half of the fragment moves to the server with the fewest fragments.
    merge,  ///< The fragment joins its sibling.
  };

  /// The moved entries are one log entry and one message. A fragment that has outgrown this stays whole.
  static constexpr std::uint64_t max_fragment_entry_count = 100'000;

  FragmentMove(ShardNamespace& space, Kind kind, InodeId directory, HashRange fragment);

  [[nodiscard]] HashRange get_moved_range() const { return moved_; }
  /// Returns whether the last plan moves the entries. It does not if the layout has changed meanwhile.
  [[nodiscard]] bool is_planned() const { return is_planned_; }

  void plan(Planner& planner) override;
  Task<bool> read_under_locks() override;
  void forget_reads() override { entries_.reset(); }

 private:
  /// Changes `layout` and returns the destination, or returns nothing if the move is no longer possible.
  [[nodiscard]] std::optional<ShardId> change_layout(Layout& layout) const;
  [[nodiscard]] ShardId choose_split_destination(const Layout& layout) const;
  void plan_departure(Workspace& workspace, ExtendPartStep& arrival) const;

  ShardNamespace& space_;
  Kind kind_;
  InodeId directory_;
  HashRange fragment_;
  HashRange moved_;
  std::optional<std::vector<KeyValue>> entries_;
  std::vector<ResultSource> result_sources_;
  bool is_planned_ = false;
};

}  // namespace fieldlock
