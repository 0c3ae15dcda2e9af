#pragma once

#include <sys/socket.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/net/or_error.h"

namespace fieldlock {

struct Address {
  std::string host;  ///< A host name, or an IPv4 or IPv6 address.
  std::uint16_t port = 0;
  bool operator==(const Address&) const = default;
};

/// Parses "HOST:PORT" or "[IPV6]:PORT".
[[nodiscard]] OrError<Address> parse_address(std::string_view text);

/// The inverse of parse_address.
[[nodiscard]] std::string format_address(const Address& address);

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t length = sizeof(storage);

  [[nodiscard]] sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage); }
  [[nodiscard]] const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
};

/// Returns nothing if the host of `address` is a name. Never blocks.
[[nodiscard]] std::optional<SocketAddress> convert_numeric_address(const Address& address);

/// Prefers IPv4. Blocks while a name is looked up.
[[nodiscard]] OrError<SocketAddress> resolve_address(const Address& address);

[[nodiscard]] Address get_numeric_address(const SocketAddress& address);

}  // namespace fieldlock
