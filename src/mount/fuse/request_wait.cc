#include "mount/fuse/request_wait.h"

#include <algorithm>
#include <atomic>
#include <future>
#include <memory>
#include <system_error>
#include <thread>
#include <utility>
#include <variant>

#include "mount/caller/caller_state.h"
#include "mount/fuse/errors.h"
#include "mount/fuse/request_loop.h"

namespace fieldlock::mount {
namespace {

thread_local RequestDeadline* current_deadline = nullptr;
thread_local const std::function<TimePoint()>* current_confirm_lease = nullptr;

std::atomic<TimePoint> max_deadline =
    TimePoint::max();  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

/// Needs both scopes. If the lease cannot be confirmed, the status is `retry` or `unknown` as at a timeout.
Result<AnyReply> execute_within_lease(Client& client, const AnyRequest& request, CallOptions options) {
  RequestLoop::prepare_to_block();
  Result<AnyReply> result = std::unexpected(Error{.status = Status::retry});
  while (true) {
    TimePoint lease_end_time;
    try {
      lease_end_time = (*current_confirm_lease)();
    } catch (const std::system_error&) {
      return result;
    }
    const std::shared_ptr<PendingMutation> pending = result.error().pending;
    options.timeout =
        std::clamp(std::chrono::floor<std::chrono::milliseconds>(lease_end_time - BootClock::now()), 0ms,
                   current_deadline->get_remaining_time());
    result = pending ? client.resend(pending, options.timeout) : client.execute(request, options);
    const bool can_repeat = !result && (result.error().pending || result.error().status == Status::retry);
    if (!can_repeat || is_request_ending()) return result;
    // The client can refuse a call at once.
    std::this_thread::sleep_for(1ms);
  }
}

}  // namespace

std::chrono::milliseconds RequestDeadline::get_remaining_time() const {
  return std::max(std::chrono::ceil<std::chrono::milliseconds>(time - BootClock::now()), 1ms);
}

DeadlineScope::DeadlineScope(const RequestDeadline& deadline)
    : deadline_(deadline), previous_deadline_(std::exchange(current_deadline, &deadline_)) {}

DeadlineScope::~DeadlineScope() { current_deadline = previous_deadline_; }

LeaseScope::LeaseScope(std::function<TimePoint()> confirm_lease)
    : confirm_lease_(std::move(confirm_lease)),
      previous_confirm_lease_(std::exchange(current_confirm_lease, &confirm_lease_)) {}

LeaseScope::~LeaseScope() { current_confirm_lease = previous_confirm_lease_; }

void extend_deadline(Duration duration) {
  if (current_deadline != nullptr) current_deadline->time += duration;
}

void limit_all_deadlines(TimePoint time) { max_deadline = time; }

bool is_caller_cancelled(pid_t thread_id) {
  return BootClock::now() >= max_deadline.load() || has_fatal_signal(thread_id);
}

bool has_request_deadline() { return current_deadline != nullptr; }

bool is_request_ending() {
  return current_deadline != nullptr && (BootClock::now() >= current_deadline->time ||
                                         is_caller_cancelled(current_deadline->caller_thread_id));
}

bool poll_until_deadline(const std::function<bool(Duration)>& try_wait) {
  RequestLoop::prepare_to_block();
  while (!try_wait(signal_poll_interval)) {
    if (is_request_ending()) return false;
  }
  return true;
}

std::unique_lock<std::timed_mutex> lock_until_deadline(std::timed_mutex& mutex) {
  std::unique_lock lock{mutex, std::try_to_lock};
  // ThreadSanitizer intercepts a timed lock only on the system clock.
  const auto try_lock = [&](Duration duration) {
    return lock.try_lock_until(std::chrono::system_clock::now() + duration);
  };
  if (!lock && !poll_until_deadline(try_lock)) throw_errno(EAGAIN);
  return lock;
}

void wait_until_deadline(std::condition_variable& condition, std::unique_lock<std::mutex>& lock,
                         const std::function<bool()>& predicate) {
  const auto try_wait = [&](Duration duration) { return condition.wait_for(lock, duration, predicate); };
  if (!predicate() && !poll_until_deadline(try_wait)) throw_errno(EAGAIN);
}

Result<AnyReply> execute_until_deadline(Client& client, AnyRequest request, CallOptions options) {
  if (current_deadline == nullptr) return client.execute(std::move(request), options);
  if (current_confirm_lease != nullptr &&
      (std::holds_alternative<Unlink>(request) || std::holds_alternative<SetSize>(request)))
    return execute_within_lease(client, request, std::move(options));
  options.timeout = current_deadline->get_remaining_time();
  std::promise<Result<AnyReply>> promise;
  std::future<Result<AnyReply>> future = promise.get_future();
  client.execute_async(std::move(request), options,
                       [promise = std::move(promise)](Result<AnyReply> result) mutable {
                         promise.set_value(std::move(result));
                       });
  if (future.wait_for(0s) != std::future_status::ready) RequestLoop::prepare_to_block();
  // The client enforces the deadline, because only it can tell `retry` from `unknown`.
  while (future.wait_for(signal_poll_interval) != std::future_status::ready) {
    if (is_caller_cancelled(current_deadline->caller_thread_id))
      return std::unexpected(Error{.status = Status::unknown});
  }
  return future.get();
}

}  // namespace fieldlock::mount
