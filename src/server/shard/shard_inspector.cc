#include "server/shard/shard_inspector.h"

#include <map>

namespace fieldlock {
namespace {

constexpr std::size_t max_row_load_count = 4;

/// Locks that guard no grant are reported with the group whose fields they protect.
GrantKey get_reported_key(const LockKey& key) {
  if (const auto grant_key = key.get_grant_key()) return *grant_key;
  if (key.kind == LockKey::Kind::directory_move) return GrantKey::for_group(root_inode, Groups::link);
  const bool is_link = key.kind == LockKey::Kind::inode && key.get_group() == Groups::none;
  return GrantKey::for_group(key.inode, is_link ? Groups::link : Groups::dirstat);
}

LockState convert_state(SimpleLockState state) {
  using enum LockState;
  return std::array{shared, recalling, invalidating, exclusive, cooling}.at(std::to_underlying(state));
}

std::optional<ParentLink> read_parent(Workspace& rows, InodeId inode) {
  const std::optional<InodeRow> row = rows.read_inode(inode);
  if (!row) return std::nullopt;
  if (row->type != FileType::directory) return ParentLink{inode, row->link.parent};
  const std::optional<DirectoryRow> directory = rows.read_directory(inode);
  if (!directory) return std::nullopt;
  return ParentLink{inode, row->link.parent, directory->name};
}

void add_blocker(LockWaiter& waiter, const LockHolder& holder) {
  if (waiter.blockers.size() < max_reported_blocker_count) waiter.blockers.push_back(holder);
}

void add_waiter(LockReport& report, LockWaiter waiter) {
  ++report.waiter_count;
  if (report.waiters.size() < max_reported_waiter_count) report.waiters.push_back(std::move(waiter));
}

Task<> load_rows(Workspace rows) { co_await rows.load_missing_rows(); }

}  // namespace

void ShardInspector::answer_query(const PeerQuery& query, PeerAnswer& answer) {
  Workspace rows{space_};
  for (std::size_t index = 0; index < query.keys.size(); ++index)
    describe_lock(rows, query.keys[index], answer.locks[index]);
  for (const InodeId inode : query.inodes) {
    if (get_home_shard(inode) != space_.shard) continue;
    if (auto link = read_parent(rows, inode)) answer.parents.push_back(std::move(*link));
  }
  if (query.waiter) {
    add_waits(*query.waiter, answer.waits);
    answer.shards.push_back({.shard = space_.shard, .is_reading_store = space_.state.is_reading_store()});
  }
  if (rows.is_complete()) return;
  answer.is_complete = false;
  if (row_loads_.get_task_count() < max_row_load_count) row_loads_.spawn(load_rows(std::move(rows)));
}

void ShardInspector::describe_lock(Workspace& rows, const GrantKey& key, LockReport& report) {
  add_transaction_locks(key, report);
  const bool is_home = get_home_shard(key.inode) == space_.shard;
  if (key.group != Groups::none && !is_home) return;
  std::vector<ExplicitHold> holds;
  if (key.group != Groups::none) {
    if (const std::optional<InodeRow> row = rows.read_inode(key.inode))
      holds = rows.read_holds(key.inode, *row);
  }
  for (const ExplicitHold& hold : holds) {
    if (has_any(hold.groups, key.group))
      report.holders.push_back(make_holder(HolderKind::explicit_lock, hold.client, hold.is_exclusive));
  }
  // The shard of a name has no record of an idle lock, so the directory's home speaks for it.
  if (is_home && report.state == LockState::unknown) report.state = LockState::shared;
  if (key.group == Groups::dirstat) {
    report.state = gatherer_.is_gathering(key.inode) ? LockState::gathering : LockState::scattered;
  } else {
    add_grants(key, report);
  }
  add_barrier_waiters(key, holds, report);
}

void ShardInspector::add_grants(const GrantKey& key, LockReport& report) {
  // Several loops of a server may hold the key. They are reported as one holder.
  std::map<ServerId, bool> recalled_flags;
  const std::optional<SimpleLockState> state = grants_.visit_holders(
      key, [&](ServerId server, bool is_recalled) { recalled_flags[server] |= is_recalled; });
  for (const auto& [server, is_recalled] : recalled_flags) {
    report.holders.push_back(
        {.kind = HolderKind::cached_value, .server = std::to_underlying(server), .is_recalled = is_recalled});
  }
  if (state) report.state = convert_state(*state);
  if (key.group != Groups::none && grants_.get_leases().is_recovering()) report.state = LockState::recovering;
}

void ShardInspector::add_transaction_locks(const GrantKey& key, LockReport& report) const {
  std::vector<LockHolder> holders;
  std::vector<std::pair<TimePoint, ClientId>> waiters;
  space_.locks.visit_locks(
      [&](const LockKey& lock) { return get_reported_key(lock) == key; },
      [&](LockMode mode, const auto& owners, const auto& queue) {
        for (const LockOwner* owner : owners)
          holders.push_back(make_holder(HolderKind::transaction, owner->client, mode == LockMode::exclusive));
        const std::size_t described_count = std::min(queue.size(), max_reported_waiter_count);
        report.waiter_count += queue.size() - described_count;
        auto waiter = queue.begin();
        for (std::size_t index = 0; index < described_count; ++index, ++waiter)
          waiters.emplace_back(waiter->first, waiter->second.owner->client);
      });
  limit_holders(holders, holders.size());
  report.holders.insert(report.holders.end(), holders.begin(), holders.end());
  limit_holders(holders, max_reported_blocker_count);
  std::ranges::sort(waiters);
  for (const auto& [start_time, client] : waiters)
    add_waiter(report,
               {{std::to_underlying(client)}, WaitReason::transaction_lock, get_age_ms(start_time), holders});
}

void ShardInspector::add_barrier_waiters(const GrantKey& key, const std::vector<ExplicitHold>& holds,
                                         LockReport& report) const {
  std::vector<LockHolder> recalled;
  std::ranges::copy_if(report.holders, std::back_inserter(recalled), [](const LockHolder& holder) {
    return holder.kind == HolderKind::cached_value && holder.is_recalled;
  });
  for (const WriteBarrier::Wait& wait : barrier_.get_waits()) {
    const auto request = std::ranges::find_if(wait.locks, [&](const LockRequest& lock) {
      return lock.intent != LockIntent::none && get_reported_key(lock.key) == key;
    });
    if (request == wait.locks.end()) continue;
    LockWaiter waiter{
        {std::to_underlying(wait.client)}, WaitReason::explicit_lock, get_age_ms(wait.start_time)};
    for (const ExplicitHold& hold : holds) {
      if (conflicts(hold, wait.client, *request))
        add_blocker(waiter, make_holder(HolderKind::explicit_lock, hold.client, hold.is_exclusive));
    }
    if (request->get_written_key()) {
      if (waiter.blockers.empty()) waiter.reason = WaitReason::recall;
      if (grants_.get_leases().is_recovering()) waiter.reason = WaitReason::grant_recovery;
      for (const LockHolder& cached : recalled) add_blocker(waiter, cached);
    }
    if (!waiter.blockers.empty() || waiter.reason == WaitReason::grant_recovery)
      add_waiter(report, std::move(waiter));
  }
}

void ShardInspector::add_waits(ClientId client, std::vector<KeyWait>& waits) const {
  for (const WriteBarrier::Wait& wait : barrier_.get_waits()) {
    if (wait.client != client) continue;
    for (const LockRequest& lock : wait.locks) {
      if (lock.intent != LockIntent::none)
        waits.push_back({get_reported_key(lock.key), get_age_ms(wait.start_time)});
    }
  }
  for (const auto& [key, start_time] : space_.locks.list_waits(client))
    waits.push_back({get_reported_key(key), get_age_ms(start_time)});
  std::ranges::sort(waits, std::greater{},
                    [](const KeyWait& wait) { return std::pair{wait.wait_ms, wait.key}; });
  waits.resize(std::min(waits.size(), max_reported_waiter_count));
}

LockHolder ShardInspector::make_holder(HolderKind kind, ClientId client, bool is_exclusive) const {
  return {.kind = kind,
          .client = {std::to_underlying(client)},
          .server = std::to_underlying(context_.mesh.get_self().server),
          .is_exclusive = is_exclusive};
}

std::uint64_t ShardInspector::get_age_ms(TimePoint start_time) const {
  return convert_to_ms(context_.scheduler.get_time() - start_time);
}

}  // namespace fieldlock
