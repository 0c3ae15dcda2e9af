#include "client/lock_lease.h"

#include <algorithm>
#include <ranges>

#include "client/saved_session.h"

namespace fieldlock::client {
namespace {

constexpr Duration attempt_timeout = 2s;
/// An aborted exchange ends at once, so attempts need a pause between them.
constexpr Duration attempt_delay = 5ms;
constexpr int renewals_per_lease = 5;
/// A batch ends at this count of ranges and gids, which keeps it well below the size limit of a frame.
constexpr std::size_t max_batch_item_count = 4096;

}  // namespace

Task<FileLockResult> send_file_lock_call(CallTable& calls, FileLockCall request, TimePoint deadline) {
  CallContext call{.deadline = deadline};
  Exchange exchange{.call = {.body = std::move(request)}};
  co_await calls.perform(exchange, call);
  if (!exchange.result) co_return FileLockResult{Status::retry};
  co_return std::get<FileLockResult>(std::move(*exchange.result));
}

LockLease::LockLease(SessionContext& context, CallTable& calls, ShardId shard)
    : context_(context), calls_(calls), shard_(shard), wake_(context.get_scheduler()) {
  tasks_.spawn(run_batches());
}

void LockLease::submit_change(std::shared_ptr<Change> change) {
  queued_changes_.push_back(std::move(change));
  wake_.set();
}

void LockLease::abandon_change(Change& change) {
  if (change.outcome.is_set()) return;
  const bool is_unlock = change.lock.mode == FileLockMode::unlocked;
  change.outcome.set({is_unlock || change.sent_ranges ? Status::unknown : Status::retry});
  if (is_unlock) return;
  if (!change.sent_ranges) {
    std::erase_if(queued_changes_, [&](const auto& queued) { return queued.get() == &change; });
  } else if (const LockRanges& held = get_hold(change.lock).ranges;
             intersect_ranges(held, *change.sent_ranges) != held) {
    // A downgrade cannot be undone, because another owner may share the range by then.
    add_lost_ranges(get_owner_key(change.lock), held);
  }
}

void LockLease::end_wait(std::uint64_t wait_id, bool is_granted) {
  --wait_count_;
  if (!is_granted) cancelled_wait_ids_.push_back(wait_id);
  wake_.set();
}

void LockLease::record_close(const FileLock& lock) {
  if (lock.kind == FileLockKind::range && range_holds_.contains({lock.owner, lock.inode}))
    closed_range_holds_.emplace(lock.owner, lock.inode);
}

bool LockLease::announce_wait(const FileLockWait& wait) {
  const auto has_owner = [&](const auto& holds) {
    const auto hold = holds.lower_bound({wait.owner, InodeId{}});
    return hold != holds.end() && hold->first == wait.owner;
  };
  if (!has_owner(range_holds_) || has_owner(closed_range_holds_)) return false;
  if (announced_waits_.size() < max_file_lock_batch_size &&
      announced_waits_.try_emplace(wait.wait_id, wait).second) {
    has_unsent_wait_ = true;
    wake_.set();
  }
  return true;
}

std::expected<TimePoint, Status> LockLease::get_expiry_time(const FileLock& lock) const {
  if (lost_ranges_.contains(get_owner_key(lock))) return std::unexpected(Status::lock_lost);
  if (!holds_.contains(get_owner_key(lock))) return std::unexpected(Status::no_locks);
  return expiry_time_;
}

void LockLease::release_all_locks() {
  for (const auto& [key, hold] : holds_) submit_change(make_release(key, {}));
}

void LockLease::fail_lease(Status status) {
  handle_lease_loss();
  for (const auto& change : std::exchange(queued_changes_, {})) {
    change->outcome.set({change->lock.mode == FileLockMode::unlocked ? clear_lost_ranges(*change) : status});
  }
}

auto LockLease::get_hold(const FileLock& lock) const -> const Hold& {
  static const Hold no_hold;
  const auto hold = holds_.find(get_owner_key(lock));
  return hold != holds_.end() ? hold->second : no_hold;
}

auto LockLease::make_release(const OwnerKey& key, LockRanges max_modes) const -> std::shared_ptr<Change> {
  const auto& [file, owner] = key;
  return std::make_shared<Change>(
      Change{.lock = {.inode = file.inode, .mode = FileLockMode::unlocked, .kind = file.kind, .owner = owner},
             .outcome = Future<FileLockOutcome>{context_.get_scheduler()},
             .max_modes = std::move(max_modes)});
}

Task<> LockLease::run_batches() {
  while (!is_stopped_) {
    // An unused lease expires by itself, or the next one replaces it. Until its renewal is due, further locks
    // reuse it, so that a process that locks often collects few fences.
    if (holds_.empty() && wait_count_ == 0 && cancelled_wait_ids_.empty() &&
        context_.get_time() >= renewal_time_)
      id_ = {};
    if (id_ == LockLeaseId{}) cancelled_wait_ids_.clear();
    const bool is_renewal_due =
        (std::exchange(has_unsent_wait_, false) || context_.get_time() >= renewal_time_) &&
        id_ != LockLeaseId{};
    FileLockBatch batch = take_batch();
    if (is_renewal_due || !batch.changes.empty() || !batch.cancelled_wait_ids.empty()) {
      co_await send_batch(std::move(batch));
      continue;
    }
    wake_ = Future<>{context_.get_scheduler()};
    Timer timer;
    if (id_ != LockLeaseId{}) timer = {context_.get_scheduler(), renewal_time_, [this] { wake_.set(); }};
    co_await wake_;
  }
}

Task<> LockLease::send_batch(FileLockBatch batch) {
  const FileLockCall call{shard_, std::move(batch)};
  is_sending_ = true;
  while (is_sending_ && !is_stopped_) {
    const TimePoint send_time = context_.get_time();
    const FileLockResult result = co_await send_file_lock_call(calls_, call, send_time + attempt_timeout);
    // After a pause of this process, an answer no longer shows that the locks are held.
    const bool is_late = context_.get_time() - send_time > result.lease_duration / 2;
    if (result.status == Status::retry || (result.status == Status::ok && is_late)) {
      co_await sleep_for(context_.get_scheduler(), attempt_delay);
    } else if (result.status == Status::lock_lost) {
      if (!result.has_lost_locks) erase_released_holds();
      handle_lease_loss();
    } else if (result.status != Status::ok || result.outcomes.size() != sent_changes_.size()) {
      fail_lease(result.status != Status::ok ? result.status : Status::invalid_argument);
    } else {
      is_sending_ = false;
      id_ = result.lease;
      expiry_time_ = send_time + subtract_drift(result.lease_duration);
      renewal_time_ = send_time + (result.lease_duration / renewals_per_lease);
      for (std::size_t index = 0; index < sent_changes_.size(); ++index)
        apply_outcome(*sent_changes_[index], result.outcomes[index]);
      sent_changes_.clear();
    }
  }
}

FileLockBatch LockLease::take_batch() {
  FileLockBatch batch{.lease = id_, .sequence = ++last_sequence_};
  while (!cancelled_wait_ids_.empty() && batch.cancelled_wait_ids.size() < max_file_lock_batch_size) {
    batch.cancelled_wait_ids.push_back(cancelled_wait_ids_.back());
    cancelled_wait_ids_.pop_back();
  }
  for (const FileLockWait& wait : std::views::values(announced_waits_)) batch.waits.push_back(wait);
  // An owner's second change depends on the outcome of its first.
  std::set<OwnerKey> owners;
  std::size_t item_count = 0;
  while (!queued_changes_.empty() && batch.changes.size() < max_file_lock_batch_size &&
         item_count < max_batch_item_count &&
         !owners.contains(get_owner_key(queued_changes_.front()->lock))) {
    std::shared_ptr<Change> change = std::move(queued_changes_.front());
    queued_changes_.pop_front();
    std::optional<FileLockChange> message = prepare_change(*change);
    if (!message) continue;
    owners.insert(get_owner_key(change->lock));
    item_count += message->ranges.size() + change->credentials.supplementary_gids.size();
    change->sent_ranges = message->ranges;
    batch.changes.push_back(std::move(*message));
    sent_changes_.push_back(std::move(change));
  }
  if (id_ == LockLeaseId{} && !batch.changes.empty()) batch.process = context_.get_transport().get_process();
  return batch;
}

std::optional<FileLockChange> LockLease::prepare_change(Change& change) {
  const FileLock& lock = change.lock;
  const Hold& hold = get_hold(lock);
  const bool is_unlock = lock.mode == FileLockMode::unlocked;
  FileLockChange message{.file = {lock.inode, lock.kind},
                         .owner = lock.owner,
                         .pid = is_unlock ? hold.pid : lock.pid,
                         .ranges = change.max_modes ? intersect_ranges(hold.ranges, *change.max_modes)
                                                    : replace_range(hold.ranges, get_range(lock)),
                         .wait_id = change.wait_id,
                         .is_last_attempt = change.is_last_attempt};
  if (is_unlock && message.ranges == hold.ranges) {
    change.outcome.set({clear_lost_ranges(change)});
  } else if (!is_unlock && lost_ranges_.contains(get_owner_key(lock))) {
    change.outcome.set({Status::lock_lost});
  } else if (message.ranges.size() > max_file_lock_range_count) {
    change.outcome.set({Status::no_locks});
  } else {
    if (!is_unlock) message.access = FileAccess{change.credentials, lock.is_open};
    if (change.wait_id != 0) message.wait_duration = context_.get_time() - change.wait_start_time;
    return message;
  }
  return std::nullopt;
}

void LockLease::apply_outcome(Change& change, FileLockOutcome outcome) {
  LockRanges ranges = std::exchange(change.sent_ranges, std::nullopt).value_or(LockRanges{});
  if (outcome.status == Status::ok) {
    const OwnerKey key = get_owner_key(change.lock);
    Hold& hold = holds_[key];
    if (change.lock.mode == FileLockMode::unlocked) {
      outcome.status = clear_lost_ranges(change);
    } else {
      hold.pid = change.lock.pid;
      if (!change.lock.is_open) add_session_fence(key);
      if (change.outcome.is_set()) {
        context_.record("client.file_lock_undone");
        queued_changes_.push_front(make_release(key, hold.ranges));
      }
    }
    hold.ranges = std::move(ranges);
    if (change.lock.kind == FileLockKind::range) {
      range_holds_.emplace(change.lock.owner, change.lock.inode);
      if (hold.ranges.empty()) {
        range_holds_.erase({change.lock.owner, change.lock.inode});
        closed_range_holds_.erase({change.lock.owner, change.lock.inode});
      }
    }
    if (hold.ranges.empty()) holds_.erase(key);
    erase_unused_session_fence(key);
  }
  change.outcome.set(outcome);
}

Status LockLease::clear_lost_ranges(const Change& change) {
  const auto lost = lost_ranges_.find(get_owner_key(change.lock));
  if (lost == lost_ranges_.end()) return Status::ok;
  lost->second = change.max_modes ? intersect_ranges(lost->second, *change.max_modes)
                                  : replace_range(lost->second, get_range(change.lock));
  if (lost->second.empty()) lost_ranges_.erase(lost);
  erase_unused_session_fence(get_owner_key(change.lock));
  return Status::lock_lost;
}

void LockLease::add_lost_ranges(const OwnerKey& key, const LockRanges& ranges) {
  LockRanges& lost = lost_ranges_[key];
  lost = combine_ranges(lost, ranges,
                        [](FileLockMode left, FileLockMode right) { return std::max(left, right); });
}

void LockLease::add_session_fence(const OwnerKey& key) {
  if (session_fences_.try_emplace(key, get_fence()).second) ++session_fence_counts_[get_fence()];
}

void LockLease::erase_unused_session_fence(const OwnerKey& key) {
  if (holds_.contains(key) || lost_ranges_.contains(key)) return;
  const auto node = session_fences_.extract(key);
  if (node && --session_fence_counts_.at(node.mapped()) == 0) session_fence_counts_.erase(node.mapped());
}

void LockLease::append_session_fences(std::vector<LockFence>& fences) const {
  for (const LockFence& fence : std::views::keys(session_fence_counts_)) fences.push_back(fence);
}

void LockLease::erase_released_holds() {
  for (const std::shared_ptr<Change>& change : sent_changes_) {
    if (change->sent_ranges != LockRanges{}) continue;
    holds_.erase(get_owner_key(change->lock));
    erase_unused_session_fence(get_owner_key(change->lock));
  }
}

void LockLease::handle_lease_loss() {
  if (!holds_.empty()) context_.record("client.file_locks_lost");
  for (const auto& [key, hold] : std::exchange(holds_, {})) add_lost_ranges(key, hold.ranges);
  range_holds_.clear();
  closed_range_holds_.clear();
  id_ = {};
  is_sending_ = false;
  for (; !sent_changes_.empty(); sent_changes_.pop_back()) {
    const std::shared_ptr<Change>& change = sent_changes_.back();
    change->sent_ranges.reset();
    if (change->lock.mode == FileLockMode::unlocked || !change->outcome.is_set())
      queued_changes_.push_front(change);
  }
}

SavedLockLease LockLease::save_state() const {
  SavedLockLease saved{shard_, id_, last_sequence_, expiry_time_, renewal_time_};
  for (const auto& [key, hold] : holds_) {
    saved.holds.push_back({key.first, key.second, hold.pid, hold.ranges,
                           closed_range_holds_.contains({key.second, key.first.inode})});
  }
  for (const auto& [key, ranges] : lost_ranges_)
    saved.lost_holds.push_back({key.first, key.second, 0, ranges});
  return saved;
}

void LockLease::restore_state(const SavedLockLease& saved) {
  id_ = saved.id;
  last_sequence_ = saved.last_sequence + skipped_sequence_count;
  expiry_time_ = saved.expiry_time;
  renewal_time_ = saved.renewal_time;
  for (const SavedLockOwner& hold : saved.holds) {
    holds_[{hold.file, hold.owner}] = {hold.ranges, hold.pid};
    if (hold.file.kind != FileLockKind::range) continue;
    range_holds_.emplace(hold.owner, hold.file.inode);
    if (hold.is_closed) closed_range_holds_.emplace(hold.owner, hold.file.inode);
  }
  for (const SavedLockOwner& hold : saved.lost_holds) lost_ranges_[{hold.file, hold.owner}] = hold.ranges;
  wake_.set();
}

}  // namespace fieldlock::client
