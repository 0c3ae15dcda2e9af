#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <set>
#include <string_view>

#include "common/base/ids.h"
#include "common/net/connection.h"
#include "common/net/listener.h"
#include "server/runtime/log.h"

namespace fieldlock {

/// The connections on a server's client port. Beyond the limit for sessions it accepts a few overflow
/// connections, which serve only administrative calls, so that operators still reach a full server.
class ClientConnections {
 public:
  struct Callbacks {
    /// Precedes the frames of the connection.
    std::function<void(ConnectionId, Principal)> on_connect;
    std::function<void(ConnectionId, std::string_view frame)> on_frame;
    /// Called once for each connection, also after close_connection or without any frame.
    std::function<void(ConnectionId)> on_disconnect;
  };

  ClientConnections(EventLoop& loop, TlsContext tls, Descriptor listening_socket, Callbacks callbacks);

  /// Both ignore an unknown `id`.
  void send_frame(ConnectionId id, std::string_view frame);
  void close_connection(ConnectionId id);

 private:
  void accept_socket(OrError<Descriptor> socket, const SocketAddress& remote);
  void admit_connection(ConnectionId id);
  /// Closes the oldest unclassified connection, if there is one.
  bool evict_unclassified_connection();
  /// Returns whether the overflow connection `id` may stay open, judging by its first frame.
  bool classify_overflow_connection(ConnectionId id, std::string_view first_frame);
  void remove_connection(ConnectionId id);
  void log_warning(std::string_view message);

  EventLoop& loop_;
  TlsContext tls_;
  Callbacks callbacks_;
  ThrottledLog log_;
  std::uint64_t accepted_count_ = 0;
  absl::flat_hash_map<ConnectionId, Connection> connections_;
  /// The overflow connections that started with an administrative call, and the other ones.
  std::set<ConnectionId> administrative_connections_;
  std::set<ConnectionId> unclassified_connections_;
  Listener listener_;
};

}  // namespace fieldlock
