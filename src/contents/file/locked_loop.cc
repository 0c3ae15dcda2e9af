#include "contents/file/locked_loop.h"

#include <pthread.h>

#include <csignal>

#include "common/base/check.h"

namespace fieldlock::contents {
namespace {

/// Most entries take a microsecond. Threads that sleep instead form a convoy, which moves at the speed of
/// wake-ups.
constexpr Duration max_spin_duration = 20us;

}  // namespace

std::unique_lock<std::mutex> LockedLoop::lock_mutex() {
  std::unique_lock lock{mutex_, std::try_to_lock};
  if (lock) return lock;
  for (const TimePoint end_time = BootClock::now() + max_spin_duration; BootClock::now() < end_time;) {
    if (owner_ == std::thread::id{} && lock.try_lock()) return lock;
  }
  lock.lock();
  return lock;
}

LockedLoop::Entry::Entry(LockedLoop& loop, std::unique_lock<std::mutex> lock)
    : loop_(loop), lock_(std::move(lock)) {
  loop_.owner_ = std::this_thread::get_id();
  loop_.scheduler_.set_time(BootClock::now(), read_wall_time_ns());
}

LockedLoop::Entry::~Entry() {
  // The mutex is not fair, so a busy writer could keep the loop's thread from ever running these.
  for (Action& action : loop_.take_actions()) std::exchange(action, nullptr)();
  loop_.scheduler_.run_ready();
  const TimePoint deadline = loop_.scheduler_.get_next_deadline();
  bool needs_wake = std::exchange(loop_.needs_wake_, false);
  {
    const std::scoped_lock queue_lock{loop_.queue_mutex_};
    needs_wake = needs_wake || deadline < loop_.wake_time_;
    loop_.wake_time_ = std::min(loop_.wake_time_, deadline);
  }
  std::vector<Action> exit_actions = std::exchange(loop_.exit_actions_, {});
  loop_.owner_ = std::thread::id{};
  lock_.unlock();
  if (needs_wake) loop_.wake_condition_.notify_one();
  for (Action& action : exit_actions) action();
}

LockedLoop::LockedLoop() {
  // The program's signal handlers must run on its own threads.
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  thread_ = std::thread{[this] { run_thread(); }};
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
}

void LockedLoop::post(Action action) {
  if (owner_ != std::this_thread::get_id()) {
    if (std::unique_lock lock{mutex_, std::try_to_lock}) {
      const Entry entry{*this, std::move(lock)};
      std::exchange(action, nullptr)();
      return;
    }
  }
  post_later(std::move(action));
}

void LockedLoop::post_later(Action action) { queue_action(actions_, std::move(action)); }

void LockedLoop::post_outside(Action action) { queue_action(outside_actions_, std::move(action)); }

void LockedLoop::queue_action(std::vector<Action>& queue, Action action) {
  {
    const std::scoped_lock lock{queue_mutex_};
    queue.push_back(std::move(action));
  }
  if (owner_ == std::this_thread::get_id()) {
    needs_wake_ = true;
  } else {
    wake_condition_.notify_one();
  }
}

std::vector<Action> LockedLoop::take_actions() {
  const std::scoped_lock lock{queue_mutex_};
  return std::exchange(actions_, {});
}

void LockedLoop::stop() {
  if (!thread_.joinable()) return;
  check(thread_.get_id() != std::this_thread::get_id(), "a LockedLoop is stopped by another thread");
  {
    const std::scoped_lock lock{queue_mutex_};
    is_stopped_ = true;
  }
  wake_condition_.notify_one();
  thread_.join();
}

void LockedLoop::run_thread() {
  pthread_setname_np(pthread_self(), "contents");
  std::unique_lock lock{queue_mutex_};
  while (!is_stopped_) {
    const TimePoint now = BootClock::now();
    if (!outside_actions_.empty()) {
      std::vector<Action> actions = std::exchange(outside_actions_, {});
      lock.unlock();
      for (Action& action : actions) std::exchange(action, nullptr)();
      lock.lock();
    } else if (actions_.empty() && now < wake_time_) {
      wake_condition_.wait_for(lock, std::min<Duration>(wake_time_ - now, 1h));
    }
    if (actions_.empty() && now < wake_time_) continue;
    wake_time_ = TimePoint::max();
    lock.unlock();
    {
      const Entry entry{*this};
    }
    lock.lock();
  }
}

}  // namespace fieldlock::contents
