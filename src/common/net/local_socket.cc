#include "common/net/local_socket.h"

#include <sys/un.h>
#include <unistd.h>

#include <cstddef>
#include <cstring>
#include <limits>

namespace fieldlock {
namespace {

/// Returns nothing unless `address` is a loopback address.
std::optional<SocketAddress> make_local_address(const SocketAddress& address) {
  const Address numeric = get_numeric_address(address);
  if (!is_loopback_host(numeric.host)) return std::nullopt;
  sockaddr_un local{.sun_family = AF_UNIX};
  const std::size_t name_size =
      ("fieldlock/" + format_address(numeric)).copy(&local.sun_path[1], sizeof(local.sun_path) - 1);
  SocketAddress result{.length = static_cast<socklen_t>(offsetof(sockaddr_un, sun_path) + 1 + name_size)};
  std::memcpy(&result.storage, &local, sizeof(local));
  return result;
}

Descriptor open_local_socket() {
  return Descriptor{socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
}

}  // namespace

bool is_loopback_host(std::string_view host) {
  return host.starts_with("127.") || host == "::1" || host == "localhost";
}

OrError<Descriptor> open_local_listening_socket(const Address& address) {
  const auto resolved = resolve_address(address);
  if (!resolved) return std::unexpected(resolved.error());
  const std::optional<SocketAddress> local = make_local_address(*resolved);
  if (!local) return Descriptor{};
  Descriptor listener = open_local_socket();
  if (!listener.is_open() || bind(listener.get(), local->get(), local->length) != 0 ||
      listen(listener.get(), std::numeric_limits<int>::max()) != 0) {
    const std::string reason = describe_errno();
    return make_failure("cannot listen on the Unix socket of {}: {}", format_address(address), reason);
  }
  return listener;
}

Descriptor connect_local_socket(const SocketAddress& address) {
  const std::optional<SocketAddress> local = make_local_address(address);
  if (!local) return {};
  Descriptor socket = open_local_socket();
  ucred listener{};
  socklen_t length = sizeof(listener);
  if (!socket.is_open() || connect(socket.get(), local->get(), local->length) != 0 ||
      getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &listener, &length) != 0 ||
      (listener.uid != 0 && listener.uid != geteuid()))
    return {};
  return socket;
}

bool is_local_socket(const Descriptor& socket) {
  int domain = 0;
  socklen_t length = sizeof(domain);
  return getsockopt(socket.get(), SOL_SOCKET, SO_DOMAIN, &domain, &length) == 0 && domain == AF_UNIX;
}

}  // namespace fieldlock
