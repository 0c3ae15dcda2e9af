#include "mount/fuse/request_wait.h"

#include <algorithm>
#include <atomic>
#include <future>
#include <memory>
#include <utility>

#include "mount/caller/caller_state.h"
#include "mount/fuse/errors.h"
#include "mount/fuse/request_loop.h"

namespace fieldlock::mount {
namespace {

thread_local RequestDeadline* current_deadline = nullptr;

std::atomic<TimePoint> max_deadline =
    TimePoint::max();  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

}  // namespace

std::chrono::milliseconds RequestDeadline::get_remaining_time() const {
  return std::max(std::chrono::ceil<std::chrono::milliseconds>(time - BootClock::now()), 1ms);
}

DeadlineScope::DeadlineScope(const RequestDeadline& deadline)
    : deadline_(deadline), previous_deadline_(std::exchange(current_deadline, &deadline_)) {}

DeadlineScope::~DeadlineScope() { current_deadline = previous_deadline_; }

void limit_all_deadlines(TimePoint time) { max_deadline = time; }

bool is_caller_cancelled(pid_t thread_id) {
  return BootClock::now() >= max_deadline.load() || has_fatal_signal(thread_id);
}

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

void wait_until_deadline(std::condition_variable& condition, std::unique_lock<std::mutex>& lock,
                         const std::function<bool()>& predicate) {
  const auto try_wait = [&](Duration duration) { return condition.wait_for(lock, duration, predicate); };
  if (!predicate() && !poll_until_deadline(try_wait)) throw_errno(EAGAIN);
}

Result<AnyReply> execute_until_deadline(Client& client, AnyRequest request, CallOptions options) {
  if (current_deadline == nullptr) return client.execute(std::move(request), options);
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
