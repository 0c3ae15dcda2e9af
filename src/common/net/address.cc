#include "common/net/address.h"

#include <netdb.h>
#include <netinet/in.h>

#include <array>
#include <charconv>
#include <cstring>
#include <memory>

namespace fieldlock {
namespace {

bool is_valid_host(std::string_view host) {
  constexpr std::string_view allowed = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_.:%";
  return !host.empty() && host.find_first_not_of(allowed) == std::string_view::npos;
}

OrError<SocketAddress> look_up_address(const Address& address, int flags) {
  const addrinfo hints{.ai_flags = AI_NUMERICSERV | flags, .ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  const int code = getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &list);
  if (code != 0) return make_failure("cannot resolve {}: {}", address.host, gai_strerror(code));
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner{list, freeaddrinfo};
  const addrinfo* entry = list;
  while (entry != nullptr && entry->ai_family != AF_INET) entry = entry->ai_next;
  if (entry == nullptr) entry = list;
  SocketAddress result{.length = entry->ai_addrlen};
  std::memcpy(&result.storage, entry->ai_addr, entry->ai_addrlen);
  return result;
}

}  // namespace

OrError<Address> parse_address(std::string_view text) {
  const auto failure = make_failure("{:?} is not HOST:PORT with a port from 1 to 65535", text);
  const std::size_t colon = text.rfind(':');
  if (colon == std::string_view::npos) return failure;
  std::string_view host = text.substr(0, colon);
  const bool is_bracketed = host.starts_with('[') && host.ends_with(']');
  if (is_bracketed) host = host.substr(1, host.size() - 2);
  Address address{.host = std::string{host}};
  if (!is_valid_host(host) || is_bracketed != host.contains(':')) return failure;
  if (is_bracketed && !convert_numeric_address(address)) return failure;
  const auto [end, error] = std::from_chars(text.begin() + colon + 1, text.end(), address.port);
  if (error != std::errc{} || end != text.end() || address.port == 0) return failure;
  return address;
}

std::string format_address(const Address& address) {
  return address.host.contains(':') ? fmt::format("[{}]:{}", address.host, address.port)
                                    : fmt::format("{}:{}", address.host, address.port);
}

std::optional<SocketAddress> convert_numeric_address(const Address& address) {
  const auto result = look_up_address(address, AI_NUMERICHOST);
  return result ? std::optional{*result} : std::nullopt;
}

OrError<SocketAddress> resolve_address(const Address& address) { return look_up_address(address, 0); }

Address get_numeric_address(const SocketAddress& address) {
  std::array<char, NI_MAXHOST> host{};
  getnameinfo(address.get(), address.length, host.data(), host.size(), nullptr, 0, NI_NUMERICHOST);
  // sockaddr_in6 has its port at the same offset.
  sockaddr_in prefix{};
  std::memcpy(&prefix, &address.storage, sizeof(prefix));
  return {host.data(), ntohs(prefix.sin_port)};
}

}  // namespace fieldlock
