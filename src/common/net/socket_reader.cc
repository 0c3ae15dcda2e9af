#include "common/net/socket_reader.h"

#include <sys/socket.h>

#include <cerrno>
#include <utility>

namespace fieldlock {
namespace {

/// The sender of more needs acknowledgements for its window, and the retained byte would pin a large buffer.
constexpr std::size_t max_small_read_bytes = std::size_t{16} << 10U;

}  // namespace

std::expected<std::string_view, int> receive_bytes(const Descriptor& socket, std::span<char> buffer,
                                                   int flags) {
  const ssize_t byte_count = recv(socket.get(), buffer.data(), buffer.size(), flags);
  if (byte_count < 0 && errno == EAGAIN) return {};
  if (byte_count <= 0) return std::unexpected(byte_count == 0 ? 0 : errno);
  return std::string_view{buffer.data(), static_cast<std::size_t>(byte_count)};
}

std::expected<std::string_view, int> SocketReader::read(const Descriptor& socket, std::span<char> buffer) {
  const auto peeked = receive_bytes(socket, buffer, MSG_PEEK);
  if (!peeked || peeked->empty()) return peeked;
  std::string_view input = *peeked;
  const ssize_t peeked_count = std::ssize(input);
  if (has_retained_byte_) input.remove_prefix(1);
  // Without new input, the next read must find what made the socket readable: its end or an error.
  const bool retains_byte = !input.empty() && input.size() <= max_small_read_bytes;
  const ssize_t discarded_count = peeked_count - (retains_byte ? 1 : 0);
  if (discarded_count > 0 && recv(socket.get(), buffer.data(), discarded_count, MSG_TRUNC) != discarded_count)
    return std::unexpected(ECONNRESET);
  if (std::exchange(has_retained_byte_, retains_byte) != retains_byte) {
    const int min_byte_count = retains_byte ? 2 : 1;
    if (setsockopt(socket.get(), SOL_SOCKET, SO_RCVLOWAT, &min_byte_count, sizeof(min_byte_count)) != 0)
      return std::unexpected(errno);
  }
  return input;
}

void SocketReader::discard_retained_byte(const Descriptor& socket) {
  char byte = 0;
  if (std::exchange(has_retained_byte_, false)) recv(socket.get(), &byte, 1, 0);
}

}  // namespace fieldlock
