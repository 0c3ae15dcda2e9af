#pragma once

#include <functional>
#include <map>
#include <set>
#include <utility>

#include "server/mesh/routing/router.h"
#include "server/namespace/workspace.h"
#include "server/totals/totals_options.h"

namespace fieldlock {

/// Pushes totals upward: a part's contribution to its directory's home, and a directory's totals to its
/// entry. A report carries committed, cumulative counters under a version, and the receiver keeps the newest.
/// Loss, duplication, reordering and crashes therefore only cause a repeat. Each level takes a commit, so a
/// change that has passed many levels requests a rollup of the remaining ones.
class Reporter {
 public:
  using DirectoryHandler = std::function<void(InodeId, const DirectoryRow&, const PartRow& home_part)>;

  /// `on_directory_changed` learns of each directory whose home is here when its totals are about to be
  /// reported.
  Reporter(ServerContext context, Router& router, ShardNamespace& space, const TotalsOptions& options,
           DirectoryHandler on_directory_changed)
      : context_(context),
        router_(router),
        space_(space),
        options_(options),
        on_directory_changed_(std::move(on_directory_changed)) {}

  /// Reports the part of `directory` until it is no longer unreported. It starts after the current change.
  void start_reporting(InodeId directory);
  [[nodiscard]] bool is_idle() const { return reporting_.empty(); }

  /// Holds back the regular reports of `directory` until resume_reports or the suspension timeout.
  void suspend_reports(InodeId directory, std::uint64_t rollup_id);
  /// Does nothing if another rollup has suspended the reports since.
  void resume_reports(InodeId directory, std::uint64_t rollup_id);
  [[nodiscard]] bool is_suspended_by(InodeId directory, std::uint64_t rollup_id) const;
  /// The version of `report` must be committed.
  Router::Pending<ReportOutcome> send_report(TotalsReport report);

  Task<ReportOutcome> handle(ContributionReport report);
  /// Yields nothing if this shard does not own the name.
  Task<std::optional<ReportOutcome>> handle(TotalsReport report);

 private:
  struct Suspension {
    std::uint64_t rollup_id = 0;
    WaitQueue waiters;
    Timer timeout;
  };

  Task<> run_reports(InodeId directory);
  Router::Pending<ReportOutcome> send_report(const ContributionReport& report);
  Task<ReportOutcome> report_totals(Workspace& workspace, InodeId directory, const PartRow& part,
                                    std::uint64_t& part_version);
  Task<> record_outcome(InodeId directory, std::uint64_t part_version, ReportOutcome outcome);
  /// Sets `change` to the difference from the previous report.
  std::optional<ReportOutcome> account(Workspace& workspace, const TotalsReport& report, Counts& change);
  Future<> wait_until_durable(bool is_urgent);

  /// Passes the hop count of `report`, which has changed its parent by `change`, on or notifies the
  /// coordinator.
  void track_depth(const TotalsReport& report, const Counts& change);
  void raise_hop_count(InodeId directory, std::uint32_t hop_count);
  Task<> send_notice(RollupNotice notice);

  ServerContext context_;
  Router& router_;
  ShardNamespace& space_;
  TotalsOptions options_;
  DirectoryHandler on_directory_changed_;
  std::map<InodeId, std::uint32_t> reporting_;  ///< With the hop count of the next report.
  std::map<InodeId, Suspension> suspensions_;
  std::set<std::pair<InodeId, bool>> notices_in_flight_;
  TaskScope tasks_;
};

}  // namespace fieldlock
