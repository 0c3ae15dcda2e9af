#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "common/net/event_loop.h"

namespace fieldlock {

/// Carries the frames of many connections from one event loop to another, in one batch per iteration.
class FrameChannel {
 public:
  /// An absent `frame` stands for the end of the connection `id`.
  using Handler = std::function<void(std::uint64_t id, std::optional<std::string_view> frame)>;

  /// `handler` runs on `destination`, and inside push if that is `source`.
  FrameChannel(EventLoop& source, EventLoop& destination, Handler handler)
      : destination_(destination), is_direct_(&source == &destination), handler_(std::move(handler)) {}

  void push(std::uint64_t id, std::optional<std::string_view> frame);
  /// Belongs in the flush hook of `source`.
  void flush();
  /// Returns the size of the batches that the destination has not handled. Thread-safe.
  [[nodiscard]] std::size_t get_backlog_bytes() const { return backlog_bytes_; }

 private:
  EventLoop& destination_;
  bool is_direct_;
  Handler handler_;
  std::string batch_;
  std::atomic<std::size_t> backlog_bytes_ = 0;
};

}  // namespace fieldlock
