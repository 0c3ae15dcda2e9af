#pragma once

// The input and output on /dev/fuse that libfuse does not do for the mount.

#include <absl/functional/function_ref.h>
#include <fuse3/fuse_lowlevel.h>
#include <linux/fuse.h>
#include <unistd.h>

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "common/net/or_error.h"

namespace fieldlock::mount {

/// Has the arguments and the result of read(2).
using DeviceReader = std::function<ssize_t(int, void*, std::size_t)>;

/// Holds the latest request that a thread has read.
class RequestBuffer {
 public:
  RequestBuffer();

  /// Returns 0 or an errno: EAGAIN if no request is queued, and ENODEV once the file system is unmounted.
  [[nodiscard]] int read_request(int device, const DeviceReader& read_device = ::read);
  [[nodiscard]] fuse_in_header get_header() const;
  [[nodiscard]] std::span<const char> get_arguments() const;
  [[nodiscard]] std::string_view get_bytes() const { return {bytes_.get(), byte_count_}; }
  void run_handler(fuse_session* session);

 private:
  std::unique_ptr<char[]> bytes_;  // NOLINT(*-avoid-c-arrays): its pages stay untouched until a large write.
  std::size_t byte_count_ = 0;
};

/// `arguments` are those of a WRITE.
[[nodiscard]] bool is_writeback(std::span<const char> arguments);

/// Fails a request without a handler, unless it is of a kind that has no reply.
void refuse_request(int device, const fuse_in_header& request, int error_number);

/// Waits for the kernel's first request, FUSE_INIT.
[[nodiscard]] OrError<std::string> read_init_request(int device);

/// Runs the handler of that request, and returns its reply without sending it. After the session's `init`
/// function has run, `get_added_flags` returns flags for the reply that libfuse 3.14 never sends. No other
/// thread may use the session yet.
[[nodiscard]] OrError<std::string> make_init_reply(fuse_session* session, std::string request,
                                                   absl::FunctionRef<std::uint64_t()> get_added_flags);

}  // namespace fieldlock::mount
