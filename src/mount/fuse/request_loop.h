#pragma once

#include <fuse3/fuse_lowlevel.h>
#include <linux/fuse.h>

#include <atomic>
#include <condition_variable>
#include <cstddef>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <span>
#include <thread>
#include <vector>

#include "common/base/clock.h"
#include "common/net/descriptor.h"
#include "common/net/or_error.h"
#include "fieldlock/client.h"
#include "mount/fuse/device.h"
#include "mount/fuse/load_monitor.h"
#include "mount/fuse/reader_colocator.h"
#include "mount/fuse/request_gate.h"
#include "mount/fuse/spin_predictor.h"

namespace fieldlock::mount {

/// A call to the cluster for which a request waits without a thread.
struct SuspendedCall {
  /// Runs `callback` with the first result, and ignores a second.
  void complete_call(Result<AnyReply> result) {
    if (!is_completed.exchange(true)) std::exchange(callback, nullptr)(std::move(result));
  }

  pid_t caller_thread_id = 0;
  Callback<AnyReply> callback;
  std::atomic<bool> is_completed = false;
};

struct SessionHooks {
  /// Precedes each handler, on its thread. A result other than 0 is the errno with which the request fails.
  std::function<int(const fuse_in_header&, std::span<const char> arguments)> check_request;
  /// Must read through the loop's gate. The handler of a request runs on the thread that has read it.
  DeviceReader read_device;
  /// Follows the preparation of the loop, and precedes its first request.
  std::function<void()> start_serving;
  /// Precedes the wait for the remaining requests. New ones already fail.
  std::function<void()> start_stop;
  /// Follows the last request, and must end the suspended ones that have no timeout.
  std::function<void()> cancel_waits;
};

/// The threads that serve a FUSE session. Thread-safe.
///
/// The kernel wakes a sleeping reader of /dev/fuse under the lock of its one input queue, which limits the
/// request rate. So readers never sleep there under load: their count grows with the backlog, and a surplus
/// reader returns to a pool. A reader that is about to block gives up its role (the leader/followers
/// pattern). journal/mount.md has the measurements.
class RequestLoop {
 public:
  using Completion = std::move_only_function<void()>;

  RequestLoop();

  /// Makes SIGINT, SIGTERM and SIGHUP end serve_session. With libfuse's handlers, a reader could drop a
  /// request.
  static void handle_stop_signals();

  /// Returns once `session` has exited or such a signal has arrived, and every request has its reply.
  [[nodiscard]] OrError<> serve_session(fuse_session* session, SessionHooks hooks);

  [[nodiscard]] fuse_session* get_session() const { return session_; }
  /// Needs a running serve_session.
  [[nodiscard]] bool should_stop() const;

  [[nodiscard]] RequestGate& get_gate() { return gate_; }
  /// Must follow each opening of the gate, and each release of requests.
  void wake_reader();
  /// Counts the requests that have passed the gate and lack a reply. A reader that polls counts too.
  [[nodiscard]] std::size_t get_request_count() const;
  /// Returns the bytes of the request whose handler this thread runs.
  [[nodiscard]] static std::string copy_current_request();

  /// Must precede any wait for the cluster, the data directory or a file's mutex. It has no effect on a
  /// thread that is not a reader.
  static void prepare_to_block();

  /// While it exists, this thread does not count towards the limit of threads. That is for a wait for further
  /// requests of the kernel, which need a thread too.
  class NestedWait {
   public:
    NestedWait() { ++nested_wait_count_; }
    NestedWait(const NestedWait&) = delete;
    NestedWait& operator=(const NestedWait&) = delete;
    ~NestedWait() { --nested_wait_count_; }
  };

  /// Keeps serve_session from returning until a matching complete_request.
  void suspend_request();
  /// Runs `completion` on a reader: at once if this thread is one. Never blocks otherwise.
  void complete_request(Completion completion);
  /// Completes `call` with Status::unknown if a signal kills its caller.
  void watch_call(std::shared_ptr<SuspendedCall> call);

 private:
  void complete_calls_of_killed_callers();
  /// Answers each request with ENOTCONN. A notification of a stopping thread may wait for one.
  void refuse_requests(const std::stop_token& stop_token);
  void run_thread();
  /// Returns when this thread is no longer a reader.
  void run_reader(RequestBuffer& buffer);
  void run_completion(Completion& completion);
  [[nodiscard]] bool try_run_completion();
  [[nodiscard]] bool try_serve_request(RequestBuffer& buffer);
  /// Makes this thread a reader again after it has blocked, unless there are enough.
  [[nodiscard]] bool try_resume_reading();
  /// Returns false if this thread is the last reader.
  [[nodiscard]] bool try_remove_reader();
  void add_reader();
  void ensure_reader();
  [[nodiscard]] bool has_input() const;
  /// Returns the device, or -1 while the gate is closed.
  [[nodiscard]] int get_polled_device() const;
  void wait_for_input();
  void stop_threads();
  /// Wakes a pool thread or starts a new one. `lock` holds `mutex_`.
  void activate_thread(std::unique_lock<std::mutex> lock);

  // NOLINTNEXTLINE(readability-identifier-naming,cppcoreguidelines-avoid-non-const-global-variables)
  static inline std::atomic<std::size_t> nested_wait_count_ = 0;
  const std::size_t max_reader_count_;
  /// How long a reader polls the empty queues before it sleeps.
  const Duration spin_duration_;
  /// A caller sends its next request microseconds after a reply, but the cluster may take milliseconds.
  SpinPredictor spins_after_reply_;
  SpinPredictor spins_after_call_;
  LoadMonitor load_;
  fuse_session* session_ = nullptr;
  SessionHooks hooks_;
  Descriptor wake_event_;
  RequestGate gate_;
  std::atomic<std::size_t> suspended_request_count_ = 0;
  std::atomic<std::size_t> serving_thread_count_ = 0;
  std::atomic<int> read_error_number_ = 0;

  /// The calls that have waited for a whole poll interval. Only serve_session's thread uses them.
  std::vector<std::shared_ptr<SuspendedCall>> polled_calls_;

  std::mutex mutex_;
  // These two change only under `mutex_`.
  std::atomic<bool> has_completions_ = false;
  std::atomic<std::size_t> reader_count_ =
      0;  ///< Includes the threads that were activated to become readers.

  std::deque<Completion> completions_;  ///< At most one for each request of the kernel.
  std::vector<std::shared_ptr<SuspendedCall>> new_calls_;
  std::condition_variable activation_condition_;
  std::size_t activation_count_ = 0;  ///< Activations that no thread has taken yet.
  std::size_t idle_thread_count_ = 0;
  bool needs_wake_ = false;
  bool is_stopped_ = false;
  ReaderColocator colocator_{[this] { return has_input(); }, [this] { ensure_reader(); }};
  std::vector<std::jthread> threads_;
};

}  // namespace fieldlock::mount
