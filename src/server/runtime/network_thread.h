#pragma once

#include <atomic>
#include <memory>
#include <thread>

#include "server/runtime/frame_channel.h"

namespace fieldlock {

/// Where a group of connections does its system calls and encryption: on a thread of its own, or on the
/// node's event loop if the server has few cores.
class NetworkThread {
 public:
  /// `on_input` runs on `node_loop`, and `on_output` on get_loop.
  NetworkThread(EventLoop& node_loop, bool has_own_thread, FrameChannel::Handler on_input,
                FrameChannel::Handler on_output);

  [[nodiscard]] EventLoop& get_loop() { return loop_; }
  /// Toward the node. It belongs to get_loop.
  [[nodiscard]] FrameChannel& get_input() { return input_; }
  /// From the node, which flushes it.
  [[nodiscard]] FrameChannel& get_output() { return output_; }

  /// The objects on get_loop are created before start and destroyed after stop.
  void start(const char* thread_name);
  void stop();

 private:
  void flush_input();

  std::unique_ptr<EventLoop> own_loop_;
  EventLoop& loop_;
  FrameChannel input_;
  FrameChannel output_;
  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;
};

}  // namespace fieldlock
