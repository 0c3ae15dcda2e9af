#include "server/totals/rollup_participant.h"

#include <optional>
#include <vector>

#include "server/totals/ancestor_cache.h"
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
        if (totals.skip_pointer != InodeId{})
          tasks_.spawn(store_skip_pointer(totals.directory, totals.skip_pointer));
        break;
      case RollupStep::scan:
        co_return co_await scan_directories(totals.directory, totals.counts.subdirectory_count);
    }
  }
  RollupResult reply;
  for (const Future<DirectoryTotals>& result : results) reply.directories.push_back(co_await result);
  if (request.step == RollupStep::predict) reply.directories.clear();
  co_return reply;
}

Task<> RollupParticipant::read_totals(InodeId directory, bool sends_report, Future<DirectoryTotals> result) {
  Workspace workspace{space_};
  InodeId skip_pointer{};
  std::optional<TotalsReport> report = co_await compute_with_rows(workspace, [&](Workspace& rows) {
    return read_contributions(rows, directory).transform([&](const DirectoryRow& row) {
      skip_pointer = row.skip_pointer;
      return make_totals_report(rows, directory, row);
    });
  });
  co_await space_.state.wait_for_commit(workspace.get_required_index());
  if (report && sends_report) {
    report->is_urgent = true;
    if (co_await reporter_.send_report(*report) != ReportOutcome::accounted) report.reset();
  }
  result.set(report ? DirectoryTotals{directory, report->totals.counts, report->parent, skip_pointer}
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

Task<> RollupParticipant::store_skip_pointer(InodeId directory, InodeId skip_pointer) {
  Workspace workspace{space_};
  std::optional<DirectoryRow> row =
      co_await compute_with_rows(workspace, [&](Workspace& rows) { return rows.read_directory(directory); });
  if (!row || std::exchange(row->skip_pointer, skip_pointer) == skip_pointer) co_return;
  workspace.put_directory(directory, *row);
  workspace.commit();
}

Task<RollupResult> RollupParticipant::scan_directories(InodeId position,
                                                       std::int64_t min_subdirectory_count) {
  const TotalsOptions& options = reporter_.get_options();
  const ScanPage page = co_await space_.state.scan(make_key(RowKind::part, position) + '\0',
                                                   make_key(RowKind::part, InodeId{~std::uint64_t{0}}),
                                                   options.scan_page_row_count);
  RollupResult result{.scan_position = page.resume_after.transform(parse_inode_key)};
  for (const KeyValue& row : page.rows) {
    const InodeId directory = parse_inode_key(row.key);
    if (is_sampled(directory, options.sample_interval) &&
        decode_row<PartRow>(row.value).contribution.nested.subdirectory_count >= min_subdirectory_count) {
      result.directories.push_back({directory});
    }
  }
  co_return result;
}

}  // namespace fieldlock
