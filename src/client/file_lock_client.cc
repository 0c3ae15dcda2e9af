#include "client/file_lock_client.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "client/deadlock_search.h"
#include "client/errors.h"
#include "client/saved_session.h"
#include "common/protocol/cluster_map.h"

namespace fieldlock::client {
namespace {

constexpr std::chrono::milliseconds unlimited_timeout = std::chrono::days{30};
/// An attempt in flight gets this long after a cancellation, so that signals do not fail an uncontended lock.
constexpr Duration cancellation_timeout = 200ms;
/// The kernel restarts a wait after each handled signal. A repeat within this time continues the wait.
constexpr Duration max_restart_delay = 1s;
/// The same for a wait that another process has interrupted, whose repetition queues behind other work.
constexpr Duration max_inherited_restart_delay = 30s;
/// Above FileLockOptions::max_poll_duration.
constexpr Duration poll_timeout = 6s;
constexpr Duration first_deadlock_check_delay = 200ms;
constexpr Duration max_deadlock_check_interval = 16s;
constexpr Duration state_check_interval = 2ms;
constexpr Duration max_release_check_interval = 100ms;

std::unexpected<Error> make_lock_error(Status status) {
  switch (status) {
    case Status::busy:
      return make_error(status, "another owner has a conflicting lock");
    case Status::lock_lost:
      return make_error(status, "the owner has lost its locks in this file");
    case Status::no_locks:
      return make_error(status, "the owner, the session or the shard has too many locked ranges");
    case Status::retry:
    case Status::unknown:
      return make_error(status, "no result before the timeout or the end of the session");
    default:
      return make_error(status);
  }
}

/// `status` is an error of LockLease::get_expiry_time.
std::unexpected<Error> make_hold_error(Status status) {
  return status == Status::no_locks ? make_local_error(status, "the owner has no lock in this file")
                                    : make_lock_error(status);
}

}  // namespace

TimePoint FileLockClient::get_deadline(const CallOptions& options) const {
  return context_.get_time() + std::clamp(options.timeout, 0ms, unlimited_timeout);
}

LockLease& FileLockClient::get_lease(InodeId inode) {
  const ShardId shard = get_home_shard(inode);
  return leases_.try_emplace(shard, context_, calls_, shard).first->second;
}

std::optional<Error> FileLockClient::check_call(const FileLock& lock, const CallOptions& options) const {
  const auto refuse = [](Status status, std::string message) {
    return make_local_error(status, std::move(message)).error();
  };
  if (lock.mode > FileLockMode::last || lock.kind > FileLockKind::last)
    return refuse(Status::invalid_argument, "the lock has an unknown mode or kind");
  if (!has_valid_range(lock)) {
    return refuse(
        Status::invalid_argument,
        fmt::format("start {} and length {} must {}", lock.start, lock.length,
                    lock.kind == FileLockKind::flock ? "be 0 for an flock" : "stay below offset 2^63"));
  }
  if (options.credentials.supplementary_gids.size() > max_supplementary_gid_count) {
    return refuse(Status::invalid_argument,
                  fmt::format("more than {} supplementary_gids", max_supplementary_gid_count));
  }
  if (is_closed_) return refuse(Status::retry, "the session is closed");
  // The waiting calls may depend on an unlock.
  if (call_count_ >= max_session_call_count / 2 && lock.mode != FileLockMode::unlocked)
    return refuse(Status::no_locks, fmt::format("the session has {} lock calls in flight", call_count_));
  return std::nullopt;
}

template <class Value>
Task<> FileLockClient::run_call(std::optional<Error> argument_error, Task<Result<Value>> task,
                                Callback<Value> callback) {
  if (argument_error) co_return callback(std::unexpected(std::move(*argument_error)));
  ++call_count_;
  const std::uint64_t initial_rejection_count = rejection_count_;
  Result<Value> result = co_await task;
  --call_count_;
  if (!result && rejection_count_ != initial_rejection_count &&
      (result.error().status == Status::retry || result.error().status == Status::access_denied)) {
    result = make_error(Status::access_denied, last_rejection_);
  }
  callback(std::move(result));
}

void FileLockClient::set_lock(std::uint64_t call_id, const FileLock& lock, bool should_wait,
                              const CallOptions& options, Callback<void> callback) {
  LockCall call{.id = call_id,
                .lock = lock,
                .should_wait = should_wait && lock.mode != FileLockMode::unlocked,
                .credentials = options.credentials,
                .start_time = context_.get_time(),
                .deadline = options.timeout >= unlimited_timeout ? TimePoint::max() : get_deadline(options)};
  tasks_.spawn(run_call(check_call(lock, options), run_lock_call(std::move(call)), std::move(callback)));
}

Task<Result<void>> FileLockClient::run_lock_call(LockCall call) {
  lock_calls_[call.id] = &call;
  set_deadline(call, call.deadline);
  Status status = Status::ok;
  if (call.lock.kind == FileLockKind::flock && call.lock.mode == FileLockMode::exclusive &&
      get_lease(call.lock.inode).get_held_mode(call.lock) == FileLockMode::shared) {
    status = (co_await try_change(call, FileLockMode::unlocked)).status;
  }
  if (status == Status::ok) {
    Task<Status> task = call.should_wait ? wait_for_lock(call) : try_lock(call);
    status = co_await task;
  }
  call.deadline_timer.cancel();
  lock_calls_.erase(call.id);
  if (status != Status::ok) co_return make_lock_error(status);
  co_return Result<void>{};
}

Task<FileLockOutcome> FileLockClient::try_change(LockCall& call, FileLockMode mode, bool is_last_attempt) {
  const Future<FileLockOutcome> outcome{context_.get_scheduler()};
  const bool should_wait = (call.should_wait || is_last_attempt) && mode != FileLockMode::unlocked;
  call.change = std::make_shared<LockLease::Change>(LockLease::Change{
      call.lock, outcome, call.credentials, should_wait ? call.id : 0, call.start_time, is_last_attempt});
  call.change->lock.mode = mode;
  get_lease(call.lock.inode).submit_change(call.change);
  if (context_.get_time() >= call.deadline) expire_call(call);
  co_return co_await outcome;
}

Task<Status> FileLockClient::try_lock(LockCall& call) {
  FileLockOutcome outcome = co_await try_change(call, call.lock.mode);
  const TimePoint first_conflict_time = context_.get_time();
  while (co_await wait_for_release(outcome, first_conflict_time, call.deadline))
    outcome = co_await try_change(call, call.lock.mode);
  co_return outcome.status;
}

Task<bool> FileLockClient::wait_for_release(FileLockOutcome outcome, TimePoint first_conflict_time,
                                            TimePoint deadline) {
  const Duration age = context_.get_time() - first_conflict_time;
  const TimePoint retry_time =
      context_.get_time() + std::clamp(age, state_check_interval, max_release_check_interval);
  if (!outcome.is_release_expected || age >= release_notice_duration || retry_time >= deadline)
    co_return false;
  co_await sleep_until(context_.get_scheduler(), retry_time);
  co_return !is_closed_;
}

Task<Status> FileLockClient::wait_for_lock(LockCall& call) {
  LockLease& lease = get_lease(call.lock.inode);
  const FileLock& lock = call.lock;
  const WaitKey key{lock.inode, lock.kind, lock.owner, lock.mode, lock.start, lock.length};
  if (const auto previous = cancelled_waits_.extract(key)) call.start_time = previous.mapped().start_time;
  lease.begin_wait();
  // A library's callers often share one owner among independent threads, whose cycles are no deadlocks.
  if (lock.kind == FileLockKind::range && lock.is_open) {
    const FileLockWait wait{.start_time_ns = context_.get_scheduler().get_wall_time_ns(),
                            .shard = get_home_shard(lock.inode),
                            .wait_id = call.id,
                            .owner = lock.owner};
    schedule_deadlock_check(call, wait, first_deadlock_check_delay);
  }
  Status status = (co_await try_change(call, call.lock.mode)).status;
  while (status == Status::busy && call.should_wait) {
    const Future<Status> poll{context_.get_scheduler()};
    call.poll = poll;
    // An exchange cannot be cancelled, so it runs in a task of its own.
    tasks_.spawn(run_poll(get_home_shard(call.lock.inode), call.id, poll));
    const Status poll_status = co_await poll;
    // A change that was sent during an outage would understate the time waited.
    if (poll_status != Status::busy && poll_status != Status::retry && call.should_wait)
      status = (co_await try_change(call, call.lock.mode)).status;
  }
  // After a cancellation, this claims an offer or leaves the queue. A waiter that stayed there after its call
  // had returned would make other owners' calls fail with Status::deadlock.
  if (status == Status::busy && context_.get_time() < call.deadline)
    status = (co_await try_change(call, lock.mode, /*is_last_attempt=*/true)).status;
  if (status != Status::ok && call.restart_delay != 0s)
    record_cancelled_wait(key, call.start_time, call.restart_delay);
  call.deadlock_timer.cancel();
  for (LockLease* announcing_lease : call.announcing_leases) announcing_lease->withdraw_wait(call.id);
  lease.end_wait(call.id, status == Status::ok);
  co_return status == Status::busy&& call.is_deadlocked ? Status::deadlock : status;
}

void FileLockClient::record_cancelled_wait(const WaitKey& key, TimePoint start_time, Duration retention) {
  cancelled_waits_[key] = {
      start_time, {context_.get_scheduler(), retention, [this, key] { cancelled_waits_.erase(key); }}};
}

void FileLockClient::schedule_deadlock_check(LockCall& call, const FileLockWait& wait, Duration delay) {
  call.deadlock_timer = {context_.get_scheduler(), delay,
                         [this, wait, delay] { tasks_.spawn(check_deadlock(wait, delay)); }};
}

Task<> FileLockClient::check_deadlock(FileLockWait wait, Duration previous_delay) {
  const auto find_waiting_call = [&]() -> LockCall* {
    const auto position = lock_calls_.find(wait.wait_id);
    return position != lock_calls_.end() && position->second->should_wait ? position->second : nullptr;
  };
  LockCall* call = find_waiting_call();
  if (call == nullptr) co_return;
  for (auto& [shard, lease] : leases_) {
    if (lease.announce_wait(wait)) call->announcing_leases.insert(&lease);
  }
  // An owner without locks blocks nobody.
  bool is_deadlocked = false;
  if (!call->announcing_leases.empty()) is_deadlocked = co_await detect_deadlock(context_, calls_, wait);
  call = find_waiting_call();
  if (call == nullptr) co_return;
  if (!is_deadlocked)
    co_return schedule_deadlock_check(*call, wait, std::min(3 * previous_delay, max_deadlock_check_interval));
  context_.record("client.file_lock_deadlock");
  call->is_deadlocked = true;
  call->should_wait = false;
  if (call->poll) call->poll->set(Status::busy);
}

Task<> FileLockClient::run_poll(ShardId shard, std::uint64_t wait_id, Future<Status> result) {
  const FileLockCall call{shard, FileLockPoll{wait_id}};
  const FileLockResult answer =
      co_await send_file_lock_call(calls_, call, context_.get_time() + poll_timeout);
  result.set(answer.status);
}

void FileLockClient::set_deadline(LockCall& call, TimePoint deadline) {
  call.deadline = deadline;
  if (deadline != TimePoint::max())
    call.deadline_timer = {context_.get_scheduler(), deadline, [this, &call] { expire_call(call); }};
}

void FileLockClient::expire_call(LockCall& call) {
  call.should_wait = false;
  call.deadline = TimePoint::min();
  if (call.poll) call.poll->set(Status::busy);
  get_lease(call.lock.inode).abandon_change(*call.change);
}

void FileLockClient::cancel_wait(std::uint64_t call_id) {
  const auto position = lock_calls_.find(call_id);
  if (position == lock_calls_.end()) return;
  LockCall& call = *position->second;
  call.restart_delay = max_restart_delay;
  call.should_wait = false;
  if (call.poll) call.poll->set(Status::busy);
  set_deadline(call, std::min(call.deadline, context_.get_time() + cancellation_timeout));
}

void FileLockClient::cancel_all_waits() {
  for (const auto& [call_id, call] : lock_calls_) cancel_wait(call_id);
}

void FileLockClient::interrupt_waits(Duration retention) {
  for (const auto& [call_id, call] : lock_calls_) {
    if (!std::exchange(call->should_wait, false)) continue;
    call->restart_delay = retention;
    if (call->poll) call->poll->set(Status::busy);
  }
}

void FileLockClient::query_locks(const FileLock& lock, const CallOptions& options,
                                 Callback<FileLockReport> callback) {
  FileLockQuery query{{lock.inode, lock.kind}, lock.owner, std::nullopt, {options.credentials, lock.is_open}};
  if (lock.mode != FileLockMode::unlocked) query.range = get_range(lock);
  tasks_.spawn(run_call(check_call(lock, options), run_query(std::move(query), get_deadline(options)),
                        std::move(callback)));
}

Task<Result<FileLockReport>> FileLockClient::run_query(FileLockQuery query, TimePoint deadline) {
  const FileLockCall call{get_home_shard(query.file.inode), std::move(query)};
  FileLockResult result = co_await send_file_lock_call(calls_, call, deadline);
  const TimePoint first_conflict_time = context_.get_time();
  while (!result.outcomes.empty()) {
    const bool should_repeat =
        co_await wait_for_release(result.outcomes.front(), first_conflict_time, deadline);
    if (!should_repeat) break;
    result = co_await send_file_lock_call(calls_, call, deadline);
  }
  if (result.status != Status::ok) co_return make_lock_error(result.status);
  co_return std::move(result.report);
}

void FileLockClient::confirm_locks(const FileLock& lock, TimePoint min_time, const CallOptions& options,
                                   Callback<TimePoint> callback) {
  tasks_.spawn(run_call(check_call({.mode = FileLockMode::unlocked}, options),
                        run_confirmation(lock, min_time, get_deadline(options)), std::move(callback)));
}

Task<Result<TimePoint>> FileLockClient::run_confirmation(FileLock lock, TimePoint min_time,
                                                         TimePoint deadline) {
  while (true) {
    const auto expiry_time = get_lease(lock.inode).get_expiry_time(lock);
    if (!expiry_time) co_return make_hold_error(expiry_time.error());
    if (*expiry_time > std::max(min_time, context_.get_time())) co_return *expiry_time;
    if (is_closed_ || context_.get_time() >= deadline) co_return make_lock_error(Status::retry);
    co_await sleep_for(context_.get_scheduler(), state_check_interval);
  }
}

Result<LockFence> FileLockClient::get_lock_fence(const FileLock& lock) {
  const LockLease& lease = get_lease(lock.inode);
  if (const auto expiry_time = lease.get_expiry_time(lock); !expiry_time)
    return make_hold_error(expiry_time.error());
  return lease.get_fence();
}

void FileLockClient::append_session_fences(std::vector<LockFence>& fences) const {
  for (const auto& [shard, lease] : leases_) lease.append_session_fences(fences);
}

void FileLockClient::announce_release(const FileLock& lock, const CallOptions& options,
                                      Callback<void> callback) {
  if (const auto lease = leases_.find(get_home_shard(lock.inode)); lease != leases_.end() && !lock.is_open)
    lease->second.record_close(lock);
  tasks_.spawn(run_call(check_call({.mode = FileLockMode::unlocked, .kind = lock.kind}, options),
                        run_notice({{lock.inode, lock.kind}, lock.owner}, get_deadline(options)),
                        std::move(callback)));
}

Task<Result<void>> FileLockClient::run_notice(FileLockReleaseNotice notice, TimePoint deadline) {
  const FileLock lock{.inode = notice.file.inode, .kind = notice.file.kind, .owner = notice.owner};
  if (const auto expiry_time = get_lease(lock.inode).get_expiry_time(lock); !expiry_time)
    co_return expiry_time.error() == Status::no_locks ? Result<void>{} : make_lock_error(expiry_time.error());
  const FileLockCall call{get_home_shard(lock.inode), notice};
  const FileLockResult result = co_await send_file_lock_call(calls_, call, deadline);
  if (result.status != Status::ok) co_return make_lock_error(result.status);
  co_return Result<void>{};
}

void FileLockClient::handle_rejection(std::string_view reason) {
  ++rejection_count_;
  last_rejection_ = reason;
  for (const auto& [call_id, call] : lock_calls_) {
    if (call->poll) call->poll->set(Status::access_denied);
  }
  for (auto& [shard, lease] : leases_) lease.fail_lease(Status::access_denied);
}

Task<> FileLockClient::close(Duration timeout) {
  is_closed_ = true;
  for (const auto& [call_id, call] : lock_calls_) expire_call(*call);
  for (auto& [shard, lease] : leases_) lease.release_all_locks();
  const TimePoint deadline = context_.get_time() + timeout;
  const auto is_releasing = [](const auto& entry) { return entry.second.has_unanswered_requests(); };
  while (call_count_ != 0 || (context_.get_time() < deadline && std::ranges::any_of(leases_, is_releasing)))
    co_await sleep_for(context_.get_scheduler(), state_check_interval);
  stop_sending();
}

bool FileLockClient::is_settled() const {
  return call_count_ == 0 && std::ranges::none_of(leases_, [](const auto& entry) {
           return entry.second.has_unanswered_requests();
         });
}

SavedFileLocks FileLockClient::save_state() const {
  SavedFileLocks saved;
  for (const auto& [shard, lease] : leases_) saved.leases.push_back(lease.save_state());
  for (const auto& [key, wait] : cancelled_waits_) {
    const auto& [inode, kind, owner, mode, start, length] = key;
    saved.waits.push_back({{inode, kind}, owner, mode, start, length, wait.start_time});
  }
  return saved;
}

void FileLockClient::restore_state(const SavedFileLocks& saved) {
  for (const SavedLockLease& lease : saved.leases)
    leases_.try_emplace(lease.shard, context_, calls_, lease.shard).first->second.restore_state(lease);
  for (const SavedLockWait& wait : saved.waits) {
    record_cancelled_wait({wait.file.inode, wait.file.kind, wait.owner, wait.mode, wait.start, wait.length},
                          wait.start_time, max_inherited_restart_delay);
  }
}

void FileLockClient::stop_sending() {
  for (auto& [shard, lease] : leases_) lease.stop_sending();
}

}  // namespace fieldlock::client
