#pragma once

#include <absl/functional/function_ref.h>
#include <sys/types.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <mutex>
#include <string>
#include <vector>

namespace fieldlock::mount {

/// Lies between /dev/fuse and its readers. While it is closed, they get only the requests that it releases.
/// It keeps the kernel's order among the writes of each file. Thread-safe.
class RequestGate {
 public:
  /// Has the arguments and the result of read(2) on the nonblocking `device`.
  [[nodiscard]] ssize_t read_request(int device, void* buffer, std::size_t max_bytes);
  [[nodiscard]] bool is_closed() const { return is_closed_; }
  [[nodiscard]] bool has_released_requests() const { return has_released_requests_; }
  /// Makes a reader get `request` again, which was read before.
  void repeat_request(std::string request);

  /// Returns once no reader is reading the device.
  void close_gate();
  /// Releases all held requests.
  void open_gate();

  // These need a closed gate.
  /// Reads the kernel's queue, and holds its requests.
  void hold_queued_requests(int device);
  /// Releases what this process is known to wait for: the requests of its own threads, and the reads, changes
  /// and answers to notifications of each node that `is_awaited`.
  void release_awaited_requests(absl::FunctionRef<bool(std::uint64_t)> is_awaited);
  /// Releases all but the waits for file locks. The caller of a held request may have a lock of the kernel
  /// that a running request needs.
  void release_bounded_requests();
  [[nodiscard]] std::vector<std::string> list_held_requests();

 private:
  template <class Predicate>
  void release_requests(Predicate is_selected);
  /// Needs `mutex_`.
  void update_flags();

  std::atomic<bool> is_direct_ = true;  ///< It is open, and has no released request.
  std::atomic<std::size_t> direct_reader_count_ = 0;
  std::mutex mutex_;
  // These change only under `mutex_`.
  std::atomic<bool> is_closed_ = false;
  std::atomic<bool> has_released_requests_ = false;
  std::deque<std::string> held_requests_;
  std::deque<std::string> released_requests_;
};

}  // namespace fieldlock::mount
