#include "server/totals/gatherer.h"

#include <algorithm>

#include "server/totals/directory_sums.h"

namespace fieldlock {

std::optional<DirectoryRow> Gatherer::read_all_contributors(Workspace& workspace, InodeId directory) const {
  std::optional<DirectoryRow> row = read_contributions(workspace, directory);
  if (!row) return row;
  for (const ShardId shard : list_prepared_contributors_(directory)) {
    if (row->find_contributor(shard) != nullptr) continue;
    context_.counters.record("gather.prepared_contributor");
    row->contributors.push_back({shard});
  }
  return row;
}

Task<std::optional<DirstatGroup>> Gatherer::gather(InodeId directory) {
  // An acknowledged transaction may still have to change the home part.
  co_await wait_for_acknowledged_changes_(directory);
  Workspace workspace{space_};
  std::optional<DirectoryRow> row = co_await compute_with_rows(
      workspace, [&](Workspace& rows) { return read_all_contributors(rows, directory); });
  const std::span others =
      row ? std::span{row->contributors}.subspan(1) : std::span<DirectoryRow::Contributor>{};
  std::vector<Router::Pending<Contribution>> calls;
  for (const auto& contributor : others)
    calls.push_back(router_.call(contributor.shard, ContributionRead{directory}));
  if (!others.empty()) context_.counters.record("gather.started");
  co_await space_.state.wait_until_readable(workspace.get_required_index());
  for (std::size_t index = 0; index < others.size(); ++index) {
    others[index].accounted = co_await calls[index];
    context_.counters.record("gather.answer_received");
  }
  if (!row) co_return std::nullopt;
  if (std::ranges::any_of(others,
                          [](const auto& contributor) { return contributor.accounted.version == 0; })) {
    // That contributor may have erased its counters with the directory, which would make the sum wrong.
    const LockKey key = LockKey::for_group(directory, Groups::dirstat);
    LockOwner* remover = space_.locks.find_prepared_writer(key, space_.locks.get_prepare_sequence());
    if (remover != nullptr && space_.locks.is_held_exclusively(key)) co_await remover->wait_for_release();
    const bool exists = co_await compute_with_rows(
        workspace, [&](Workspace& rows) { return rows.read_inode(directory).has_value(); });
    co_await space_.state.wait_until_readable(workspace.get_required_index());
    if (!exists) co_return std::nullopt;
  }
  co_return sum_statistics(*row);
}

Task<Contribution> Gatherer::handle(ContributionRead request) {
  context_.counters.record("gather.request_received");
  co_await wait_for_acknowledged_changes_(request.directory);
  Workspace workspace{space_};
  const PartRow part = co_await compute_with_rows(
      workspace, [&](Workspace& rows) { return rows.read_part(request.directory).value_or(PartRow{}); });
  co_await space_.state.wait_until_readable(workspace.get_required_index());
  co_return part.contribution;
}

}  // namespace fieldlock
