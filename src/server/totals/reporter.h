#pragma once

#include <array>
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
  [[nodiscard]] const TotalsOptions& get_options() const { return options_; }

  /// Holds back the regular reports of `directory` until resume_reports, the suspension timeout, or a new
  /// leader of the rollup_shard.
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
    Term coordinator_term{};  ///< As this server knew it. An outdated one can only waste a rollup.
    WaitQueue waiters;
    Timer timeout;
  };

  /// What the next report of a directory inherits from the changes that it adds.
  struct NextReport {
    std::uint32_t hop_count = 0;
    std::uint32_t deferral_count = 0;  ///< Those that followed a move, since the last accounted report.
    std::int64_t link_ctime_ns = 0;    ///< Of the directory, at its previous report.
    TimePoint oldest_change_time;
    std::optional<Future<>> pause_end;  ///< Present during wait_for_more_changes.
  };

  /// Resumes the reports whose coordinator has lost its leadership, for as long as any are suspended.
  void schedule_coordinator_check();
  Task<> run_reports(InodeId directory, NextReport& next);
  Task<> wait_for_more_changes(NextReport& next);
  /// Moves the hop count and the age of `next` into `report`.
  void stamp_report(NextReport& next, auto& report) const;
  Router::Pending<ReportOutcome> send_report(const ContributionReport& report);
  /// Sets `is_sent` unless this shard stores the entry of `directory`.
  Task<ReportOutcome> report_totals(Workspace& workspace, InodeId directory, const PartRow& part,
                                    std::uint64_t& part_version, bool& is_sent);
  /// Accounts `report` without waiting for a commit. Yields nothing if this shard does not own the name.
  Task<std::optional<ReportOutcome>> apply_report(Workspace& workspace, const TotalsReport& report);
  Task<> record_outcome(InodeId directory, std::uint64_t part_version, ReportOutcome outcome);
  /// Keeps renames from overtaking every report of `directory`, whose latest one had `outcome` and
  /// was made when its link group had the change time `link_ctime_ns`.
  void update_move_suspension(InodeId directory, ReportOutcome outcome, std::int64_t link_ctime_ns);
  /// Returns the shared locks that keep renames and splits from copying the entry of `report`.
  [[nodiscard]] std::array<LockRequest, 2> list_entry_locks(const TotalsReport& report) const;
  [[nodiscard]] bool is_entry_locked(const TotalsReport& report) const;
  /// Ends without the locks after entry_lock_timeout.
  Task<> acquire_entry_locks(LockOwner& owner, const TotalsReport& report);
  /// Sets `change` to the difference from the previous report.
  std::optional<ReportOutcome> account(Workspace& workspace, const TotalsReport& report, Counts& change);
  Future<> wait_until_durable(bool is_urgent);

  /// Records that a report with `hop_count` and `age` has changed the part of `directory`.
  void record_cause(InodeId directory, std::uint32_t hop_count, Duration age);
  Task<> send_notice(RollupNotice notice);

  ServerContext context_;
  Router& router_;
  ShardNamespace& space_;
  TotalsOptions options_;
  DirectoryHandler on_directory_changed_;
  std::map<InodeId, NextReport> reporting_;
  std::map<InodeId, Suspension> suspensions_;
  Timer coordinator_check_timer_;
  std::set<InodeId> notices_in_flight_;
  TaskScope tasks_;
};

}  // namespace fieldlock
