#pragma once

#include "history/sweep.h"

namespace fieldlock::history {

/// Compares the reads that follow the last mutation with each other, which needs no model of the mutations.
/// Each completely listed directory must match its statistics, and each completely listed subtree its totals.
/// If the whole tree was listed, link counts must match and every existing inode must be reachable. It
/// assumes that no `unknown` mutation applies during these reads.
void audit_final_state(const std::vector<Call>& calls, Sweep& sweep, const CheckOptions& options,
                       Report& report);

/// Reports a violation if the history ends with listings, and `sweep` did not check all of its final reads.
void require_checked_audit(const std::vector<Call>& calls, const Sweep& sweep, const CheckOptions& options,
                           Report& report);

/// Checks only that `records`, the reads by handle of a quiet tree, agree with each other.
[[nodiscard]] Report audit_tree(std::span<const HistoryRecord> records);

}  // namespace fieldlock::history
