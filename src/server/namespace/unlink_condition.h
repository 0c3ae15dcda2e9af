#pragma once

#include "server/namespace/rows.h"

namespace fieldlock {

/// Returns a condition that `row` meets until its attributes, its xattrs, its contents or its atime change,
/// or a client acquires its write lease. A purge removes the links of a file one by one, so a change of the
/// links counts only if `row` has a single one.
[[nodiscard]] UnlinkCondition make_unlink_condition(InodeId inode, const InodeRow& row);
[[nodiscard]] bool meets_condition(const InodeRow& row, const UnlinkCondition& condition);

}  // namespace fieldlock
