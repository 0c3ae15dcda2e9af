#include "cli/output_thread.h"

#include <poll.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

namespace fieldlock::cli {
namespace {

constexpr std::size_t max_buffered_bytes = std::size_t{32} << 20U;

/// Returns the error number, or 0. The parent process may have made the descriptor nonblocking.
int write_standard_output(std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t byte_count = ::write(STDOUT_FILENO, bytes.data(), bytes.size());
    if (byte_count >= 0) {
      bytes.remove_prefix(byte_count);
    } else if (errno == EAGAIN) {
      pollfd output{.fd = STDOUT_FILENO, .events = POLLOUT};
      ::poll(&output, 1, -1);
    } else if (errno != EINTR) {
      return errno;
    }
  }
  return 0;
}

}  // namespace

OutputThread::OutputThread() : thread_([this] { write_until_closed(); }) {}

OutputThread::~OutputThread() {
  const std::scoped_lock lock{mutex_};
  is_closed_ = true;
  change_.notify_all();
}

void OutputThread::append(std::string_view bytes) {
  std::unique_lock lock{mutex_};
  wait_for_backlog(lock, max_buffered_bytes);
  buffer_.append(bytes);
  backlog_bytes_ += bytes.size();
  change_.notify_all();
}

void OutputThread::flush() {
  std::unique_lock lock{mutex_};
  wait_for_backlog(lock, 0);
}

void OutputThread::wait_for_backlog(std::unique_lock<std::mutex>& lock, std::size_t max_backlog_bytes) {
  change_.wait(lock, [&] { return backlog_bytes_ <= max_backlog_bytes || error_number_ != 0; });
  if (error_number_ != 0) {
    throw std::system_error{error_number_, std::generic_category(), "cannot write to standard output"};
  }
}

void OutputThread::write_until_closed() {
  std::string bytes;
  std::unique_lock lock{mutex_};
  while (error_number_ == 0) {
    change_.wait(lock, [&] { return !buffer_.empty() || is_closed_; });
    if (buffer_.empty()) return;
    bytes.clear();
    bytes.swap(buffer_);
    lock.unlock();
    const int error_number = write_standard_output(bytes);
    lock.lock();
    error_number_ = error_number;
    backlog_bytes_ -= bytes.size();
    change_.notify_all();
  }
}

}  // namespace fieldlock::cli
