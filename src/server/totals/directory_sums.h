#pragma once

#include <optional>

#include "server/namespace/workspace.h"

namespace fieldlock {

/// Returns a directory whose home contributor carries the home part's current contribution.
std::optional<DirectoryRow> read_contributions(Workspace& workspace, InodeId directory);

VersionedTotals sum_recursive_totals(const DirectoryRow& row);
DirstatGroup sum_statistics(const DirectoryRow& row);

}  // namespace fieldlock
