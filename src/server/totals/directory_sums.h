#pragma once

#include <optional>

#include "server/namespace/workspace.h"

namespace fieldlock {

/// Returns a directory whose home contributor carries the home part's current contribution.
std::optional<DirectoryRow> read_contributions(Workspace& workspace, InodeId directory);

VersionedTotals sum_recursive_totals(const DirectoryRow& row);
/// Returns the report of the current totals, or nothing if `directory` does not exist.
std::optional<TotalsReport> make_totals_report(Workspace& workspace, InodeId directory);
/// `row` is the result of read_contributions.
TotalsReport make_totals_report(Workspace& workspace, InodeId directory, const DirectoryRow& row);
DirstatGroup sum_statistics(const DirectoryRow& row);

}  // namespace fieldlock
