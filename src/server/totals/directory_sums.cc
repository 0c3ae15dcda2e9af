#include "server/totals/directory_sums.h"

#include <algorithm>

#include "server/namespace/queries.h"

namespace fieldlock {

std::optional<DirectoryRow> read_contributions(Workspace& workspace, InodeId directory) {
  std::optional<DirectoryRow> row = workspace.read_directory(directory);
  if (row) {
    row->contributors.front().accounted =
        workspace.read_existing<PartRow>(make_key(RowKind::part, directory)).contribution;
  }
  return row;
}

VersionedTotals sum_recursive_totals(const DirectoryRow& row) {
  VersionedTotals totals;
  for (const DirectoryRow::Contributor& contributor : row.contributors) {
    totals.version += contributor.accounted.version;
    totals.counts.add(contributor.accounted.direct);
    totals.counts.add(contributor.accounted.nested);
  }
  return totals;
}

std::optional<TotalsReport> make_totals_report(Workspace& workspace, InodeId directory) {
  const std::optional<DirectoryRow> row = read_contributions(workspace, directory);
  if (!row) return std::nullopt;
  return make_totals_report(workspace, directory, *row);
}

TotalsReport make_totals_report(Workspace& workspace, InodeId directory, const DirectoryRow& row) {
  const InodeId parent = QueryEvaluator{workspace, nullptr}(ParentQuery{directory});
  return {parent, row.name, directory, sum_recursive_totals(row)};
}

DirstatGroup sum_statistics(const DirectoryRow& row) {
  Counts counts;
  std::optional<std::int64_t> mtime_ns;
  std::int64_t ctime_ns = row.ctime_ns;
  for (const auto& [shard, contribution, mtime_floor] : row.contributors) {
    counts.add(contribution.direct);
    ctime_ns = std::max(ctime_ns, contribution.mtime_ns);
    if (contribution.mtime_version > mtime_floor)
      mtime_ns = std::max(mtime_ns, std::optional{contribution.mtime_ns});
  }
  // The time of a mkdir or a touch is a lower bound. A later change can have an earlier plan or a slower
  // clock.
  if (mtime_ns && row.mtime_ns == row.ctime_ns && row.mtime_ns - max_mtime_lead_ns <= *mtime_ns)
    mtime_ns = std::max(*mtime_ns, row.mtime_ns);
  const RecursiveTotals sums = counts.clamp_for_reply();
  return {sums.file_count, sums.subdirectory_count,
          sums.byte_count, mtime_ns.value_or(row.mtime_ns),
          row.atime_ns,    ctime_ns};
}

}  // namespace fieldlock
