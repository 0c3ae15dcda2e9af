#pragma once

// All waits of one request of the kernel share one deadline, and end early if a signal kills the caller.

#include <sys/types.h>

#include <chrono>
#include <condition_variable>
#include <functional>
#include <mutex>

#include "common/base/clock.h"
#include "fieldlock/client.h"

namespace fieldlock::mount {

/// The kernel reports only the first signal of a request, and not whether it is fatal. So waits poll.
inline constexpr Duration signal_poll_interval = 100ms;

/// For the requests that wait out an outage.
inline constexpr std::chrono::milliseconds unlimited_timeout = std::chrono::years{10};

struct RequestDeadline {
  TimePoint time;
  pid_t caller_thread_id = 0;  ///< 0 for a request without a caller.

  /// At least 1 ms, so that a call can still be answered from the cache.
  [[nodiscard]] std::chrono::milliseconds get_remaining_time() const;
};

/// Makes `deadline` govern the waits of this thread. Outside any scope, they have no deadline.
class DeadlineScope {
 public:
  explicit DeadlineScope(const RequestDeadline& deadline);
  DeadlineScope(const DeadlineScope&) = delete;
  DeadlineScope& operator=(const DeadlineScope&) = delete;
  ~DeadlineScope();

 private:
  RequestDeadline deadline_;
  RequestDeadline* previous_deadline_;
};

/// For the mount's end: no wait within a DeadlineScope lasts beyond `time`.
void limit_all_deadlines(TimePoint time);
/// Returns whether that time has passed, or a signal will kill the thread.
[[nodiscard]] bool is_caller_cancelled(pid_t thread_id);
/// Returns whether the deadline has passed or the caller was killed.
[[nodiscard]] bool is_request_ending();

/// Repeats `try_wait(max_duration)` until it returns true. Returns false if the request must end first.
[[nodiscard]] bool poll_until_deadline(const std::function<bool(Duration)>& try_wait);

/// Throws EAGAIN if the request must end first.
void wait_until_deadline(std::condition_variable& condition, std::unique_lock<std::mutex>& lock,
                         const std::function<bool()>& predicate);

[[nodiscard]] Result<AnyReply> execute_until_deadline(Client& client, AnyRequest request,
                                                      CallOptions options);

/// Like Client::call. If the caller is killed, the status is `unknown`: the call stays in flight, and applies
/// wholly or not at all.
template <class Call>
[[nodiscard]] Result<typename Call::Reply> call_until_deadline(Client& client, Call call,
                                                               const CallOptions& options) {
  Result<AnyReply> result = execute_until_deadline(client, std::move(call), options);
  if (!result) return std::unexpected(std::move(result.error()));
  return std::get<typename Call::Reply>(std::move(*result));
}

}  // namespace fieldlock::mount
