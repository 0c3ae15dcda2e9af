#pragma once

#include <ctime>
#include <string>
#include <thread>

#include "common/net/event_loop.h"

namespace fieldlock {

/// An event loop on a thread of its own. The objects on the loop are created before start and destroyed after
/// stop.
class LoopThread {
 public:
  [[nodiscard]] EventLoop& get_loop() { return loop_; }

  /// `prepare_thread` runs on the new thread, before the loop.
  void start(const std::string& thread_name, Action prepare_thread);
  /// Returns when the thread has ended.
  void stop();
  /// Returns the clock of the running thread's processor time.
  [[nodiscard]] clockid_t get_cpu_clock();

 private:
  EventLoop loop_;
  std::thread thread_;
};

}  // namespace fieldlock
