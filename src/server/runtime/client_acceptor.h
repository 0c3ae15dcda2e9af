#pragma once

#include <vector>

#include "common/net/listener.h"
#include "server/runtime/client_connections.h"

namespace fieldlock {

/// Accepts the connections on a server's client port, and passes each to the session loop that has the
/// fewest. Beyond the limit for sessions it accepts a few overflow connections, which serve only
/// administrative calls, so that operators still reach a full server.
class ClientAcceptor {
 public:
  /// It runs on the loop of `overflow_connections`, which may be among `session_connections`.
  ClientAcceptor(ListeningSocket listening_socket, ClientConnections& overflow_connections,
                 std::vector<ClientConnections*> session_connections);

 private:
  void accept_socket(OrError<Descriptor> socket, const SocketAddress& remote);
  void log_warning(std::string_view message);

  ClientConnections& overflow_connections_;
  std::vector<ClientConnections*> session_connections_;
  ThrottledLog log_;
  std::uint64_t accepted_count_ = 0;
  Listener listener_;
};

}  // namespace fieldlock
