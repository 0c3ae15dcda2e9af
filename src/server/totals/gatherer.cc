#include "server/totals/gatherer.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "server/totals/directory_sums.h"

namespace fieldlock {
namespace {

/// A repetition must start after the last unlogged change, and the clock does not advance while the shards of
/// one loop exchange messages.
constexpr Duration repetition_delay = 1ms;

void add_change(Contribution& contribution, const ContributionChange& change) {
  contribution.direct.add(change.direct);
  if (change.mtime_version == 0) return;
  contribution.mtime_ns = std::max(contribution.mtime_ns, change.mtime_ns);
  contribution.mtime_version = std::max(contribution.mtime_version, change.mtime_version);
}

}  // namespace

Gatherer::Gatherer(ServerContext context, Router& router, ShardNamespace& space,
                   ContributorLister list_prepared_contributors, ChangeWaiter wait_for_acknowledged_changes)
    : context_(context),
      router_(router),
      space_(space),
      list_prepared_contributors_(std::move(list_prepared_contributors)),
      wait_for_acknowledged_changes_(std::move(wait_for_acknowledged_changes)) {
  space.on_cross_shard_steps = [this](Workspace& workspace, const CrossShardShare& share) {
    // A cursor counts each applied transaction as included. The snapshots account for the committed ones.
    if (!share.is_committed) snapshots_.drop_snapshots(workspace);
    change_log_.record_transaction(workspace, share);
  };
  space.on_local_part_changes = std::bind_front(&CrossShardChangeLog::record_local_changes, &change_log_);
}

Task<StatisticsShare> Gatherer::read_local_share(InodeId directory) {
  co_await wait_for_acknowledged_changes_(directory);
  std::optional<StatisticsShare> share = snapshots_.find_snapshot(directory);
  if (share) {
    context_.counters.record("gather.snapshot_read");
  } else {
    share = co_await snapshots_.read_latest(directory);
  }
  share->cursor = change_log_.make_cursor(directory, share->cursor.part_change_count);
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
  while (std::optional<Contributions> contributions = co_await read_all_contributions(directory)) {
    if (co_await complete_transactions(directory, *contributions))
      co_return sum_statistics(contributions->row);
    context_.counters.record("gather.repeated");
    co_await sleep_for(context_.scheduler, repetition_delay);
  }
  co_return std::nullopt;
}

Task<std::optional<Gatherer::Contributions>> Gatherer::read_all_contributions(InodeId directory) {
  const TimePoint start_time = context_.scheduler.get_time();
  std::map<ShardId, Router::Pending<ContributionReply>> calls;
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
  std::vector<ContributionChangesRead> change_reads{{directory, share.cursor, start_time}};
  for (DirectoryRow::Contributor& contributor : others) {
    const ContributionReply reply = co_await calls.at(contributor.shard);
    contributor.accounted = reply.contribution;
    const Duration elapsed_time = add_drift(context_.scheduler.get_time() - start_time);
    change_reads.push_back({directory, reply.cursor, reply.cursor.read_time - elapsed_time});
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
  co_return Contributions{std::move(*row), std::move(change_reads)};
}

// Each read has waited for the transactions that any shard had applied when the gather started. So one that
// only some contributions include was applied there after the start, and the second round waits until the
// other shards have applied it too. A count-neutral one matters only as a dependency of another.
Task<bool> Gatherer::complete_transactions(InodeId directory, Contributions& contributions) {
  auto& contributors = contributions.row.contributors;
  const std::vector<ContributionChangesRead>& reads = contributions.change_reads;
  const auto is_unchanged = [](const ContributionChangesRead& read) {
    return read.cursor.last_change_time < read.start_time;
  };
  if (reads.size() == 1 || std::ranges::all_of(reads, is_unchanged)) co_return true;
  context_.counters.record("gather.changes_requested");
  std::vector<Router::Pending<ContributionChanges>> calls;
  for (std::size_t index = 1; index < reads.size(); ++index)
    calls.push_back(router_.call(contributors[index].shard, reads[index]));
  std::vector<ContributionChanges> replies;
  replies.push_back(co_await handle(reads.front()));
  if (!co_await has_all_contributors(directory, contributions.row)) co_return false;
  for (const auto& call : calls) replies.push_back(co_await call);
  if (!std::ranges::all_of(replies, &ContributionChanges::is_complete)) co_return false;
  std::set<TransactionId> included;
  for (const ContributionChanges& reply : replies)
    included.insert(reply.included.begin(), reply.included.end());
  // A transaction that an added one depends on is older, so all its shards have applied it too.
  std::vector<std::vector<const ContributionChange*>> additions(replies.size());
  for (std::size_t previous_count = 0; std::exchange(previous_count, included.size()) != included.size();) {
    for (std::size_t index = 0; index < replies.size(); ++index) {
      additions[index] = select_with_dependencies(
          replies[index].later_changes, [&](const TransactionId& id) { return included.contains(id); });
      for (const ContributionChange* change : additions[index]) {
        if (change->transaction != TransactionId{}) included.insert(change->transaction);
      }
    }
  }
  for (std::size_t index = 0; index < replies.size(); ++index) {
    for (const ContributionChange* change : additions[index]) {
      context_.counters.record(change->transaction != TransactionId{} ? "gather.transaction_completed"
                                                                      : "gather.local_change_added");
      add_change(contributors[index].accounted, *change);
    }
  }
  co_return true;
}

Task<bool> Gatherer::has_all_contributors(InodeId directory, const DirectoryRow& row) {
  Workspace workspace{space_};
  const std::optional<DirectoryRow> latest =
      co_await compute_with_rows(workspace, [&](Workspace& rows) { return rows.read_directory(directory); });
  if (!latest) co_return false;
  std::set<ShardId> shards;
  for (const DirectoryRow::Contributor& contributor : row.contributors) shards.insert(contributor.shard);
  const auto is_known = [&](ShardId shard) { return shards.contains(shard); };
  co_return std::ranges::all_of(latest->contributors, is_known, &DirectoryRow::Contributor::shard) &&
      std::ranges::all_of(list_prepared_contributors_(directory), is_known);
}

Task<ContributionReply> Gatherer::handle(ContributionRead request) {
  context_.counters.record("gather.request_received");
  const StatisticsShare share = co_await read_local_share(request.directory);
  co_await space_.state.wait_until_readable(share.index);
  co_return ContributionReply{share.contribution, share.cursor};
}

Task<ContributionChanges> Gatherer::handle(ContributionChangesRead request) {
  co_await wait_for_acknowledged_changes_(request.directory);
  ContributionChanges changes = change_log_.list_changes(request);
  // A change can move a size, or follow an mtime, that is not committed.
  co_await space_.state.wait_until_readable(changes.later_changes.empty() ? 0
                                                                          : space_.state.get_latest_index());
  co_return changes;
}

}  // namespace fieldlock
