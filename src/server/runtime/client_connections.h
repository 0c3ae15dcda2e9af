#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <functional>
#include <set>
#include <string_view>

#include "common/base/ids.h"
#include "common/net/connection.h"
#include "common/net/event_loop.h"
#include "server/runtime/log.h"
#include "server/runtime/partial_frame_budget.h"

namespace fieldlock {

/// The client connections of one event loop.
class ClientConnections {
 public:
  struct Callbacks {
    /// Precedes the frames of the connection.
    std::function<void(ConnectionId, Principal)> on_connect;
    std::function<void(ConnectionId, std::string_view frame)> on_frame;
    /// Called once for each connection, also after close_connection or without any frame.
    std::function<void(ConnectionId)> on_disconnect;
  };

  ClientConnections(EventLoop& loop, TlsContext tls, Callbacks callbacks)
      : loop_(loop), tls_(std::move(tls)), callbacks_(std::move(callbacks)) {}

  [[nodiscard]] EventLoop& get_loop() const { return loop_; }
  /// Thread-safe. It includes the sockets that the loop has yet to adopt.
  [[nodiscard]] std::size_t get_connection_count() const { return connection_count_; }

  /// Thread-safe.
  void add_connection(ConnectionId id, Descriptor socket, const SocketAddress& remote);
  /// Adds a connection that may make only administrative calls. At `max_overflow_count` of those, it replaces
  /// one that has made none, or closes `socket`.
  void add_overflow_connection(ConnectionId id, Descriptor socket, const SocketAddress& remote,
                               std::size_t max_overflow_count);

  /// Both ignore an unknown `id`.
  void send_frame(ConnectionId id, std::string_view frame);
  void close_connection(ConnectionId id);

 private:
  void adopt_socket(ConnectionId id, Descriptor socket, const SocketAddress& remote);
  void admit_connection(ConnectionId id);
  /// Closes the oldest unclassified connection, if there is one.
  bool evict_unclassified_connection();
  /// Returns whether the overflow connection `id` may stay open, judging by its first frame.
  bool classify_overflow_connection(ConnectionId id, std::string_view first_frame);
  void record_partial_frame(ConnectionId id, std::size_t byte_count);
  /// Closes connections while their unsent output exceeds a budget like that of the incomplete frames.
  void check_backlogs();
  void remove_connection(ConnectionId id);
  void log_warning(std::string_view message);

  EventLoop& loop_;
  TlsContext tls_;
  Callbacks callbacks_;
  ThrottledLog log_;
  std::atomic<std::size_t> connection_count_ = 0;
  absl::flat_hash_map<ConnectionId, Connection> connections_;
  absl::flat_hash_map<ConnectionId, CertificateSerial> certificates_;  ///< Of the admitted connections.
  PartialFrameBudget partial_frames_;
  std::set<ConnectionId>
      backlogged_connections_;  ///< Includes those that have drained or closed since the last check.
  Timer backlog_timer_;
  /// The overflow connections that started with an administrative call, and the other ones.
  std::set<ConnectionId> administrative_connections_;
  std::set<ConnectionId> unclassified_connections_;
};

}  // namespace fieldlock
