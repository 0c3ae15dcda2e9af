#pragma once

#include <cerrno>
#include <functional>
#include <string>
#include <utility>

#include "client/content_calls.h"
#include "common/base/counters.h"
#include "common/base/future.h"
#include "contents/file/byte_cache.h"
#include "contents/file/file_types.h"
#include "contents/file/unit_pool.h"
#include "contents/store/object_store.h"

namespace fieldlock::contents {

/// What the file logic needs of its host.
struct FileEnvironment {
  Scheduler& scheduler;
  ObjectStore& store;
  ContentCalls& calls;
  /// Runs an action on the scheduler. The callbacks of `calls` call it, on their own thread.
  std::function<void(Action)> post_action;
  NamespaceEpoch epoch{};
  bool needs_signatures = true;
  Counters* counters = nullptr;  ///< If set, receives the "file.*" events.
};

[[nodiscard]] inline std::unexpected<FileError> make_file_error(int error_number, std::string message) {
  return std::unexpected(FileError{error_number, std::move(message)});
}
/// For a refusal by the servers that loses nothing.
[[nodiscard]] std::unexpected<FileError> convert_error(const Error& error);

/// Counts its own existence in `count`, so that a cancelled task leaves the count right.
class CountGuard {
 public:
  explicit CountGuard(std::size_t& count, WaitQueue* waiters = nullptr) : count_(count), waiters_(waiters) {
    ++count_;
  }
  CountGuard(const CountGuard&) = delete;
  CountGuard& operator=(const CountGuard&) = delete;
  ~CountGuard() {
    --count_;
    if (waiters_ != nullptr) waiters_->notify_all();
  }

 private:
  std::size_t& count_;
  WaitQueue* waiters_;
};

/// What the files of one client share: its environment and its budgets.
class FileContext : public FileEnvironment {
 public:
  FileContext(FileEnvironment environment, const FileOptions& file_options)
      : FileEnvironment(std::move(environment)),
        options(file_options),
        cache_budget(options.max_cached_bytes) {}

  // These two repeat a call until the servers decide it.

  Task<Result<std::uint64_t>> change_contents(InodeId inode, ContentStep step, CallOptions call_options);

  template <class Request>
  Task<Result<typename Request::Reply>> call(Request request, Credentials credentials) {
    return repeat_call<typename Request::Reply>([this, request = std::move(request),
                                                 credentials = std::move(credentials)](auto callback) {
      calls.call_async(request, {.credentials = credentials, .timeout = call_timeout}, std::move(callback));
    });
  }

  /// Sleeps before the next attempt of a request that has failed `failure_count` times.
  Task<> back_off(unsigned failure_count);
  /// Notes why calls wait, for the log and for the message of a timeout.
  void report_failure(std::string message);
  /// Returns the latest of these messages, if it is recent.
  [[nodiscard]] std::string get_recent_failure() const;

  void record(std::string_view event) const {
    if (counters != nullptr) counters->record(event);
  }

  // NOLINTBEGIN(misc-non-private-member-variables-in-classes)
  FileOptions options;
  CacheBudget cache_budget;
  UnitPool unit_pool{scheduler, options.max_file_buffered_bytes};
  std::size_t buffered_bytes = 0;
  /// Writers wait from this many on. It is lower than the option before a handover.
  std::size_t writer_limit_bytes = options.max_buffered_bytes;
  WaitQueue buffer_waiters;  ///< Notified when `buffered_bytes` falls.
  std::size_t upload_count = 0;
  WaitQueue upload_waiters;
  std::size_t fetching_file_count = 0;
  // NOLINTEND(misc-non-private-member-variables-in-classes)

 private:
  /// The session resends and fails over within it.
  static constexpr std::chrono::milliseconds call_timeout = 60s;

  template <class Value, class Start>
  Task<Result<Value>> repeat_call(Start start) {
    for (unsigned failure_count = 1;; ++failure_count) {
      const Future<Result<Value>> future{scheduler};
      // A Future is not thread-safe, so the callback's thread only moves it.
      start([post = post_action, future = future](Result<Value> result) mutable {
        post([future = std::move(future), result = std::move(result)]() mutable {
          future.set(std::move(result));
        });
      });
      Result<Value> result = co_await future;
      if (result || (result.error().status != Status::retry && result.error().status != Status::unknown))
        co_return std::move(result);
      record("file.call_repeated");
      report_failure("the servers do not answer: " + result.error().message);
      co_await back_off(failure_count);
    }
  }

  std::string last_failure_;
  TimePoint last_failure_time_;
  std::optional<TimePoint> last_warning_time_;
};

}  // namespace fieldlock::contents
