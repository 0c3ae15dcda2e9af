#pragma once

#include <optional>
#include <vector>

#include "server/shard/authority_options.h"
#include "server/transaction/transaction.h"

namespace fieldlock {

/// A split, a migration or a merge: moves the entries of one hash range to another shard. Inodes and counters
/// stay where they are. The shard that gives the entries up coordinates, in ordered acquisition, and has
/// recalled the grants on their names.
///
/// Each transaction runs one slice, from the end of the range downwards. It halves a fragment that is too
/// large in place, or moves a small one, which joins those that have arrived. Every slice leaves a valid
/// layout, so a move may stop after any of them.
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

  FragmentMove(ShardNamespace& space, const AuthorityOptions& options, Kind kind, InodeId directory,
               HashRange fragment);

  [[nodiscard]] HashRange get_moved_range() const { return moved_; }
  /// Follows each transaction. Returns false if it has changed nothing, because the layout has changed
  /// meanwhile or the fragment is too large.
  [[nodiscard]] bool finish_slice();
  [[nodiscard]] bool is_complete() const { return remaining_end_ <= moved_.get_begin(); }

  void plan(Planner& planner) override;
  Task<bool> read_under_locks() override;
  void forget_reads() override { entry_count_.reset(); }

 private:
  struct Slice {
    HashRange range;  ///< A whole fragment, or the upper half of one.
    bool is_half = false;
    bool is_local = false;  ///< No entries move.
    ShardId destination{};  ///< Of the whole move.
  };

  [[nodiscard]] bool is_split() const { return kind_ != Kind::merge && kind_ != Kind::migration; }
  [[nodiscard]] bool is_in_place(ShardId destination) const {
    return is_split() && destination == space_.shard;
  }
  /// Returns nothing if the move is not possible in `layout`.
  [[nodiscard]] std::optional<ShardId> choose_destination(const Layout& layout) const;
  [[nodiscard]] ShardId choose_split_destination(const Layout& layout) const;
  /// Returns the number of merges of `slice` at its destination.
  std::uint8_t change_layout(Layout& layout, const Slice& slice) const;
  void plan_departure(Workspace& workspace, const Slice& slice, ExtendPartStep& arrival) const;

  ShardNamespace& space_;
  const AuthorityOptions& options_;
  Kind kind_;
  InodeId directory_;
  HashRange fragment_;
  HashRange moved_;
  std::uint64_t remaining_end_ = moved_.get_end();  ///< The hashes of moved_ from here on have moved.
  std::optional<ShardId> destination_;              ///< Set after the first slice.
  std::optional<Slice> slice_;                      ///< Of the last plan.
  std::optional<std::uint64_t> entry_count_;        ///< Set once slice_ has been read.
  std::vector<KeyValue> entries_;                   ///< Those of slice_, unless it is local.
  std::vector<ResultSource> result_sources_;
};

}  // namespace fieldlock
