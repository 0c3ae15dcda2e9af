#pragma once

#include <condition_variable>
#include <mutex>
#include <string>
#include <string_view>
#include <thread>

namespace fieldlock::cli {

/// Writes to standard output without delay, and combines what arrives during one write into the next. Its
/// buffer lets a program send many requests before it reads the first reply.
class OutputThread {
 public:
  OutputThread();
  OutputThread(const OutputThread&) = delete;
  OutputThread& operator=(const OutputThread&) = delete;
  ~OutputThread();

  /// Blocks while the buffer is full. Throws std::system_error after a failed write.
  void append(std::string_view bytes);
  /// Waits until everything is written. Throws like append.
  void flush();

 private:
  void write_until_closed();
  void wait_for_backlog(std::unique_lock<std::mutex>& lock, std::size_t max_backlog_bytes);

  std::mutex mutex_;
  std::condition_variable change_;
  std::string buffer_;
  std::size_t backlog_bytes_ = 0;  ///< The buffer and the write in progress.
  bool is_closed_ = false;
  int error_number_ = 0;
  std::jthread thread_;
};

}  // namespace fieldlock::cli
