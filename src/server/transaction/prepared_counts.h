#pragma once

#include <cstddef>
#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "server/mesh/routing/router.h"
#include "server/namespace/state/shard_state.h"
#include "server/transaction/branch.h"

namespace fieldlock {

/// Returns whether `steps` are the destination's share of a rename to an absent name in the same directory,
/// whose inode is on another shard. No gather waits for them, and they lock no inode.
[[nodiscard]] bool is_plain_insertion(std::span<const Step> steps);

/// The prepared transactions of one shard that matter to gathers, by directory.
///
/// A change of a link can move bytes in any directory. The gathers of all directories therefore share their
/// waits for those transactions, in rounds, so that the work is not the product of gathers and transactions.
class PreparedCounts {
 public:
  PreparedCounts(ServerContext context, Router& router, const ShardState& state, Duration inquiry_delay)
      : context_(context), router_(router), state_(state), inquiry_delay_(inquiry_delay) {}

  /// `steps` are the prepared ones of `branch`.
  void add_branch(const TransactionId& id, const std::shared_ptr<Branch>& branch,
                  std::span<const Step> steps);
  void remove_branch(const TransactionId& id, std::span<const Step> steps);

  /// Returns the shards that prepared transactions add to the contributors of `directory`.
  [[nodiscard]] std::vector<ShardId> list_contributors(InodeId directory) const;
  /// Ends when this shard has applied every transaction that may change its counts of `directory`, and may be
  /// acknowledged or visible elsewhere now.
  Task<> wait_for_acknowledged_changes(InodeId directory);

 private:
  using Branches = std::vector<std::pair<TransactionId, std::shared_ptr<Branch>>>;

  /// Returns those with the key `directory` that may have committed.
  [[nodiscard]] Branches list_branches(InodeId directory) const;
  [[nodiscard]] bool has_branches(InodeId directory) const;
  Task<> wait_for_branches(Branches branches);
  /// Runs rounds for the transactions that may change any directory, while gathers wait for one.
  Task<> run_rounds();

  ServerContext context_;
  Router& router_;
  const ShardState& state_;
  Duration inquiry_delay_;
  /// By a directory whose counts they may change, or zero for any directory.
  std::map<std::pair<InodeId, TransactionId>, std::shared_ptr<Branch>> branches_;
  /// The number of prepared steps that add the shard to the directory's contributors.
  std::map<std::pair<InodeId, ShardId>, std::size_t> contributors_;
  /// An answer of Decision::pending holds only for the gathers that arrived before the question.
  WaitQueue next_round_waiters_;
  TaskScope rounds_;
};

}  // namespace fieldlock
