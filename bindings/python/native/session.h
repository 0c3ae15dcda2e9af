#pragma once

#include <pybind11/pybind11.h>

#include <memory>
#include <vector>

#include "common/net/process_lifetime.h"
#include "fieldlock/file_contents.h"
#include "fieldlock/file_locks.h"
#include "finalization.h"

namespace fieldlock::python {

/// A Client for Python threads. Each method needs the GIL, and releases it while it waits. The I/O thread
/// never takes the GIL, so busy Python code cannot delay a lease renewal.
class Session {
 public:
  /// Throws std::invalid_argument if the file or the options are invalid.
  Session(const std::string& config_path, const SessionOptions& options);
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  ~Session() { close(); }

  [[nodiscard]] Result<AnyReply> execute(AnyRequest request, const CallOptions& options) const;
  /// Returns the results in the order of `requests`. The calls apply in any order.
  [[nodiscard]] std::vector<Result<AnyReply>> execute_batch(std::vector<AnyRequest> requests,
                                                            const CallOptions& options) const;
  [[nodiscard]] Result<AnyReply> resend(const Error& error, const CallOptions& options) const;
  /// If a signal handler raises an exception, the lock may still be acquired, before any later unlock.
  [[nodiscard]] Result<void> set_file_lock(const FileLock& lock, bool should_wait,
                                           const CallOptions& options) const;
  [[nodiscard]] Result<std::chrono::nanoseconds> confirm_file_locks(const FileLock& lock,
                                                                    const CallOptions& options) const;
  /// Returns `call(FileContents&)`. No signal interrupts it.
  [[nodiscard]] auto call_contents(auto call) const {
    std::shared_ptr<Client> client = get_client();
    FileContents& contents = *contents_;
    const GilRelease without_gil;
    const std::shared_ptr<Client> owner = std::move(client);
    return call(contents);
  }
  void close();
  [[nodiscard]] bool is_inherited() const { return fork_generation_ != get_fork_generation(); }

 private:
  /// Throws std::invalid_argument if the session is closed or belongs to the parent process.
  [[nodiscard]] std::shared_ptr<Client> get_client() const;

  std::shared_ptr<Client> client_;
  FileContents* contents_ = nullptr;  ///< The owners of `client_` own it too.
  std::uint32_t fork_generation_ = get_fork_generation();
};

}  // namespace fieldlock::python
