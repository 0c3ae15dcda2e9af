#pragma once

#include <atomic>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "common/base/scheduler.h"

namespace fieldlock::contents {

/// Drives a Scheduler that any thread can enter under a mutex. Its own thread runs the timers, and the
/// actions that found the mutex taken. All methods are thread-safe.
class LockedLoop {
 public:
  /// While it exists, this thread owns the scheduler, whose time is current. Its end runs the ready actions.
  /// A thread has one at a time.
  class Entry {
   public:
    explicit Entry(LockedLoop& loop) : Entry(loop, loop.lock_mutex()) {}
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry();

   private:
    friend class LockedLoop;
    Entry(LockedLoop& loop, std::unique_lock<std::mutex> lock);

    LockedLoop& loop_;
    std::unique_lock<std::mutex> lock_;
  };

  LockedLoop();
  LockedLoop(const LockedLoop&) = delete;
  LockedLoop& operator=(const LockedLoop&) = delete;
  ~LockedLoop() { stop(); }

  /// Needs an Entry for its use.
  [[nodiscard]] Scheduler& get_scheduler() { return scheduler_; }

  /// Runs `action` within an Entry: at once if the loop is free. It never waits for another thread's Entry.
  /// Actions of different calls may run in any order.
  void post(Action action);
  /// Like `post`, but never within this call.
  void post_later(Action action);
  /// Runs `action` on the loop's thread, without an Entry, in the order of these calls.
  void post_outside(Action action);
  /// Needs an Entry. Runs `action` on this thread once that has released the mutex. It is for actions that
  /// wake a thread, which takes longer than most entries.
  void run_after_entry(Action action) { exit_actions_.push_back(std::move(action)); }
  /// Joins the thread. Queued actions are destroyed with the loop.
  void stop();

 private:
  [[nodiscard]] std::unique_lock<std::mutex> lock_mutex();
  void run_thread();
  [[nodiscard]] std::vector<Action> take_actions();
  void queue_action(std::vector<Action>& queue, Action action);

  std::mutex mutex_;
  Scheduler scheduler_;
  std::atomic<std::thread::id> owner_;
  std::vector<Action> exit_actions_;
  bool needs_wake_ = false;  ///< The current entry has queued an action.

  std::mutex queue_mutex_;  ///< It guards the members below, and is taken after `mutex_`.
  std::condition_variable wake_condition_;
  std::vector<Action> actions_;
  std::vector<Action> outside_actions_;
  TimePoint wake_time_ = TimePoint::max();
  bool is_stopped_ = false;
  std::thread thread_;
};

}  // namespace fieldlock::contents
