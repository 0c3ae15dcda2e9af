#include "server/runtime/client_connections.h"

#include <algorithm>

#include "common/protocol/cluster_map.h"

namespace fieldlock {
namespace {

/// Clients must not take the descriptors that the store and the peers need: an I/O error stops the process.
std::size_t get_max_connection_count() {
  constexpr std::size_t max_reserved_count = 8192;
  const auto limit = static_cast<std::size_t>(sysconf(_SC_OPEN_MAX));
  return limit - std::min(limit / 2, max_reserved_count);
}

}  // namespace

ClientConnections::ClientConnections(EventLoop& loop, TlsContext tls, Descriptor listening_socket,
                                     Callbacks callbacks)
    : loop_(loop),
      tls_(std::move(tls)),
      callbacks_(std::move(callbacks)),
      max_connection_count_(get_max_connection_count()),
      listener_(loop, std::move(listening_socket), std::bind_front(&ClientConnections::accept_socket, this)) {
}

void ClientConnections::send_frame(ConnectionId id, std::string_view frame) {
  if (const auto position = connections_.find(id); position != connections_.end())
    position->second.send(frame);
}

void ClientConnections::close_connection(ConnectionId id) {
  if (const auto position = connections_.find(id); position != connections_.end()) position->second.close();
}

void ClientConnections::accept_socket(OrError<Descriptor> socket, const SocketAddress& remote) {
  if (!socket) return log_warning(socket.error());
  if (connections_.size() >= max_connection_count_) {
    return log_warning(fmt::format(
        "refused a client: {} are connected; raise the descriptor limit (ulimit -n)", connections_.size()));
  }
  const ConnectionId id{++accepted_count_};
  ConnectionCallbacks callbacks{
      .on_open = [this, id] { admit_connection(id); },
      .on_frame = [this, id](std::string_view frame) { callbacks_.on_frame(id, frame); },
      .on_close =
          [this, id, remote](const CloseReason& reason) {
            if (reason.cause == CloseCause::authentication || reason.cause == CloseCause::protocol) {
              log_warning(fmt::format("closed client {}: {}", format_address(get_numeric_address(remote)),
                                      reason.message));
            }
            connections_.erase(id);
            callbacks_.on_disconnect(id);
          }};
  ConnectionOptions options{.max_frame_bytes = max_client_frame_bytes};
  connections_.emplace(
      id, Connection::accept(loop_, tls_, std::move(*socket), std::move(options), std::move(callbacks)));
}

void ClientConnections::admit_connection(ConnectionId id) {
  Connection& connection = connections_.at(id);
  std::optional<Principal> principal = connection.get_peer_principal();
  if (principal && principal->role != Role::server) return callbacks_.on_connect(id, std::move(*principal));
  log_warning(
      fmt::format("refused a client: the certificate {:?} is not a client's", connection.get_peer_name()));
  connection.close();
}

void ClientConnections::log_warning(std::string_view message) {
  log_.log_warning(loop_.get_scheduler().get_time(), message);
}

}  // namespace fieldlock
