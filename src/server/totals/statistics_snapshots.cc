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
  return share;
}

/// Returns the directory if `steps` belong to a rename within it to an absent name, which changes only its
/// mtime.
std::optional<InodeId> find_renaming_directory(std::span<const Step> steps) {
  std::optional<InodeId> directory;
  for (const Step& step : steps) {
    if (const auto* put = std::get_if<PutEntryStep>(&step);
        put != nullptr && !put->is_counted && !put->is_replacement) {
      directory = put->directory;
    } else if (const auto* erase = std::get_if<EraseEntryStep>(&step);
               erase != nullptr && !erase->is_counted) {
      directory = erase->directory;
    } else if (!std::holds_alternative<MoveLinkStep>(step)) {
      return std::nullopt;
    }
  }
  return directory;
}

}  // namespace

StatisticsSnapshots::StatisticsSnapshots(Scheduler& scheduler, ShardNamespace& space)
    : scheduler_(scheduler), space_(space) {
  space.state.set_proposal_observer([this] { take_snapshots(); });
  space.on_committed_steps_applied = std::bind_front(&StatisticsSnapshots::account_committed_steps, this);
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

void StatisticsSnapshots::account_committed_steps(std::span<const Step> steps, std::int64_t time_ns) {
  if (histories_.empty()) return;
  const std::optional<InodeId> renaming_directory = find_renaming_directory(steps);
  for (auto& [directory, history] : histories_) {
    if (!renaming_directory) history.snapshots.clear();
    if (directory != renaming_directory) continue;
    for (auto& [contribution, row, index] : history.snapshots) {
      contribution.mtime_ns = std::max(contribution.mtime_ns, time_ns);
      contribution.mtime_version = contribution.version + 1;
      if (row) row->contributors.front().accounted = contribution;
    }
  }
}

}  // namespace fieldlock
