#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <vector>

#include "common/base/scheduler.h"
#include "common/protocol/extents.h"

namespace fieldlock::contents {

/// Keeps the buffers of committed units for later writes. The allocator returns such memory to the kernel,
/// and its page faults cost a stream several times as much as the copy.
class UnitPool {
 public:
  using Buffer = std::shared_ptr<std::string>;
  static constexpr std::size_t full_capacity = unit_bytes + checksum_bytes;

  UnitPool(Scheduler& scheduler, std::size_t max_bytes)
      : scheduler_(scheduler), max_count_(max_bytes / unit_bytes) {}

  /// Returns an empty buffer with at least `capacity`.
  [[nodiscard]] Buffer take_buffer(std::size_t capacity) {
    const bool is_full = capacity > full_capacity / 2;
    if (is_full && !buffers_.empty()) {
      Buffer buffer = std::move(buffers_.back());
      buffers_.pop_back();
      buffer->clear();
      return buffer;
    }
    auto buffer = std::make_shared<std::string>();
    buffer->reserve(is_full ? full_capacity : capacity);
    return buffer;
  }

  /// No other thread may have read the buffers since it last synchronized with this one.
  void return_buffers(std::vector<Buffer> buffers) {
    for (Buffer& buffer : buffers) {
      if (buffer.use_count() == 1 && buffer->capacity() >= full_capacity && buffers_.size() < max_count_)
        buffers_.push_back(std::move(buffer));
    }
    idle_timer_ = {scheduler_, idle_duration, [this] { buffers_.clear(); }};
  }

 private:
  static constexpr Duration idle_duration = 5s;

  Scheduler& scheduler_;
  std::size_t max_count_;
  std::vector<Buffer> buffers_;
  Timer idle_timer_;
};

}  // namespace fieldlock::contents
