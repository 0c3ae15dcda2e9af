#pragma once

#include <atomic>
#include <cstddef>

#include "mount/open_file.h"

namespace fieldlock::mount {

/// Tells where the appends through one handle end, which the kernel's write requests do not show. The kernel
/// sends the requests of one file one at a time.
class AppendTracker {
 public:
  /// Returns whether the caller's system call may continue after `write`.
  [[nodiscard]] bool track_request(const WriteRequest& write);
  /// A failed or short write ends its system call.
  void end_system_call() {
    remaining_bytes_ = 0;
    is_size_unknown_ = false;
  }

 private:
  std::atomic<std::size_t> remaining_bytes_ = 0;  ///< Of the current system call, if its size is known.
  /// Only a short request then shows where the next system call starts.
  std::atomic<bool> is_size_unknown_ = false;
};

}  // namespace fieldlock::mount
