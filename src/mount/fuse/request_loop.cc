#include "mount/fuse/request_loop.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <pthread.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <fstream>
#include <future>
#include <iterator>
#include <utility>

#include "common/base/thread_placement.h"
#include "mount/caller/caller_state.h"
#include "mount/caller/proc_directory.h"
#include "mount/fuse/request_wait.h"

namespace fieldlock::mount {
namespace {

/// Each blocked request takes one thread, and a write can wait for a whole lease.
constexpr std::size_t max_thread_count = 1024;
constexpr Duration completion_poll_interval = 1ms;

/// Not null while this thread is a reader.
thread_local RequestLoop* reading_loop = nullptr;
/// The latest request or completion of this reader has not replied.
thread_local bool is_request_waiting = false;
thread_local const RequestBuffer* thread_buffer = nullptr;

std::atomic<bool> has_stop_signal = false;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

/// The fourth field of /proc/loadavg is RUNNABLE/TOTAL, which includes this thread.
std::size_t count_runnable_threads() {
  std::ifstream file{get_proc_directory() + "/loadavg"};
  std::string average;
  std::size_t runnable_count = 1;
  file >> average >> average >> average >> runnable_count;
  return std::max(runnable_count, 1UZ) - 1;
}

}  // namespace

void RequestLoop::handle_stop_signals() {
  std::signal(SIGPIPE, SIG_IGN);
  // A shell starts a background job with SIGINT ignored. nohup must keep its effect.
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    const auto previous_handler =
        std::signal(signal_number, [](int /*signal_number*/) { has_stop_signal = true; });
    if (previous_handler == SIG_IGN && signal_number != SIGINT) std::signal(signal_number, SIG_IGN);
  }
}

// Polling saves a wake-up per request, but on a small machine it would take the core of the caller.
RequestLoop::RequestLoop()
    : max_reader_count_(std::clamp<std::size_t>(get_usable_core_count() / 2, 2, 16)),
      spin_duration_(get_usable_core_count() >= 8 ? 200us : 0us),
      load_(get_usable_core_count()) {}

OrError<> RequestLoop::serve_session(fuse_session* session, SessionHooks hooks) {
  hooks_ = std::move(hooks);
  session_ = session;
  wake_event_ = Descriptor{::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  if (!wake_event_.is_open() || ::fcntl(fuse_session_fd(session), F_SETFL, O_NONBLOCK) != 0)
    return make_failure("cannot prepare to poll /dev/fuse: {}", describe_errno());
  hooks_.start_serving();
  // The signal handler only sets a flag. The loop also repeats a failed start of a thread.
  while (!should_stop()) {
    ensure_reader();
    ::usleep(signal_poll_interval / 1us);
    complete_calls_of_killed_callers();
    load_.end_period(count_runnable_threads);
  }
  const std::jthread refuser{std::bind_front(&RequestLoop::refuse_requests, this)};
  hooks_.start_stop();
  // A thread may wait for a request of the mount's own, whose completion no reader runs any more.
  const std::future<void> stop = std::async(std::launch::async, &RequestLoop::stop_threads, this);
  while (stop.wait_for(completion_poll_interval) != std::future_status::ready) {
    while (try_run_completion()) {
    }
  }
  hooks_.cancel_waits();
  while (suspended_request_count_ != 0) {
    if (!try_run_completion()) std::this_thread::sleep_for(completion_poll_interval);
  }
  if (read_error_number_ == 0) return {};
  return make_failure("cannot read /dev/fuse: {}", describe_errno(read_error_number_));
}

bool RequestLoop::should_stop() const { return has_stop_signal || fuse_session_exited(session_) != 0; }

void RequestLoop::refuse_requests(const std::stop_token& stop_token) {
  RequestBuffer buffer;
  const DeviceReader read_device = std::bind_front(&RequestGate::read_request, &gate_);
  while (!stop_token.stop_requested()) {
    pollfd device{.fd = get_polled_device(), .events = POLLIN};
    if (!gate_.has_released_requests() && ::poll(&device, 1, completion_poll_interval / 1ms) <= 0) continue;
    if (const int error_number = buffer.read_request(fuse_session_fd(session_), read_device);
        error_number != 0) {
      if (error_number == EAGAIN) continue;
      return;
    }
    refuse_request(fuse_session_fd(session_), buffer.get_header(), ENOTCONN);
  }
}

void RequestLoop::wake_reader() {
  ::eventfd_write(wake_event_.get(), 1);
  ensure_reader();
}

// A handler suspends its request before it returns, so this order misses none.
std::size_t RequestLoop::get_request_count() const {
  const std::size_t serving_thread_count = serving_thread_count_;
  return serving_thread_count + suspended_request_count_;
}

std::string RequestLoop::copy_current_request() { return std::string{thread_buffer->get_bytes()}; }

void RequestLoop::prepare_to_block() {
  RequestLoop* loop = std::exchange(reading_loop, nullptr);
  if (loop == nullptr) return;
  std::unique_lock lock{loop->mutex_};
  // During a colocation, the supervisor notices if another request needs a reader.
  if (--loop->reader_count_ == 0 && !loop->colocator_.is_active()) loop->activate_thread(std::move(lock));
}

void RequestLoop::suspend_request() {
  ++suspended_request_count_;
  is_request_waiting = true;
}

void RequestLoop::complete_request(Completion completion) {
  if (reading_loop == this) return run_completion(completion);
  std::unique_lock lock{mutex_};
  completions_.push_back(std::move(completion));
  has_completions_ = true;
  const bool needs_wake = std::exchange(needs_wake_, false);
  lock.unlock();
  if (needs_wake) ::eventfd_write(wake_event_.get(), 1);
}

void RequestLoop::watch_call(std::shared_ptr<SuspendedCall> call) {
  if (call->is_completed) return;
  const std::scoped_lock lock{mutex_};
  new_calls_.push_back(std::move(call));
}

void RequestLoop::complete_calls_of_killed_callers() {
  std::erase_if(polled_calls_, [](const auto& call) { return call->is_completed.load(); });
  for (const auto& call : polled_calls_) {
    if (has_fatal_signal(call->caller_thread_id))
      call->complete_call(std::unexpected(Error{.status = Status::unknown}));
  }
  const std::scoped_lock lock{mutex_};
  std::ranges::move(new_calls_, std::back_inserter(polled_calls_));
  new_calls_.clear();
}

void RequestLoop::run_thread() {
  pthread_setname_np(pthread_self(), "fieldlock-fuse");
  RequestBuffer buffer;
  thread_buffer = &buffer;
  const absl::Cleanup forget_buffer{[] { thread_buffer = nullptr; }};
  std::unique_lock lock{mutex_};
  while (true) {
    activation_condition_.wait(lock, [&] { return activation_count_ != 0 || is_stopped_; });
    if (is_stopped_) break;
    --activation_count_;
    lock.unlock();
    run_reader(buffer);
    lock.lock();
    ++idle_thread_count_;
  }
}

void RequestLoop::run_reader(RequestBuffer& buffer) {
  reading_loop = this;
  std::size_t consecutive_request_count = 0;
  std::uint32_t previous_caller_id = 0;
  TimePoint last_request_time = BootClock::now();
  // A new reader usually replaces one that has blocked.
  is_request_waiting = true;
  SpinPredictor* spin = nullptr;  // Not null during a spin.
  bool may_start_spin = true;
  while (!should_stop()) {
    if (const bool is_completion = try_run_completion(); is_completion || try_serve_request(buffer)) {
      if (spin != nullptr) std::exchange(spin, nullptr)->record_spin(/*has_found_work=*/true);
      may_start_spin = true;
      if (reading_loop == nullptr && !try_resume_reading()) break;
      if (colocator_.is_active()) {
        if (!colocator_.is_this_thread_colocated() && try_remove_reader()) break;
        consecutive_request_count = 0;
      }
      // On a busy machine a caller takes this thread's core and queues its next request, which is no backlog.
      const std::uint32_t caller_id = is_completion ? 0 : buffer.get_header().pid;
      if (std::exchange(previous_caller_id, caller_id) == caller_id && caller_id != 0)
        consecutive_request_count = 0;
      const std::size_t min_backlog = load_.may_spend_cores() ? 2 : 32;
      // The threshold grows quickly, so that the bursts of completions after a commit add only a few readers.
      if (++consecutive_request_count >= std::max(reader_count_ * reader_count_, min_backlog)) {
        consecutive_request_count = 0;
        add_reader();
      }
      last_request_time = BootClock::now();
      continue;
    }
    consecutive_request_count = 0;
    // The spin has no yield: beside CPU-bound processes, that would delay each request by a time slice.
    // A colocated reader could keep its caller from running, unless that waits for the cluster.
    const bool is_colocated = colocator_.is_this_thread_colocated();
    if (!colocator_.is_active() || (is_colocated && suspended_request_count_ != 0)) {
      SpinPredictor& predictor = is_request_waiting ? spins_after_call_ : spins_after_reply_;
      if (std::exchange(may_start_spin, false) && load_.may_spend_cores() && predictor.should_spin())
        spin = &predictor;
      if (spin != nullptr && BootClock::now() - last_request_time < spin_duration_) continue;
    }
    if (spin != nullptr) std::exchange(spin, nullptr)->record_spin(/*has_found_work=*/false);
    if (!is_colocated && try_remove_reader()) break;
    wait_for_input();
  }
  reading_loop = nullptr;
}

void RequestLoop::run_completion(Completion& completion) {
  is_request_waiting = false;
  completion();
  --suspended_request_count_;
}

bool RequestLoop::try_run_completion() {
  if (!has_completions_) return false;
  std::unique_lock lock{mutex_};
  if (completions_.empty()) return false;
  Completion completion = std::move(completions_.front());
  completions_.pop_front();
  has_completions_ = !completions_.empty();
  lock.unlock();
  run_completion(completion);
  return true;
}

bool RequestLoop::try_serve_request(RequestBuffer& buffer) {
  if (gate_.is_closed() && !gate_.has_released_requests()) return false;
  ++serving_thread_count_;
  const absl::Cleanup end_request{[this] { --serving_thread_count_; }};
  if (const int error_number = buffer.read_request(fuse_session_fd(session_), hooks_.read_device);
      error_number != 0) {
    if (error_number == EAGAIN) return false;
    if (error_number != ENODEV) read_error_number_ = error_number;
    fuse_session_exit(session_);
    return false;
  }
  const fuse_in_header header = buffer.get_header();
  if (const int error_number = hooks_.check_request(header, buffer.get_arguments()); error_number != 0) {
    refuse_request(fuse_session_fd(session_), header, error_number);
  } else {
    is_request_waiting = false;
    load_.record_request();
    colocator_.record_request(static_cast<pid_t>(header.pid));
    buffer.run_handler(session_);
  }
  return true;
}

bool RequestLoop::try_resume_reading() {
  const std::scoped_lock lock{mutex_};
  if (reader_count_ >= max_reader_count_ && !colocator_.is_this_thread_colocated()) return false;
  ++reader_count_;
  reading_loop = this;
  return true;
}

bool RequestLoop::try_remove_reader() {
  const std::scoped_lock lock{mutex_};
  if (reader_count_ == 1) return false;
  --reader_count_;
  return true;
}

void RequestLoop::add_reader() {
  if (reader_count_ >= max_reader_count_) return;
  std::unique_lock lock{mutex_};
  if (reader_count_ < max_reader_count_) activate_thread(std::move(lock));
}

void RequestLoop::ensure_reader() {
  if (reader_count_ == 0) add_reader();
}

bool RequestLoop::has_input() const {
  pollfd descriptor{.fd = get_polled_device(), .events = POLLIN};
  return has_completions_ || gate_.has_released_requests() || ::poll(&descriptor, 1, /*timeout=*/0) != 0;
}

int RequestLoop::get_polled_device() const { return gate_.is_closed() ? -1 : fuse_session_fd(session_); }

void RequestLoop::wait_for_input() {
  {
    const std::scoped_lock lock{mutex_};
    if (has_completions_ || is_stopped_ || reader_count_ > 1 || gate_.has_released_requests()) return;
    needs_wake_ = true;
  }
  std::array descriptors{pollfd{.fd = wake_event_.get(), .events = POLLIN},
                         pollfd{.fd = get_polled_device(), .events = POLLIN}};
  ::poll(descriptors.data(), descriptors.size(), /*timeout=*/-1);
  const std::scoped_lock lock{mutex_};
  needs_wake_ = false;
  eventfd_t count = 0;
  if (descriptors[0].revents != 0) ::eventfd_read(wake_event_.get(), &count);
}

void RequestLoop::stop_threads() {
  colocator_.stop_supervisor();
  {
    const std::scoped_lock lock{mutex_};
    is_stopped_ = true;
  }
  activation_condition_.notify_all();
  ::eventfd_write(wake_event_.get(), 1);
  threads_.clear();
}

// Without a further thread, the next one that finishes its request becomes the reader.
void RequestLoop::activate_thread(std::unique_lock<std::mutex> lock) {
  if (is_stopped_) return;
  if (idle_thread_count_ != 0) {
    --idle_thread_count_;
  } else {
    if (threads_.size() >= max_thread_count + nested_wait_count_) return;
    try {
      threads_.emplace_back([this] { run_thread(); });
    } catch (const std::system_error& error) {
      fmt::print(stderr, "fieldlock: cannot start a thread: {}\n", error.what());
      return;
    }
  }
  ++activation_count_;
  ++reader_count_;
  lock.unlock();
  activation_condition_.notify_one();
}

}  // namespace fieldlock::mount
