#include "common/net/event_loop.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>

#include <cerrno>
#include <system_error>

#include "common/base/check.h"
#include "common/base/thread_placement.h"
#include "common/net/loop_buffers.h"
#include "common/net/resolver.h"

namespace fieldlock {
namespace {

/// Between these bounds, throttled actions get as much time as the rest of the iteration took.
constexpr Duration min_throttled_duration = 1ms;
constexpr Duration max_throttled_duration = 10ms;
/// epoll's timeout does not count a suspension of the machine, while the scheduler's clock does.
constexpr Duration max_sleep_duration = 1s;

int control_epoll(const Descriptor& epoll, int operation, int descriptor, std::uint32_t events,
                  Watcher* watcher) {
  epoll_event event{.events = events, .data = {.ptr = watcher}};
  return epoll_ctl(epoll.get(), operation, descriptor, &event);
}

}  // namespace

EventLoop::EventLoop()
    : epoll_(epoll_create1(EPOLL_CLOEXEC)),
      wake_event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      buffers_(std::make_unique<LoopBuffers>()),
      resolver_(std::make_unique<Resolver>(*this)) {
  // Edge-triggered, so that each write wakes the loop and the counter never has to be read.
  if (!epoll_.is_open() || !wake_event_.is_open() ||
      control_epoll(epoll_, EPOLL_CTL_ADD, wake_event_.get(), EPOLLIN | EPOLLET, nullptr) != 0) {
    throw std::system_error{errno, std::generic_category(), "cannot open the descriptors of an event loop"};
  }
  reserve_descriptor_table(epoll_);
  update_time();
}

EventLoop::~EventLoop() {
  resolver_.reset();
  // An action may own a Connection, whose destructor uses the loop.
  std::exchange(posted_actions_, {});
  flush_hook_ = nullptr;
}

void EventLoop::post(Action action) {
  bool needs_wake = false;
  {
    const std::scoped_lock lock{mutex_};
    posted_actions_.push_back(std::move(action));
    needs_wake = std::exchange(needs_wake_, false);
  }
  if (needs_wake) eventfd_write(wake_event_.get(), 1);
}

void EventLoop::run() {
  // The first iteration calls the flush hook for the work that was prepared outside run.
  post([] {});
  for (is_stopped_ = false; !is_stopped_;) run_iteration();
}

void EventLoop::stop() {
  post([this] { is_stopped_ = true; });
}

bool EventLoop::add_watcher(int descriptor, std::uint32_t events, Watcher& watcher) {
  return control_epoll(epoll_, EPOLL_CTL_ADD, descriptor, events, &watcher) == 0;
}

void EventLoop::modify_watcher(int descriptor, std::uint32_t events, Watcher& watcher) {
  check(control_epoll(epoll_, EPOLL_CTL_MOD, descriptor, events, &watcher) == 0,
        "a modified descriptor is registered with epoll");
}

void EventLoop::remove_watcher(int descriptor) {
  // Closing is not enough: a forked child may still hold the descriptor.
  control_epoll(epoll_, EPOLL_CTL_DEL, descriptor, 0, nullptr);
}

void EventLoop::run_iteration() {
  if (throttled_actions_.empty() && !scheduler_.get_work_queue().has_backlog())
    std::this_thread::sleep_for(pacer_.get_delay(BootClock::now()));
  pause_within_realtime_budget();
  poll_watchers(prepare_sleep());
  {
    const std::scoped_lock lock{mutex_};
    needs_wake_ = false;
    running_actions_.swap(posted_actions_);
  }
  update_time();
  for (const auto& watcher : ready_watchers_) watcher->deliver_input();
  ready_watchers_.clear();
  for (Action& action : running_actions_) std::exchange(action, nullptr)();
  running_actions_.clear();
  scheduler_.run_ready();
  if (flush_hook_) flush_hook_();
  const TimePoint write_time = BootClock::now();
  flush_watchers();
  const TimePoint end_time = BootClock::now();
  const Duration io_duration = (scheduler_.get_time() - poll_time_) + (end_time - write_time);
  scheduler_.run_queued_work({end_time - poll_time_, io_duration});
  last_iteration_duration_ = BootClock::now() - poll_time_;
  run_throttled_actions();
}

Duration EventLoop::prepare_sleep() {
  const Duration timeout = std::min(scheduler_.get_next_deadline() - BootClock::now(), max_sleep_duration);
  if (timeout <= 0s || !throttled_actions_.empty()) return 0s;
  const std::scoped_lock lock{mutex_};
  needs_wake_ = posted_actions_.empty();
  return needs_wake_ ? timeout : 0s;
}

void EventLoop::poll_watchers(Duration timeout) {
  std::array<epoll_event, LoopBuffers::max_event_count> events;
  const timespec time{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
  const int event_count = epoll_pwait2(epoll_.get(), events.data(), events.size(), &time, nullptr);
  check(event_count >= 0 || errno == EINTR, "epoll_pwait2 succeeds (it needs Linux 5.11)");
  poll_time_ = BootClock::now();
  pacer_.record_poll(poll_time_, std::max(event_count, 0));
  buffers_->received_byte_count = 0;
  for (int index = 0; index < event_count; ++index) {
    auto* watcher = static_cast<Watcher*>(events[index].data.ptr);
    if (watcher == nullptr) continue;
    ready_watchers_.push_back(watcher->shared_from_this());
    watcher->read_input(events[index].events);
  }
}

void EventLoop::update_time() { scheduler_.set_time(BootClock::now(), read_wall_time_ns()); }

void EventLoop::flush_watchers() {
  for (const auto& watcher : flush_requests_) watcher->flush_output();
  flush_requests_.clear();
}

void EventLoop::run_throttled_actions() {
  if (throttled_actions_.empty()) return;
  const TimePoint deadline =
      BootClock::now() + std::clamp(last_iteration_duration_, min_throttled_duration, max_throttled_duration);
  do {
    Action action = std::move(throttled_actions_.front());
    throttled_actions_.pop_front();
    update_time();
    action();
  } while (!throttled_actions_.empty() && BootClock::now() < deadline);
  // What these actions queued must not wait for a sleep.
  scheduler_.post([] {});
}

}  // namespace fieldlock
