#include "mount/directory_path/write_lock_monitor.h"

#include <csignal>
#include <optional>
#include <utility>

namespace fieldlock::mount {

WriteLockMonitor::~WriteLockMonitor() {
  std::unique_lock lock{mutex_};
  is_stopping_ = true;
  condition_.notify_all();
  // The threads may start further ones.
  while (!threads_.empty()) {
    std::vector<std::jthread> threads = std::exchange(threads_, {});
    lock.unlock();
    threads.clear();
    lock.lock();
  }
}

void WriteLockMonitor::add_file(std::shared_ptr<OpenFile> file, Duration delay) {
  const std::scoped_lock lock{mutex_};
  schedule_file(std::move(file), delay);
}

void WriteLockMonitor::schedule_file(std::shared_ptr<OpenFile> file, Duration delay) {
  // Rounding lets one wake-up serve many files.
  TimePoint time = BootClock::now() + delay;
  if (delay > tuning_.min_poll_interval) time -= time.time_since_epoch() % tuning_.min_poll_interval;
  const auto position = schedule_.emplace(time, std::move(file));
  if (position == schedule_.begin()) activate_thread();
}

void WriteLockMonitor::activate_thread() {
  if (idle_thread_count_ != 0) return condition_.notify_one();
  if (threads_.size() >= tuning_.max_monitor_thread_count) return;
  threads_.emplace_back([this] { run_thread(); });
  ++idle_thread_count_;
}

void WriteLockMonitor::run_thread() {
  // The signals that unmount must interrupt the request loop.
  sigset_t signals{};
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);

  std::unique_lock lock{mutex_};
  while (!is_stopping_ || !schedule_.empty()) {
    const TimePoint due_time = schedule_.empty() ? TimePoint::max() : schedule_.begin()->first;
    if (const TimePoint time = BootClock::now(); due_time > time && !is_stopping_) {
      if (due_time >= wake_time_) {
        condition_.wait(lock);
        continue;
      }
      wake_time_ = due_time;
      condition_.wait_for(lock, due_time - time);
      if (wake_time_ == due_time) wake_time_ = TimePoint::max();
    } else {
      std::shared_ptr<OpenFile> file = std::move(schedule_.extract(schedule_.begin()).mapped());
      --idle_thread_count_;
      if (!schedule_.empty()) activate_thread();
      lock.unlock();
      const std::optional<Duration> next_delay = file->service_write_lock();
      if (!next_delay) file.reset();
      lock.lock();
      ++idle_thread_count_;
      if (next_delay && !is_stopping_) schedule_file(std::move(file), *next_delay);
    }
  }
  --idle_thread_count_;
}

}  // namespace fieldlock::mount
