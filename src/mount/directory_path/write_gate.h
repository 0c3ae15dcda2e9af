#pragma once

#include <sys/types.h>

#include <condition_variable>
#include <cstdint>
#include <mutex>
#include <optional>
#include <vector>

#include "common/base/clock.h"
#include "fieldlock/types.h"

namespace fieldlock::mount {

/// Keeps the write calls on one file apart from this mount's changes of the kernel's size and pages.
/// Thread-safe.
///
/// The kernel copies a write into its page, unlocks that, and sends the request from it later. A lower size
/// or a writeback zeroes the end of the page in place, and a larger size lets a writeback store an append at
/// the wrong offset. A request for security.capability precedes the copy.
class WriteGate {
 public:
  /// While it exists, no further write call starts. Its owner must not wait for the kernel's lock of the
  /// inode.
  class Change {
   public:
    /// The request's caller `thread_id` is in no write call.
    Change(WriteGate& gate, pid_t thread_id);
    Change(const Change&) = delete;
    Change& operator=(const Change&) = delete;
    ~Change();

   private:
    WriteGate& gate_;
  };

  /// The kernel is expected to send a call's next request within `max_request_delay`. A call can also end
  /// without one.
  explicit WriteGate(Duration max_request_delay) : max_request_delay_(max_request_delay) {}

  /// Precedes the reply to a request for security.capability, and waits for the changes. Returns the argument
  /// of record_lower_size since the previous call.
  [[nodiscard]] std::optional<std::uint64_t> start_call(pid_t thread_id);
  // The requests of these two hold the inode's lock, so all other calls have ended.
  void start_request();
  void end_request(pid_t thread_id, bool may_continue);

  /// Notes a reply that may lower the kernel's size at an unknown time.
  void record_lower_size(std::uint64_t size);
  /// Needs a Change. Reads the arguments of the started calls on `inode`, for has_calls_beyond.
  void read_end_offsets(InodeId inode);
  /// Returns whether a call may write at `size` or beyond. The kernel can lower its size to `size` beside any
  /// other call: that zeroes none of the call's bytes, and the call does not raise the size again.
  [[nodiscard]] bool has_calls_beyond(std::uint64_t size);
  /// Returns whether there is any call, even one that has outlasted `max_request_delay`, or may have ended.
  [[nodiscard]] bool has_started_call();
  /// Needs a Change. Throws EAGAIN if the request must end first.
  void wait_for_calls();

 private:
  struct Call {
    pid_t thread_id = 0;
    TimePoint expiry_time;
    std::optional<std::uint64_t> end_offset;  ///< Set by read_end_offsets. UINT64_MAX if that cannot tell.
  };

  /// Needs `mutex_`. Ignores the calls that are known to end at or before `size`.
  [[nodiscard]] bool is_idle(std::uint64_t size = 0);

  const Duration max_request_delay_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::vector<Call> calls_;  ///< Any process can ask for that xattr, so there can be several.
  bool has_request_ = false;
  int change_count_ = 0;
  std::optional<std::uint64_t> lower_size_;
};

}  // namespace fieldlock::mount
