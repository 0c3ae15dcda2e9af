#pragma once

#include <expected>
#include <span>
#include <string_view>

#include "common/net/descriptor.h"

namespace fieldlock {

/// Calls recv on a nonblocking socket. The result is like that of SocketReader::read.
[[nodiscard]] std::expected<std::string_view, int> receive_bytes(const Descriptor& socket,
                                                                 std::span<char> buffer, int flags = 0);

/// Reads a nonblocking TCP socket without causing separate acknowledgements. Linux sends one when a read
/// empties the receive queue after two small segments, although the reply is about to leave. So the last byte
/// of a small read stays in the queue until the next read, and SO_RCVLOWAT hides it from epoll.
class SocketReader {
 public:
  /// Returns the new input, which lies in `buffer` and may be empty. The error is an errno, or 0 at the
  /// orderly end of the input.
  [[nodiscard]] std::expected<std::string_view, int> read(const Descriptor& socket, std::span<char> buffer);

  /// Must precede the closing of `socket`, which would reset the connection if it had unread input.
  void discard_retained_byte(const Descriptor& socket);

 private:
  bool has_retained_byte_ = false;
};

}  // namespace fieldlock
