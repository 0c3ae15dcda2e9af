#include "server/totals/reporter.h"

#include "server/namespace/queries.h"
#include "server/totals/directory_sums.h"

namespace fieldlock {
namespace {

// The pause after a report. An idle directory reports at once; these bound the commits that a busy one
// causes.
constexpr Duration contribution_report_pause = 50ms;
constexpr Duration totals_report_pause = 20ms;

ReportOutcome account_contribution(Workspace& workspace, const ContributionReport& report) {
  std::optional<DirectoryRow> row = workspace.read_directory(report.directory);
  if (!row) return ReportOutcome::directory_removed;
  DirectoryRow::Contributor* contributor = row->find_contributor(report.contributor);
  if (contributor == nullptr) return ReportOutcome::deferred;
  if (report.contribution.version > contributor->accounted.version) {
    contributor->accounted = report.contribution;
    workspace.put_directory(report.directory, *row);
    workspace.put_changed_part(report.directory,
                               workspace.read_existing<PartRow>(make_key(RowKind::part, report.directory)));
  }
  return ReportOutcome::accounted;
}

}  // namespace

void Reporter::start_reporting(InodeId directory) {
  if (reporting_.insert(directory).second) tasks_.spawn(run_reports(directory));
}

Task<> Reporter::run_reports(InodeId directory) {
  const bool is_home = get_home_shard(directory) == space_.shard;
  co_await sleep_for(context_.scheduler, Duration{});
  Workspace workspace{space_};
  while (true) {
    const auto part =
        co_await compute_with_rows(workspace, [&](Workspace& rows) { return rows.read_part(directory); });
    if (!part || !part->is_unreported) break;
    std::uint64_t part_version = part->contribution.version;
    ReportOutcome outcome{};
    if (is_home) {
      outcome = co_await report_totals(workspace, directory, *part, part_version);
    } else {
      co_await space_.state.wait_for_commit(workspace.get_required_index());
      context_.counters.record("report.contribution_sent");
      outcome = co_await router_.call(get_home_shard(directory),
                                      ContributionReport{directory, space_.shard, part->contribution});
    }
    co_await record_outcome(directory, part_version, outcome);
    co_await sleep_for(context_.scheduler, is_home ? totals_report_pause : contribution_report_pause);
  }
  reporting_.erase(directory);
}

Task<ReportOutcome> Reporter::report_totals(Workspace& workspace, InodeId directory, const PartRow& part,
                                            std::uint64_t& part_version) {
  InodeId parent{};
  const std::optional<DirectoryRow> row = co_await compute_with_rows(workspace, [&](Workspace& rows) {
    parent = QueryEvaluator{rows, nullptr}(ParentQuery{directory});
    return read_contributions(rows, directory);
  });
  if (!row) co_return ReportOutcome::directory_removed;
  part_version = row->contributors.front().accounted.version;
  on_directory_changed_(directory, *row, part);
  if (directory == root_inode) co_return ReportOutcome::accounted;
  co_await space_.state.wait_for_commit(workspace.get_required_index());
  context_.counters.record("report.totals_sent");
  const Router::NameAddress address{parent, space_.hash_name(parent, row->name)};
  co_return co_await router_.call(address,
                                  TotalsReport{parent, row->name, directory, sum_recursive_totals(*row)});
}

Task<> Reporter::record_outcome(InodeId directory, std::uint64_t part_version, ReportOutcome outcome) {
  if (outcome == ReportOutcome::deferred) {
    context_.counters.record("report.deferred");
    co_return;
  }
  Workspace workspace{space_};
  co_await compute_with_rows(workspace, [&](Workspace& rows) {
    std::optional<PartRow> part = rows.read_part(directory);
    if (!part || !part->is_unreported) return false;
    // A part with fragments is erased by the transaction that removed the directory.
    if (outcome == ReportOutcome::directory_removed && part->fragments.empty()) {
      rows.erase_part(directory);
    } else if (part->contribution.version == part_version) {
      part->is_unreported = false;
      rows.put_part(directory, *part);
      rows.erase(make_key(RowKind::unreported, directory));
    }
    return true;
  });
  workspace.commit();
}

Task<ReportOutcome> Reporter::handle(ContributionReport report) {
  Workspace workspace{space_};
  const auto compute = [&](Workspace& rows) { return account_contribution(rows, report); };
  ReportOutcome outcome = co_await compute_with_rows(workspace, compute);
  if (outcome != ReportOutcome::accounted) {
    // The contributor may have applied a mkdir or a registration that is only prepared here.
    co_await space_.locks.wait_for_prepared_holders(LockKey::for_group(report.directory, Groups::dirstat));
    outcome = co_await compute_with_rows(workspace, compute);
  }
  workspace.commit();
  context_.counters.record("report.contribution_accounted");
  co_await space_.state.wait_for_commit_lazily(space_.state.get_latest_index());
  // A deposed leader could take a directory that it has never seen for a removed one.
  if (outcome == ReportOutcome::directory_removed) co_await space_.state.wait_until_readable(0);
  co_return outcome;
}

std::optional<ReportOutcome> Reporter::account(Workspace& workspace, const TotalsReport& report) {
  using Placement = NameQuery::Fact::Placement;
  auto [placement, entry] = QueryEvaluator{workspace, nullptr}(NameQuery{report.parent, report.name});
  if (placement == Placement::elsewhere) return std::nullopt;
  const std::uint64_t name_hash = space_.hash_name(report.parent, report.name);
  // A rename or a split that holds the entry carries its accounted totals along as they are.
  if (!entry || entry->inode != report.directory ||
      space_.locks.is_held_exclusively(LockKey::for_name(report.parent, space_.shard, name_hash)) ||
      space_.locks.is_held_exclusively(LockKey::for_part(report.parent, space_.shard))) {
    return ReportOutcome::deferred;
  }
  const VersionedTotals accounted = entry->accounted.value_or(VersionedTotals{});
  if (report.totals.version <= accounted.version) return ReportOutcome::accounted;
  entry->accounted = report.totals;
  workspace.put(make_entry_key(report.parent, name_hash, report.name), *entry);
  if (report.totals.counts != accounted.counts) {
    auto part = workspace.read_existing<PartRow>(make_key(RowKind::part, report.parent));
    part.contribution.nested.add(report.totals.counts);
    part.contribution.nested.add(accounted.counts, -1);
    workspace.put_changed_part(report.parent, std::move(part));
  }
  return ReportOutcome::accounted;
}

Task<std::optional<ReportOutcome>> Reporter::handle(TotalsReport report) {
  Workspace workspace{space_};
  const auto outcome =
      co_await compute_with_rows(workspace, [&](Workspace& rows) { return account(rows, report); });
  if (outcome != ReportOutcome::accounted) co_return outcome;
  workspace.commit();
  context_.counters.record("report.totals_accounted");
  // Reports count as load, so that a directory with many busy subdirectories splits over the servers.
  if (std::optional<PartRow> part = workspace.read_part(report.parent)) {
    if (const auto* fragment = part->find_fragment(space_.hash_name(report.parent, report.name)))
      space_.on_part_changed({report.parent, false, *fragment, true});
  }
  co_await space_.state.wait_for_commit_lazily(space_.state.get_latest_index());
  co_return outcome;
}

}  // namespace fieldlock
