#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "common/base/scheduler.h"
#include "common/net/descriptor.h"
#include "common/net/poll_pacer.h"

namespace fieldlock {

class Resolver;
struct LoopBuffers;

/// The owner of a descriptor that an EventLoop polls. It must be owned by a std::shared_ptr.
class Watcher : public std::enable_shared_from_this<Watcher> {
 public:
  virtual ~Watcher() = default;
  /// Reads from the kernel, before the loop reads the clock. It must not call other components.
  virtual void read_input(std::uint32_t /*events*/) {}
  virtual void deliver_input() = 0;
  virtual void flush_output() {}
};

/// Drives a Scheduler with epoll. One iteration: sleep, read the sockets, take the posted actions, read the
/// clock, deliver the frames, run the posted actions, Scheduler::run_ready, call the flush hook, write the
/// sockets, Scheduler::run_queued_work. So no input is ever delivered under a time older than its arrival.
///
/// post and stop are thread-safe. Everything else, Connection, Listener and Timer objects
/// included, belongs to the thread in run, or to one thread while run is not active. The loop must outlive
/// those objects.
class EventLoop {
 public:
  /// Sets the scheduler's time.
  EventLoop();
  EventLoop(const EventLoop&) = delete;
  EventLoop& operator=(const EventLoop&) = delete;
  ~EventLoop();

  [[nodiscard]] Scheduler& get_scheduler() { return scheduler_; }

  /// Runs `action` on the loop, in the order of posting. Only the first post to a sleeping loop makes a
  /// system call.
  void post(Action action);

  /// `hook` runs in every iteration, just before the sockets are written.
  void set_flush_hook(Action hook) { flush_hook_ = std::move(hook); }

  /// Iterates until stop. It can be called again.
  void run();

  /// Makes run return at the end of the iteration that runs the actions posted so far.
  void stop();

  /// Returns how long the previous iteration ran, without its sleep and its throttled actions.
  [[nodiscard]] Duration get_last_iteration_duration() const { return last_iteration_duration_; }

  // The rest is for watchers.

  /// Polls `descriptor`, level-triggered. Returns false, with errno set, on failure.
  [[nodiscard]] bool add_watcher(int descriptor, std::uint32_t events, Watcher& watcher);
  void modify_watcher(int descriptor, std::uint32_t events, Watcher& watcher);
  void remove_watcher(int descriptor);
  /// Calls flush_output at the end of this iteration.
  void request_flush(Watcher& watcher) { flush_requests_.push_back(watcher.shared_from_this()); }
  /// Queues expensive work, of which an iteration runs 1 to 10 ms, after writing the sockets.
  void post_throttled(Action action) { throttled_actions_.push_back(std::move(action)); }
  /// Like post_throttled, but ahead of the queued work.
  void post_throttled_first(Action action) { throttled_actions_.push_front(std::move(action)); }
  [[nodiscard]] LoopBuffers& get_buffers() { return *buffers_; }
  [[nodiscard]] Resolver& get_resolver() { return *resolver_; }

 private:
  void run_iteration();
  [[nodiscard]] Duration prepare_sleep();
  void poll_watchers(Duration timeout);
  void update_time();
  void flush_watchers();
  void run_throttled_actions();

  Descriptor epoll_;
  Descriptor wake_event_;
  Scheduler scheduler_;
  PollPacer pacer_;
  TimePoint poll_time_;
  Duration last_iteration_duration_{};
  std::unique_ptr<LoopBuffers> buffers_;
  bool is_stopped_ = false;
  Action flush_hook_;
  std::vector<std::shared_ptr<Watcher>> ready_watchers_;
  std::vector<std::shared_ptr<Watcher>> flush_requests_;
  std::deque<Action> throttled_actions_;
  std::vector<Action> running_actions_;

  std::mutex mutex_;
  std::vector<Action> posted_actions_;  ///< Guarded by mutex_.
  bool needs_wake_ = false;             ///< Guarded by mutex_.

  std::unique_ptr<Resolver> resolver_;  ///< Last, because its threads post.
};

}  // namespace fieldlock
