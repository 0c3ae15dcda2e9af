#include "server/totals/cross_shard_change_log.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <ranges>

namespace fieldlock {
namespace {

constexpr Duration min_retention = 2s;
/// A log lasts this many times as long as the slowest gather that has read it.
constexpr int retention_factor = 4;
constexpr Duration expiry_interval = 1s;
/// Of one directory. It keeps a reply far below the limit of a frame.
constexpr std::size_t max_entry_count = std::size_t{1} << 17U;

/// The result has no inodes if `part_changes` count nothing in `directory`.
ContributionChange sum_changes(std::span<const PartChange> part_changes, InodeId directory) {
  ContributionChange change;
  for (const PartChange& part_change : part_changes) {
    if (part_change.directory != directory) continue;
    change.direct.add(part_change.direct);
    for (const InodeId inode : part_change.inodes) {
      if (inode != InodeId{}) change.inodes.push_back(inode);
    }
  }
  return change;
}

}  // namespace

std::vector<const ContributionChange*> select_with_dependencies(
    std::span<const ContributionChange> changes, absl::FunctionRef<bool(const TransactionId&)> is_selected) {
  std::vector<const ContributionChange*> selection;
  absl::flat_hash_set<InodeId> inodes;
  for (const ContributionChange& change : std::views::reverse(changes)) {
    if ((change.transaction == TransactionId{} || !is_selected(change.transaction)) &&
        std::ranges::none_of(change.inodes, [&](InodeId inode) { return inodes.contains(inode); }))
      continue;
    inodes.insert(change.inodes.begin(), change.inodes.end());
    selection.push_back(&change);
  }
  std::ranges::reverse(selection);
  return selection;
}

CrossShardChangeLog::CrossShardChangeLog(Scheduler& scheduler, ShardNamespace& space)
    : scheduler_(scheduler), space_(space) {
  // An earlier authority may have applied a transaction until now.
  const TimePoint time = scheduler.get_time() - 1ns;
  buckets_.fill({time, time});
}

void CrossShardChangeLog::DirectoryLog::drop_first_entry() {
  unlogged_change_time = entries.front().time;
  entries.pop_front();
}

void CrossShardChangeLog::DirectoryLog::drop_first_local_entry() {
  unlogged_part_change_count = local_entries.front().part_change_count;
  local_entries.pop_front();
}

CrossShardChangeLog::Bucket& CrossShardChangeLog::get_bucket(InodeId directory) {
  constexpr std::uint64_t fibonacci_multiplier = 0x9e3779b97f4a7c15;
  return buckets_[(std::to_underlying(directory) * fibonacci_multiplier) >> (64 - bucket_bit_count)];
}

void CrossShardChangeLog::record_transaction(Workspace& workspace, const CrossShardShare& share) {
  ++change_count_;
  workspace.mark_cross_shard();
  for (const PartChange& part_change : workspace.get_part_changes()) {
    const InodeId directory = part_change.directory;
    Bucket& bucket = get_bucket(directory);
    bucket.change_time = scheduler_.get_time();
    if (!share.is_count_neutral) bucket.count_change_time = bucket.change_time;
    const auto position = logs_.find(directory);
    if (position == logs_.end()) continue;
    DirectoryLog& log = position->second;
    if (!log.entries.empty() && log.entries.back().number == change_count_) continue;
    ContributionChange change = sum_changes(workspace.get_part_changes(), directory);
    if (change.inodes.empty()) continue;
    change.transaction = share.transaction;
    if (!share.is_count_neutral) log.count_change_time = scheduler_.get_time();
    const Contribution before = Workspace{space_}.read_part(directory).value_or(PartRow{}).contribution;
    const Contribution after = workspace.read_part(directory).value_or(PartRow{}).contribution;
    if (after.mtime_version != before.mtime_version) {
      change.mtime_ns = after.mtime_ns;
      change.mtime_version = after.mtime_version;
    }
    if (log.entries.size() == max_entry_count) log.drop_first_entry();
    log.entries.push_back(
        {change_count_, space_.part_change_count + 1, scheduler_.get_time(), std::move(change)});
  }
}

void CrossShardChangeLog::record_local_changes(std::span<const PartChange> part_changes) {
  for (const PartChange& part_change : part_changes) {
    const auto position = logs_.find(part_change.directory);
    if (position == logs_.end()) continue;
    std::deque<Entry>& entries = position->second.local_entries;
    if (!entries.empty() && entries.back().part_change_count == space_.part_change_count) continue;
    ContributionChange change = sum_changes(part_changes, part_change.directory);
    if (change.inodes.empty()) continue;
    if (entries.size() == max_entry_count) position->second.drop_first_local_entry();
    entries.push_back({change_count_, space_.part_change_count, scheduler_.get_time(), std::move(change)});
  }
}

ChangeCursor CrossShardChangeLog::make_cursor(InodeId directory, std::uint64_t part_change_count) {
  ChangeCursor cursor{space_.state.get_term(), change_count_, part_change_count, scheduler_.get_time(),
                      get_bucket(directory).count_change_time};
  if (const auto position = logs_.find(directory); position != logs_.end()) {
    DirectoryLog& log = position->second;
    // The log ends once the directory has only local and count-neutral changes.
    if (log.count_change_time + log.retention >= cursor.read_time) log.last_read_time = cursor.read_time;
    cursor.last_change_time = log.count_change_time;
  }
  return cursor;
}

ContributionChanges CrossShardChangeLog::list_changes(const ContributionChangesRead& request) {
  if (request.cursor.term != space_.state.get_term()) return {};
  const auto [position, is_new] = logs_.try_emplace(request.directory);
  DirectoryLog& log = position->second;
  if (is_new) {
    log.unlogged_change_time = get_bucket(request.directory).change_time;
    log.count_change_time = get_bucket(request.directory).count_change_time;
    log.unlogged_part_change_count = space_.part_change_count;
  }
  log.last_read_time = scheduler_.get_time();
  log.retention =
      std::max({log.retention, min_retention, retention_factor * (log.last_read_time - request.start_time)});
  if (!expiry_timer_.is_pending())
    expiry_timer_ = {scheduler_, expiry_interval, [this] { expire_entries(); }};
  if (log.unlogged_change_time >= request.start_time) return {};
  ContributionChanges changes{.is_complete = true};
  std::vector<ContributionChange> later_changes;
  auto local_entry = std::ranges::upper_bound(log.local_entries, request.cursor.part_change_count, {},
                                              &Entry::part_change_count);
  for (auto entry = std::ranges::lower_bound(log.entries, request.start_time, {}, &Entry::time);
       entry != log.entries.end(); ++entry) {
    if (entry->number <= request.cursor.change_count) {
      changes.included.push_back(entry->change.transaction);
      continue;
    }
    if (request.cursor.part_change_count < log.unlogged_part_change_count) return {};
    for (;
         local_entry != log.local_entries.end() && local_entry->part_change_count < entry->part_change_count;
         ++local_entry)
      later_changes.push_back(local_entry->change);
    later_changes.push_back(entry->change);
  }
  for (const ContributionChange* change :
       select_with_dependencies(later_changes, [](const TransactionId& /*id*/) { return true; }))
    changes.later_changes.push_back(*change);
  return changes;
}

void CrossShardChangeLog::expire_entries() {
  const TimePoint now = scheduler_.get_time();
  std::erase_if(logs_, [&](const auto& element) {
    return element.second.last_read_time + element.second.retention < now;
  });
  for (auto& [directory, log] : logs_) {
    while (!log.entries.empty() && log.entries.front().time + log.retention < now) log.drop_first_entry();
    while (!log.local_entries.empty() && log.local_entries.front().time + log.retention < now)
      log.drop_first_local_entry();
  }
  if (!logs_.empty()) expiry_timer_ = {scheduler_, expiry_interval, [this] { expire_entries(); }};
}

}  // namespace fieldlock
