#include "server/runtime/client_acceptor.h"

#include <unistd.h>

#include <algorithm>

namespace fieldlock {
namespace {

struct ConnectionLimits {
  std::size_t max_session_count = 0;
  std::size_t max_overflow_count = 0;
};

/// Clients must not take the descriptors that the store and the peers need: an I/O error stops the process.
/// It is read for each connection, so that prlimit takes effect without a restart.
ConnectionLimits read_connection_limits() {
  constexpr std::size_t max_reserved_count = 16384;
  const auto limit = static_cast<std::size_t>(sysconf(_SC_OPEN_MAX));
  const std::size_t reserved_count = std::min(limit / 2, max_reserved_count);
  return {limit - reserved_count, reserved_count / 16};
}

}  // namespace

ClientAcceptor::ClientAcceptor(ListeningSocket listening_socket, ClientConnections& overflow_connections,
                               std::vector<ClientConnections*> session_connections)
    : overflow_connections_(overflow_connections),
      session_connections_(std::move(session_connections)),
      listener_(overflow_connections.get_loop(), std::move(listening_socket),
                std::bind_front(&ClientAcceptor::accept_socket, this)) {}

void ClientAcceptor::accept_socket(OrError<Descriptor> socket, const SocketAddress& remote) {
  if (!socket) return log_warning(socket.error());
  std::size_t connection_count = 0;
  for (const ClientConnections* connections : session_connections_)
    connection_count += connections->get_connection_count();
  const ConnectionLimits limits = read_connection_limits();
  const ConnectionId id{++accepted_count_};
  if (connection_count < limits.max_session_count) {
    std::ranges::min(session_connections_, {}, &ClientConnections::get_connection_count)
        ->add_connection(id, std::move(*socket), remote);
    return;
  }
  log_warning(
      fmt::format("refusing new sessions: {} clients are connected; raise the descriptor limit (ulimit -n)",
                  connection_count));
  overflow_connections_.add_overflow_connection(id, std::move(*socket), remote, limits.max_overflow_count);
}

void ClientAcceptor::log_warning(std::string_view message) {
  log_.log_warning(overflow_connections_.get_loop().get_scheduler().get_time(), message);
}

}  // namespace fieldlock
