#pragma once

#include "history/call.h"

namespace fieldlock::history {

/// Checks explicit locks. `subjects` holds the inode of each call, or zero where it is not determined.
///
/// A lock can be lost at any time, but a successful write by its holder proves that it was held from the end
/// of `lock` until the start of that write. No conflicting call of another session may fit into that
/// interval. A write is fenced by the locks that its session had when it began, whenever it ends.
void check_fencing(const std::vector<Call>& calls, const std::vector<InodeId>& subjects, Report& report);

}  // namespace fieldlock::history
