#include "server/maintenance/inspection/wait_diagnosis.h"

#include <fmt/format.h>

#include "common/protocol/inspection_text.h"
#include "server/maintenance/inspection/cluster_queries.h"

namespace fieldlock {
namespace {

/// A commit or a sync of this age is not an ordinary one that happens to be in flight.
constexpr Duration min_stall_age = 50ms;
constexpr std::size_t max_queried_key_count = 8;
constexpr std::size_t max_described_blocker_count = 3;

using Answers = std::vector<PeerAnswer>;

/// Returns the keys on which the client waits: first those of the call's target, then the longest waits.
std::vector<GrantKey> select_awaited_keys(const Answers& answers, const WaitingCall& call) {
  std::vector<KeyWait> waits;
  for (const PeerAnswer& answer : answers)
    waits.insert(waits.end(), answer.waits.begin(), answer.waits.end());
  std::ranges::sort(waits, std::greater{}, [&](const KeyWait& wait) {
    return std::pair{wait.key.inode == call.target.inode && wait.key.name_hash == call.target.name_hash,
                     wait.wait_ms};
  });
  std::vector<GrantKey> keys;
  for (const KeyWait& wait : waits) {
    if (keys.size() < max_queried_key_count && std::ranges::count(keys, wait.key) == 0)
      keys.push_back(wait.key);
  }
  return keys;
}

std::vector<GrantKey> list_target_keys(const GrantKey& target) {
  if (target.group == Groups::none) return {target};
  std::vector<GrantKey> keys{GrantKey::for_group(target.inode, Groups::dirstat)};
  for (const Groups group : simple_groups) keys.push_back(GrantKey::for_group(target.inode, group));
  return keys;
}

/// The detail lacks its subject, the lock, whose path needs another broadcast.
WaitDiagnosis describe_lock_wait(const LockReport& lock, WaitReason reason,
                                 const std::vector<LockHolder>& blockers) {
  const GrantKey key{lock.inode, lock.group};
  if (blockers.empty())
    return {reason, "has a new authority, which awaits the grants of its predecessor", key};
  std::vector<std::string> descriptions;
  for (std::size_t index = 0; index < std::min(blockers.size(), max_described_blocker_count); ++index)
    descriptions.push_back(describe_holder(blockers[index]));
  if (blockers.size() > descriptions.size()) descriptions.emplace_back("and others");
  return {reason, fmt::format("is held by: {}", fmt::join(descriptions, "; ")), key};
}

std::optional<WaitDiagnosis> find_lock_wait(const std::vector<LockReport>& locks, ClientId client) {
  for (const LockReport& lock : locks) {
    for (const LockWaiter& waiter : lock.waiters) {
      if (ClientId{waiter.client.id} == client)
        return describe_lock_wait(lock, waiter.reason, waiter.blockers);
    }
  }
  return std::nullopt;
}

/// A read that waits for the decision of a transaction is in no queue.
std::optional<WaitDiagnosis> find_writing_transaction(const std::vector<LockReport>& locks) {
  for (const LockReport& lock : locks) {
    for (const LockHolder& holder : lock.holders) {
      if (holder.kind == HolderKind::transaction && holder.is_exclusive)
        return describe_lock_wait(lock, WaitReason::transaction_lock, {holder});
    }
  }
  return std::nullopt;
}

/// Considers `shard`, or without one every shard, because a call may depend on others than its own.
std::optional<WaitDiagnosis> find_stalled_commit(const Answers& answers, std::optional<ShardId> shard) {
  const auto slowest_disk = std::ranges::max_element(answers, {}, &PeerAnswer::sync_age);
  for (const PeerAnswer& answer : answers) {
    for (const ShardProgress& progress : answer.shards) {
      if (progress.commit_age < min_stall_age || shard.value_or(progress.shard) != progress.shard) continue;
      const std::string detail = fmt::format(
          "shard {} on server {} has had an uncommitted entry for {} ms", std::to_underlying(progress.shard),
          std::to_underlying(answer.server), convert_to_ms(progress.commit_age));
      if (slowest_disk->sync_age < min_stall_age) return {{WaitReason::commit, detail}};
      return {{WaitReason::disk, fmt::format("server {} has been syncing its journal for {} ms, and {}",
                                             std::to_underlying(slowest_disk->server),
                                             convert_to_ms(slowest_disk->sync_age), detail)}};
    }
  }
  return std::nullopt;
}

Task<WaitDiagnosis> find_cause(PeerBroadcast& broadcast, WaitingCall call) {
  const Answers answers = co_await broadcast.ask_servers({.waiter = call.client});
  const auto find_progress = [&](const PeerAnswer& answer) {
    return std::ranges::find(answer.shards, call.shard, &ShardProgress::shard);
  };
  const auto leader = std::ranges::find_if(
      answers, [&](const PeerAnswer& answer) { return find_progress(answer) != answer.shards.end(); });
  const auto shard = std::to_underlying(call.shard);
  if (leader == answers.end())
    co_return {WaitReason::leader, fmt::format("no server serves shard {}", shard)};
  if (std::vector<GrantKey> keys = select_awaited_keys(answers, call); !keys.empty()) {
    if (auto wait = find_lock_wait(co_await query_locks(broadcast, std::move(keys)), call.client))
      co_return *wait;
  }
  if (auto stall = find_stalled_commit(answers, call.shard)) co_return *stall;
  if (auto stall = find_stalled_commit(answers, std::nullopt)) co_return *stall;
  if (auto wait = find_writing_transaction(co_await query_locks(broadcast, list_target_keys(call.target))))
    co_return *wait;
  const std::string authority =
      fmt::format("shard {} on server {}", shard, std::to_underlying(leader->server));
  if (find_progress(*leader)->is_reading_store)
    co_return {WaitReason::disk, authority + " is reading its store"};
  co_return {WaitReason::other,
             authority + " reports no wait; the call was queued, needs another shard, or has ended"};
}

}  // namespace

Task<WaitDiagnosis> diagnose_wait(PeerBroadcast& broadcast, WaitingCall call) {
  WaitDiagnosis diagnosis = co_await find_cause(broadcast, call);
  if (const std::optional<GrantKey> lock = diagnosis.lock) {
    const std::vector<std::string> paths = co_await query_paths(broadcast, {lock->inode}, PathKind::inode);
    const std::string subject = lock->group == Groups::none
                                    ? "the lock of a name in"
                                    : fmt::format("the {} lock of", get_lock_name(lock->group));
    diagnosis.detail = fmt::format("{} {:?} {}", subject, paths.front(), diagnosis.detail);
  }
  if (!broadcast.get_silent_servers().empty())
    diagnosis.detail +=
        fmt::format("; servers that did not answer: {}", fmt::join(broadcast.get_silent_servers(), " "));
  co_return diagnosis;
}

}  // namespace fieldlock
