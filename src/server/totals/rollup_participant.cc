#include "server/totals/rollup_participant.h"

#include <optional>
#include <vector>

#include "server/totals/directory_sums.h"

namespace fieldlock {

Task<RollupResult> RollupParticipant::handle(RollupRequest request) {
  std::vector<Future<DirectoryTotals>> results;
  for (const DirectoryTotals& totals : request.directories) {
    switch (request.step) {
      case RollupStep::suspend:
        reporter_.suspend_reports(totals.directory, request.rollup_id);
        tasks_.spawn(read_totals(totals.directory, /*sends_report=*/true, results.emplace_back(scheduler_)));
        break;
      case RollupStep::read:
        tasks_.spawn(read_totals(totals.directory, /*sends_report=*/false, results.emplace_back(scheduler_)));
        break;
      case RollupStep::predict:
        tasks_.spawn(report_prediction(request.rollup_id, totals, results.emplace_back(scheduler_)));
        break;
      case RollupStep::resume:
        reporter_.resume_reports(totals.directory, request.rollup_id);
        break;
    }
  }
  RollupResult reply;
  for (const Future<DirectoryTotals>& result : results) reply.directories.push_back(co_await result);
  if (request.step == RollupStep::predict) reply.directories.clear();
  co_return reply;
}

Task<> RollupParticipant::read_totals(InodeId directory, bool sends_report, Future<DirectoryTotals> result) {
  Workspace workspace{space_};
  std::optional<TotalsReport> report = co_await compute_with_rows(
      workspace, [&](Workspace& rows) { return make_totals_report(rows, directory); });
  co_await space_.state.wait_for_commit(workspace.get_required_index());
  if (report && sends_report) {
    report->is_urgent = true;
    if (co_await reporter_.send_report(*report) != ReportOutcome::accounted) report.reset();
  }
  result.set(report ? DirectoryTotals{directory, report->totals.counts, report->parent}
                    : DirectoryTotals{directory});
}

Task<> RollupParticipant::report_prediction(std::uint64_t rollup_id, DirectoryTotals prediction,
                                            Future<DirectoryTotals> result) {
  const InodeId directory = prediction.directory;
  Workspace workspace{space_};
  const auto reserve_version = [&](Workspace& rows) -> std::optional<TotalsReport> {
    // A prediction that was delayed for longer than the suspension could replace exact totals.
    if (!reporter_.is_suspended_by(directory, rollup_id)) return std::nullopt;
    std::optional<TotalsReport> report = make_totals_report(rows, directory);
    if (!report) return std::nullopt;
    // The prediction takes the next version, and the part becomes unreported under the one after that.
    report->totals = {report->totals.version + 1, prediction.counts};
    report->is_urgent = true;
    auto part = rows.read_existing<PartRow>(make_key(RowKind::part, directory));
    ++part.contribution.version;
    rows.put_changed_part(directory, std::move(part));
    return report;
  };
  if (std::optional<TotalsReport> report = co_await compute_with_rows(workspace, reserve_version)) {
    workspace.commit();
    co_await space_.state.wait_for_commit(space_.state.get_latest_index());
    co_await reporter_.send_report(std::move(*report));
  }
  result.set();
}

}  // namespace fieldlock
