#include "server/totals/statistics_snapshots.h"

#include <algorithm>
#include <functional>

#include "server/totals/directory_sums.h"

namespace fieldlock {
namespace {

/// Bounds the work at each proposal.
constexpr std::size_t max_directory_count = 8;
/// A directory gets no more snapshots after this long without a gather.
constexpr Duration idle_timeout = 1s;

StatisticsShare read_share(Workspace& workspace, InodeId directory) {
  StatisticsShare share{workspace.read_part(directory).value_or(PartRow{}).contribution};
  if (get_home_shard(directory) == workspace.get_namespace().shard)
    share.row = read_contributions(workspace, directory);
  share.index = workspace.get_required_index();
  share.cursor.part_change_count = workspace.get_namespace().part_change_count;
  return share;
}

bool is_link_move(const Step& step) { return std::holds_alternative<MoveLinkStep>(step); }

/// Returns whether the changes of `step` in `workspace` are also those that it would make at each snapshot,
/// except for the size that a MoveLinkStep moves.
bool is_accountable_step(Workspace& workspace, const Step& step) {
  // The removal of a last link has locked the size since its prepare, which has committed. Any other may pass
  // the bytes to a link that an uncommitted entry has removed or moved, in a directory that `workspace`
  // omits.
  if (const auto* removal = std::get_if<RemoveLinkStep>(&step)) {
    const std::optional<InodeRow> row = workspace.read_inode(removal->inode);
    return !row || row->link.link_count == 0;
  }
  return std::holds_alternative<PutEntryStep>(step) || std::holds_alternative<EraseEntryStep>(step) ||
         is_link_move(step) || std::holds_alternative<RecordResultStep>(step);
}

}  // namespace

StatisticsSnapshots::StatisticsSnapshots(Scheduler& scheduler, ShardNamespace& space)
    : scheduler_(scheduler), space_(space) {
  space.state.set_proposal_observer([this] { take_snapshots(); });
  space.on_committed_steps = std::bind_front(&StatisticsSnapshots::account_committed_steps, this);
}

std::optional<StatisticsShare> StatisticsSnapshots::find_snapshot(InodeId directory) {
  const auto position = histories_.find(directory);
  if (position == histories_.end()) return std::nullopt;
  History& history = position->second;
  history.last_read_time = scheduler_.get_time();
  drop_outdated_snapshots(history);
  return history.snapshots.empty() ? std::nullopt : std::optional{history.snapshots.front()};
}

Task<StatisticsShare> StatisticsSnapshots::read_latest(InodeId directory) {
  Workspace workspace{space_};
  StatisticsShare share =
      co_await compute_with_rows(workspace, [&](Workspace& rows) { return read_share(rows, directory); });
  if (!space_.state.is_committed(share.index) && histories_.size() < max_directory_count)
    histories_[directory].last_read_time = scheduler_.get_time();
  co_return share;
}

void StatisticsSnapshots::drop_snapshots(const Workspace& workspace) {
  if (histories_.empty()) return;
  // Otherwise the commit of `workspace` could take snapshots that lack its changes.
  space_.state.begin_change();
  for (const PartChange& change : workspace.get_part_changes()) {
    if (const auto position = histories_.find(change.directory); position != histories_.end())
      position->second.snapshots.clear();
  }
}

void StatisticsSnapshots::drop_outdated_snapshots(History& history) const {
  auto& snapshots = history.snapshots;
  while (snapshots.size() > 1 && space_.state.is_committed(snapshots[1].index)) snapshots.pop_front();
}

void StatisticsSnapshots::take_snapshots() {
  std::erase_if(histories_, [&](const auto& element) {
    return element.second.last_read_time + idle_timeout < scheduler_.get_time();
  });
  for (auto& [directory, history] : histories_) {
    Workspace workspace{space_};
    history.snapshots.push_back(read_share(workspace, directory));
    if (!workspace.is_complete()) history.snapshots.clear();
    drop_outdated_snapshots(history);
  }
}

void StatisticsSnapshots::account_committed_steps(Workspace& workspace, std::span<const Step> steps,
                                                  std::int64_t time_ns) {
  if (histories_.empty()) return;
  // Otherwise the commit of `workspace` could take snapshots that lack its changes.
  space_.state.begin_change();
  const bool is_accountable =
      std::ranges::all_of(steps, std::bind_front(is_accountable_step, std::ref(workspace)));
  for (auto& [directory, history] : histories_) {
    if (!is_accountable) history.snapshots.clear();
    if (history.snapshots.empty() ||
        std::ranges::count(workspace.get_part_changes(), directory, &PartChange::directory) == 0)
      continue;
    const Contribution before = Workspace{space_}.read_part(directory).value_or(PartRow{}).contribution;
    const Contribution after = workspace.read_part(directory).value_or(PartRow{}).contribution;
    const auto is_link_change = [&](const PartChange& change) {
      return change.directory == directory && !change.fragment;
    };
    // The write of the moved size may be uncommitted.
    if (std::ranges::any_of(workspace.get_part_changes(), is_link_change) &&
        std::ranges::any_of(steps, is_link_move))
      history.snapshots.clear();
    for (auto& [contribution, row, index, cursor] : history.snapshots) {
      contribution.direct.add(after.direct);
      contribution.direct.add(before.direct, -1);
      if (after.mtime_version != before.mtime_version) {
        // `after` may have the mtime of a change that is not committed.
        contribution.mtime_ns = std::max(contribution.mtime_ns, time_ns);
        contribution.mtime_version = contribution.version + 1;
      }
      if (row) row->contributors.front().accounted = contribution;
    }
  }
}

}  // namespace fieldlock
