#include "mount/fuse/reader_colocator.h"

#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "mount/caller/caller_state.h"

namespace fieldlock::mount {
namespace {

/// A colocation starts after this many requests of one caller. The count doubles after each colocation that
/// serves fewer than `min_useful_request_count`, as beside other callers or on a busy core.
constexpr std::size_t initial_run_length = 16;
constexpr std::size_t max_run_length = 4096;
constexpr std::size_t min_useful_request_count = 64;
constexpr Duration max_mean_request_interval = 1ms;
/// A stalled reader delays another caller by twice this and `stall_confirmation_delay` at most.
constexpr Duration supervision_interval = 1ms;
/// A reader that a commit's reply has just woken also appears stalled, but serves a request within this time.
constexpr Duration stall_confirmation_delay = 200us;
/// The reader may wait this long for the cluster or for the caller's next request.
constexpr Duration max_idle_duration = 10ms;

cpu_set_t read_affinity() noexcept {
  cpu_set_t cores{};
  ::sched_getaffinity(0, sizeof cores, &cores);
  return cores;
}

/// The operator's choice. A colocated reader may use the cores that the mount otherwise leaves to servers.
const cpu_set_t initial_cores = read_affinity();

pid_t get_thread_id() {
  thread_local const pid_t thread_id = ::gettid();
  return thread_id;
}

bool set_policy(pid_t thread_id, int policy) {
  const sched_param parameters{};
  return ::sched_setscheduler(thread_id, policy, &parameters) == 0;
}

/// Leaving SCHED_IDLE needs CAP_SYS_NICE or a raised RLIMIT_NICE.
bool can_leave_idle_policy() {
  bool is_permitted = false;
  std::jthread{[&] { is_permitted = set_policy(0, SCHED_IDLE) && set_policy(0, SCHED_OTHER); }}.join();
  return is_permitted;
}

/// Keeps the threads that a colocated reader starts from inheriting its policy and its core.
bool set_scheduling_of_new_threads(const cpu_set_t& cores) {
  pthread_attr_t attributes;
  if (::pthread_getattr_default_np(&attributes) != 0) return false;
  const bool is_set = ::pthread_attr_setinheritsched(&attributes, PTHREAD_EXPLICIT_SCHED) == 0 &&
                      ::pthread_attr_setschedpolicy(&attributes, SCHED_OTHER) == 0 &&
                      ::pthread_attr_setaffinity_np(&attributes, sizeof cores, &cores) == 0 &&
                      ::pthread_setattr_default_np(&attributes) == 0;
  ::pthread_attr_destroy(&attributes);
  return is_set;
}

bool pin_thread(pid_t thread_id, std::size_t core_index) {
  if (!CPU_ISSET(core_index, &initial_cores)) return false;
  cpu_set_t cores{};
  CPU_SET(core_index, &cores);
  return set_policy(thread_id, SCHED_IDLE) && ::sched_setaffinity(thread_id, sizeof cores, &cores) == 0;
}

}  // namespace

ReaderColocator::ReaderColocator(std::function<bool()> has_input, std::function<void()> handle_end)
    : has_input_(std::move(has_input)),
      handle_end_(std::move(handle_end)),
      cores_(read_affinity()),
      min_run_length_(initial_run_length) {
  if (::sched_getscheduler(0) == SCHED_OTHER && CPU_COUNT(&cores_) > 1 && can_leave_idle_policy() &&
      set_scheduling_of_new_threads(cores_)) {
    reader_thread_id_ = 0;
    supervisor_ = std::jthread{[this](const std::stop_token& stop_token) { run_supervisor(stop_token); }};
  }
}

void ReaderColocator::stop_supervisor() {
  if (!supervisor_.request_stop()) return;
  pid_t none = 0;
  reader_thread_id_.compare_exchange_strong(none, -1);
  reader_thread_id_.notify_one();
  supervisor_.join();
  reader_thread_id_ = -1;
}

void ReaderColocator::record_request(pid_t caller_thread_id) {
  // The kernel's own requests, such as forget and release, have no caller.
  if (caller_thread_id == 0) return;
  const bool is_same_caller = caller_thread_id_.exchange(caller_thread_id) == caller_thread_id;
  if (reader_thread_id_ != 0) {
    ++request_count_;
    if (is_same_caller) return;
    if (is_this_thread_colocated()) restore_scheduling(0);
    has_other_caller_ = true;
    return;
  }
  if (!is_same_caller) run_length_ = 0;
  const std::size_t run_length = ++run_length_;
  if (run_length == 1) run_start_time_ = BootClock::now();
  if (run_length < min_run_length_) return;
  run_length_ = 0;
  if (BootClock::now() - run_start_time_.load() > max_mean_request_interval * static_cast<int>(run_length))
    return;
  if (pid_t none = 0; reader_thread_id_.compare_exchange_strong(none, get_thread_id()))
    reader_thread_id_.notify_one();
}

bool ReaderColocator::is_this_thread_colocated() const {
  return reader_thread_id_ == get_thread_id() && !has_other_caller_;
}

void ReaderColocator::run_supervisor(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "fieldlock-coloc");
  while (!stop_token.stop_requested()) {
    reader_thread_id_.wait(0);
    const pid_t reader_thread_id = reader_thread_id_;
    if (reader_thread_id < 0) return;
    supervise_reader(reader_thread_id, stop_token);
    restore_scheduling(reader_thread_id);
    min_run_length_ = request_count_.exchange(0) >= min_useful_request_count
                          ? initial_run_length
                          : std::min(2 * min_run_length_, max_run_length);
    reader_thread_id_ = 0;
    has_other_caller_ = false;
    handle_end_();
  }
}

void ReaderColocator::supervise_reader(pid_t reader_thread_id, const std::stop_token& stop_token) {
  const pid_t caller_thread_id = caller_thread_id_;
  std::optional<std::size_t> core_index;
  std::optional<std::size_t> previous_count;
  TimePoint progress_time;
  bool appears_stalled = false;
  while (!has_other_caller_ && !stop_token.stop_requested()) {
    const std::optional<ThreadState> caller = read_thread_state(caller_thread_id);
    if (!caller) return;
    const auto is_starved = [&] {
      return !caller->is_runnable && read_thread_state(reader_thread_id).value_or(ThreadState{}).is_runnable;
    };
    const bool has_appeared_stalled = std::exchange(appears_stalled, false);
    if (const std::size_t count = request_count_; std::exchange(previous_count, count) != count) {
      progress_time = BootClock::now();
    } else if (has_input_() || BootClock::now() - progress_time >= max_idle_duration || is_starved()) {
      if (has_appeared_stalled) return;
      appears_stalled = true;
    }
    if (std::exchange(core_index, caller->core_index) != caller->core_index &&
        !pin_thread(reader_thread_id, caller->core_index)) {
      return;
    }
    std::this_thread::sleep_for(appears_stalled ? stall_confirmation_delay : supervision_interval);
  }
}

void ReaderColocator::restore_scheduling(pid_t thread_id) const {
  set_policy(thread_id, SCHED_OTHER);
  ::sched_setaffinity(thread_id, sizeof cores_, &cores_);
}

}  // namespace fieldlock::mount
