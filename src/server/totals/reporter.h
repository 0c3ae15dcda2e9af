#pragma once

#include <functional>
#include <set>

#include "server/mesh/routing/router.h"
#include "server/namespace/workspace.h"

namespace fieldlock {

/// Pushes totals upward: a part's contribution to its directory's home, and a directory's totals to its
/// entry. A report carries committed, cumulative counters under a version, and the receiver keeps the newest.
/// Loss, duplication, reordering and crashes therefore only cause a repeat.
class Reporter {
 public:
  using DirectoryHandler = std::function<void(InodeId, const DirectoryRow&, const PartRow& home_part)>;

  /// `on_directory_changed` learns of each directory whose home is here when its totals are about to be
  /// reported.
  Reporter(ServerContext context, Router& router, ShardNamespace& space,
           DirectoryHandler on_directory_changed)
      : context_(context),
        router_(router),
        space_(space),
        on_directory_changed_(std::move(on_directory_changed)) {}

  /// Reports the part of `directory` until it is no longer unreported. It starts after the current change.
  void start_reporting(InodeId directory);
  [[nodiscard]] bool is_idle() const { return reporting_.empty(); }

  Task<ReportOutcome> handle(ContributionReport report);
  /// Yields nothing if this shard does not own the name.
  Task<std::optional<ReportOutcome>> handle(TotalsReport report);

 private:
  Task<> run_reports(InodeId directory);
  Task<ReportOutcome> report_totals(Workspace& workspace, InodeId directory, const PartRow& part,
                                    std::uint64_t& part_version);
  Task<> record_outcome(InodeId directory, std::uint64_t part_version, ReportOutcome outcome);
  std::optional<ReportOutcome> account(Workspace& workspace, const TotalsReport& report);

  ServerContext context_;
  Router& router_;
  ShardNamespace& space_;
  DirectoryHandler on_directory_changed_;
  std::set<InodeId> reporting_;
  TaskScope tasks_;
};

}  // namespace fieldlock
