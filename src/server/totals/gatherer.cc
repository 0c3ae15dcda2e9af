#include "server/totals/gatherer.h"

#include <algorithm>
#include <map>

#include "server/totals/directory_sums.h"

namespace fieldlock {

Task<StatisticsShare> Gatherer::read_local_share(InodeId directory) {
  co_await wait_for_acknowledged_changes_(directory);
  std::optional<StatisticsShare> share = snapshots_.find_snapshot(directory);
  if (share) {
    context_.counters.record("gather.snapshot_read");
  } else {
    share = co_await snapshots_.read_latest(directory);
  }
  if (std::optional<DirectoryRow>& row = share->row) {
    for (const ShardId shard : list_prepared_contributors_(directory)) {
      if (row->find_contributor(shard) != nullptr) continue;
      context_.counters.record("gather.prepared_contributor");
      row->contributors.push_back({shard});
    }
  }
  co_return std::move(*share);
}

Task<std::optional<DirstatGroup>> Gatherer::gather(InodeId directory) {
  std::map<ShardId, Router::Pending<Contribution>> calls;
  const auto ask_contributors = [&](const std::optional<DirectoryRow>& row) {
    if (!row) return;
    for (const auto& contributor : std::span{row->contributors}.subspan(1)) {
      if (!calls.contains(contributor.shard))
        calls.emplace(contributor.shard, router_.call(contributor.shard, ContributionRead{directory}));
    }
  };
  // The known contributors wait for their transactions while this shard waits for its own.
  ask_contributors(Workspace{space_}.read_directory(directory));
  StatisticsShare share = co_await read_local_share(directory);
  std::optional<DirectoryRow>& row = share.row;
  ask_contributors(row);
  const std::span others =
      row ? std::span{row->contributors}.subspan(1) : std::span<DirectoryRow::Contributor>{};
  if (!others.empty()) context_.counters.record("gather.started");
  co_await space_.state.wait_until_readable(share.index);
  for (DirectoryRow::Contributor& contributor : others) {
    contributor.accounted = co_await calls.at(contributor.shard);
    context_.counters.record("gather.answer_received");
  }
  if (!row) co_return std::nullopt;
  if (std::ranges::any_of(others,
                          [](const auto& contributor) { return contributor.accounted.version == 0; })) {
    // That contributor may have erased its counters with the directory, which would make the sum wrong.
    const LockKey key = LockKey::for_group(directory, Groups::dirstat);
    LockOwner* remover = space_.locks.find_prepared_writer(key, space_.locks.get_prepare_sequence());
    if (remover != nullptr && space_.locks.is_held_exclusively(key)) co_await remover->wait_for_release();
    Workspace workspace{space_};
    const bool exists = co_await compute_with_rows(
        workspace, [&](Workspace& rows) { return rows.read_inode(directory).has_value(); });
    co_await space_.state.wait_until_readable(workspace.get_required_index());
    if (!exists) co_return std::nullopt;
  }
  co_return sum_statistics(*row);
}

Task<Contribution> Gatherer::handle(ContributionRead request) {
  context_.counters.record("gather.request_received");
  const StatisticsShare share = co_await read_local_share(request.directory);
  co_await space_.state.wait_until_readable(share.index);
  co_return share.contribution;
}

}  // namespace fieldlock
