#include "server/totals/reporter.h"

#include <algorithm>

#include "server/namespace/queries.h"
#include "server/totals/directory_sums.h"

namespace fieldlock {
namespace {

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
  const auto [position, is_new] = reporting_.try_emplace(directory);
  if (is_new) tasks_.spawn(run_reports(directory, position->second));
}

void Reporter::suspend_reports(InodeId directory, std::uint64_t rollup_id) {
  Suspension& suspension = suspensions_[directory];
  suspension.rollup_id = rollup_id;
  suspension.coordinator_term = router_.get_term(rollup_shard);
  suspension.timeout = {context_.scheduler, options_.suspension_timeout, [this, directory, rollup_id] {
                          context_.counters.record("rollup.suspension_expired");
                          resume_reports(directory, rollup_id);
                        }};
  schedule_coordinator_check();
}

void Reporter::schedule_coordinator_check() {
  constexpr Duration check_interval = 50ms;
  if (suspensions_.empty() || coordinator_check_timer_.is_pending()) return;
  coordinator_check_timer_ = {context_.scheduler, check_interval, [this] {
                                for (auto position = suspensions_.begin(); position != suspensions_.end();) {
                                  const auto& [directory, suspension] = *position++;
                                  if (suspension.coordinator_term >= router_.get_term(rollup_shard)) continue;
                                  context_.counters.record("rollup.coordinator_replaced");
                                  resume_reports(directory, suspension.rollup_id);
                                }
                                schedule_coordinator_check();
                              }};
}

void Reporter::resume_reports(InodeId directory, std::uint64_t rollup_id) {
  if (is_suspended_by(directory, rollup_id)) suspensions_.extract(directory).mapped().waiters.notify_all();
}

bool Reporter::is_suspended_by(InodeId directory, std::uint64_t rollup_id) const {
  const auto position = suspensions_.find(directory);
  return position != suspensions_.end() && position->second.rollup_id == rollup_id;
}

Router::Pending<ReportOutcome> Reporter::send_report(TotalsReport report) {
  context_.counters.record("report.totals_sent");
  const Router::NameAddress address{report.parent, space_.hash_name(report.parent, report.name)};
  return router_.call(address, std::move(report));
}

Router::Pending<ReportOutcome> Reporter::send_report(const ContributionReport& report) {
  context_.counters.record("report.contribution_sent");
  return router_.call(get_home_shard(report.directory), report);
}

void Reporter::stamp_report(NextReport& next, auto& report) const {
  const TimePoint now = context_.scheduler.get_time();
  report.hop_count = std::exchange(next.hop_count, 0);
  report.age = now - std::exchange(next.oldest_change_time, now);
}

Task<> Reporter::run_reports(InodeId directory, NextReport& next) {
  next.oldest_change_time = context_.scheduler.get_time();
  const bool is_home = get_home_shard(directory) == space_.shard;
  co_await sleep_for(context_.scheduler, Duration{});
  Workspace workspace{space_};
  while (true) {
    const auto part =
        co_await compute_with_rows(workspace, [&](Workspace& rows) { return rows.read_part(directory); });
    if (!part || !part->is_unreported) break;
    std::uint64_t part_version = part->contribution.version;
    ReportOutcome outcome{};
    bool has_sent_totals = false;
    if (is_home) {
      outcome = co_await report_totals(workspace, directory, *part, part_version, has_sent_totals);
    } else {
      ContributionReport report{directory, space_.shard, part->contribution};
      stamp_report(next, report);
      co_await space_.state.wait_for_commit(workspace.get_required_index());
      outcome = co_await send_report(report);
    }
    co_await record_outcome(directory, part_version, outcome);
    co_await sleep_for(context_.scheduler,
                       is_home ? options_.totals_report_pause : options_.contribution_report_pause);
    if (has_sent_totals && outcome == ReportOutcome::accounted) co_await wait_for_more_changes(next);
  }
  space_.move_suspensions.resume_moves(directory);
  reporting_.erase(directory);
}

void Reporter::update_move_suspension(InodeId directory, ReportOutcome outcome, std::int64_t link_ctime_ns) {
  NextReport& next = reporting_.at(directory);
  std::uint32_t& deferral_count = next.deferral_count;
  // One slow rename also defers reports, but a suspension would restart it, again and again.
  const bool has_moved = std::exchange(next.link_ctime_ns, link_ctime_ns) != link_ctime_ns;
  if (outcome != ReportOutcome::deferred) {
    deferral_count = 0;
    space_.move_suspensions.resume_moves(directory);
  } else if (has_moved && !space_.move_suspensions.is_suspended(directory) &&
             ++deferral_count >= options_.max_deferral_count) {
    deferral_count = 0;
    context_.counters.record("report.moves_suspended");
    space_.move_suspensions.suspend_moves(context_.scheduler, directory, options_.move_suspension_timeout);
  }
}

Task<> Reporter::wait_for_more_changes(NextReport& next) {
  const auto get_end_time = [&] { return next.oldest_change_time + options_.max_coalescing_delay; };
  while (context_.scheduler.get_time() < get_end_time()) {
    const Future<>& pause_end = next.pause_end.emplace(context_.scheduler);
    const Timer timer{context_.scheduler, get_end_time(), [pause_end] { pause_end.set(); }};
    co_await pause_end;
  }
  next.pause_end.reset();
}

Task<ReportOutcome> Reporter::report_totals(Workspace& workspace, InodeId directory, const PartRow& part,
                                            std::uint64_t& part_version, bool& is_sent) {
  TotalsReport report;
  std::int64_t link_ctime_ns = 0;
  const std::optional<DirectoryRow> row = co_await compute_with_rows(workspace, [&](Workspace& rows) {
    std::optional<DirectoryRow> contributions = read_contributions(rows, directory);
    if (contributions) report = make_totals_report(rows, directory, *contributions);
    link_ctime_ns = rows.read_inode(directory).value_or(InodeRow{}).link.ctime_ns;
    return contributions;
  });
  if (!row) co_return ReportOutcome::directory_removed;
  if (const auto suspension = suspensions_.find(directory); suspension != suspensions_.end()) {
    co_await suspension->second.waiters.wait(context_.scheduler);
    co_return ReportOutcome::deferred;
  }
  stamp_report(reporting_.at(directory), report);
  part_version = row->contributors.front().accounted.version;
  on_directory_changed_(directory, *row, part);
  if (directory == root_inode) co_return ReportOutcome::accounted;
  if (get_home_shard(report.parent) == space_.shard) {
    // The version, its entry and the end of the unreported state are in one log, so they commit in that
    // order.
    Workspace parent_workspace{space_};
    if (const std::optional<ReportOutcome> outcome = co_await apply_report(parent_workspace, report)) {
      if (outcome == ReportOutcome::accounted) context_.counters.record("report.accounted_locally");
      update_move_suspension(directory, *outcome, link_ctime_ns);
      co_return *outcome;
    }
  }
  is_sent = true;
  co_await space_.state.wait_for_commit(workspace.get_required_index());
  const ReportOutcome outcome = co_await send_report(std::move(report));
  update_move_suspension(directory, outcome, link_ctime_ns);
  co_return outcome;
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
  record_cause(report.directory, report.hop_count, report.age);
  co_await wait_until_durable(report.is_urgent);
  // A deposed leader could take a directory that it has never seen for a removed one.
  if (outcome == ReportOutcome::directory_removed) co_await space_.state.wait_until_readable(0);
  co_return outcome;
}

std::array<LockRequest, 2> Reporter::list_entry_locks(const TotalsReport& report) const {
  return {{{LockKey::for_part(report.parent, space_.shard)},
           {LockKey::for_name(report.parent, space_.shard, space_.hash_name(report.parent, report.name))}}};
}

bool Reporter::is_entry_locked(const TotalsReport& report) const {
  return std::ranges::any_of(list_entry_locks(report), [this](const LockRequest& lock) {
    return space_.locks.is_held_exclusively(lock.key);
  });
}

Task<> Reporter::acquire_entry_locks(LockOwner& owner, const TotalsReport& report) {
  context_.counters.record("report.queued_for_entry");
  const Timer timeout{context_.scheduler, options_.entry_lock_timeout, [&owner] { owner.release_all(); }};
  for (const LockRequest& lock : list_entry_locks(report)) {
    if (timeout.is_pending())
      co_await owner.acquire_in_order(lock, space_.locks.get_reader_start_time(lock.key));
  }
}

std::optional<ReportOutcome> Reporter::account(Workspace& workspace, const TotalsReport& report,
                                               Counts& change) {
  using Placement = NameQuery::Fact::Placement;
  change = {};
  auto [placement, entry] = QueryEvaluator{workspace, nullptr}(NameQuery{report.parent, report.name});
  if (placement == Placement::elsewhere) return std::nullopt;
  const std::uint64_t name_hash = space_.hash_name(report.parent, report.name);
  // A rename or a split that holds the entry carries its accounted totals along as they are.
  if (!entry || entry->inode != report.directory || is_entry_locked(report)) return ReportOutcome::deferred;
  const VersionedTotals accounted = entry->accounted.value_or(VersionedTotals{});
  if (report.totals.version <= accounted.version) return ReportOutcome::accounted;
  entry->accounted = report.totals;
  workspace.put(make_entry_key(report.parent, name_hash, report.name), *entry);
  change = report.totals.counts;
  change.add(accounted.counts, -1);
  if (change != Counts{}) {
    auto part = workspace.read_existing<PartRow>(make_key(RowKind::part, report.parent));
    part.contribution.nested.add(change);
    workspace.put_changed_part(report.parent, std::move(part));
  }
  return ReportOutcome::accounted;
}

Task<std::optional<ReportOutcome>> Reporter::apply_report(Workspace& workspace, const TotalsReport& report) {
  Counts change;
  const auto compute = [&](Workspace& rows) { return account(rows, report, change); };
  std::optional<ReportOutcome> outcome = co_await compute_with_rows(workspace, compute);
  LockOwner owner{space_.locks};
  if (outcome == ReportOutcome::deferred && is_entry_locked(report)) {
    // Contending transactions pass a lock to each other, so a report that only polls it can starve.
    co_await acquire_entry_locks(owner, report);
    outcome = co_await compute_with_rows(workspace, compute);
  }
  if (outcome != ReportOutcome::accounted) co_return outcome;
  workspace.commit();
  if (report.is_urgent) co_return outcome;
  if (change != Counts{}) {
    report.hop_count + 1 < options_.max_hop_count ? record_cause(report.parent, report.hop_count, report.age)
                                                  : tasks_.spawn(send_notice({report.directory}));
  }
  // Reports count as load, so that a directory with many hot subdirectories splits over the servers.
  if (std::optional<PartRow> part = workspace.read_part(report.parent)) {
    if (const auto* fragment = part->find_fragment(space_.hash_name(report.parent, report.name)))
      space_.on_part_changed({report.parent, false, *fragment, true});
  }
  co_return outcome;
}

Task<std::optional<ReportOutcome>> Reporter::handle(TotalsReport report) {
  Workspace workspace{space_};
  const std::optional<ReportOutcome> outcome = co_await apply_report(workspace, report);
  if (outcome != ReportOutcome::accounted) co_return outcome;
  context_.counters.record("report.totals_accounted");
  const std::optional<PartRow> part = report.is_urgent ? workspace.read_part(report.parent) : std::nullopt;
  co_await wait_until_durable(report.is_urgent);
  if (!report.is_urgent || !part || get_home_shard(report.parent) == space_.shard) co_return outcome;
  co_return co_await send_report(ContributionReport{.directory = report.parent,
                                                    .contributor = space_.shard,
                                                    .contribution = part->contribution,
                                                    .is_urgent = true});
}

Future<> Reporter::wait_until_durable(bool is_urgent) {
  const LogIndex index = space_.state.get_latest_index();
  return is_urgent ? space_.state.wait_for_commit(index) : space_.state.wait_for_commit_lazily(index);
}

void Reporter::record_cause(InodeId directory, std::uint32_t hop_count, Duration age) {
  const auto position = reporting_.find(directory);
  if (position == reporting_.end()) return;
  NextReport& next = position->second;
  next.hop_count = std::max(next.hop_count, hop_count + 1);
  const TimePoint change_time = context_.scheduler.get_time() - age;
  if (change_time >= next.oldest_change_time) return;
  next.oldest_change_time = change_time;
  if (next.pause_end) next.pause_end->set();
}

Task<> Reporter::send_notice(RollupNotice notice) {
  const auto [position, is_new] = notices_in_flight_.insert(notice.directory);
  if (!is_new) co_return;
  co_await router_.call(rollup_shard, notice);
  notices_in_flight_.erase(position);
}

}  // namespace fieldlock
