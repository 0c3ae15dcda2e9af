#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "config/server_config.h"
#include "net/connection.h"
#include "net/listener.h"
#include "server/log.h"

namespace fieldlock {

/// One connection to each other server; the server with the higher id connects. Each end first sends its
/// protocol version and cluster settings. An empty frame is a keepalive, and a silent connection is replaced,
/// because after a partition TCP's own backoff would keep it silent long after the network has healed.
class PeerLinks {
 public:
  using FrameHandler = std::function<void(ServerId, std::string_view frame)>;

  PeerLinks(EventLoop& loop, TlsContext tls, const ServerConfig& config, Descriptor listening_socket,
            FrameHandler handler);

  /// Drops `frame` if the link is down or its queue is full.
  void send_frame(ServerId server, std::string_view frame);
  /// Replaces the connection on which `server` sent a malformed frame.
  void reject_link(ServerId server) { close_link(server, {CloseCause::protocol, "malformed frame"}); }
  /// Stops reconnecting to the servers that have left `membership` permanently.
  void forget_removed_servers(const Membership& membership);

 private:
  struct Link {
    Connection connection;
    bool is_established = false;  ///< The peer's greeting was accepted.
    bool has_sent_since_tick = false;
    std::uint32_t silent_tick_count = 0;
    std::uint64_t received_byte_count = 0;  ///< At the last tick.
    Duration reconnect_delay{};
    Timer reconnect_timer;
  };

  Link& get_link(ServerId server) { return links_[std::to_underlying(server)]; }
  void connect_link(ServerId server);
  void accept_socket(OrError<Descriptor> socket, const SocketAddress& remote);
  /// Moves an authenticated connection to its link. Returns nothing if its certificate is not of such a peer.
  std::optional<ServerId> adopt_connection(std::uint64_t accept_sequence);
  void receive_frame(ServerId server, std::string_view frame);
  void close_link(ServerId server, const CloseReason& reason);
  void check_links();
  void log_warning(std::string_view message);

  EventLoop& loop_;
  TlsContext tls_;
  ServerId self_;
  std::vector<Address> addresses_;
  std::set<ServerId> removed_servers_;
  std::string greeting_;
  FrameHandler handler_;
  ThrottledLog log_;
  std::deque<Link> links_;  ///< Grows when a server with a new id connects.
  std::uint64_t accepted_count_ = 0;
  std::map<std::uint64_t, Connection> handshaking_connections_;  ///< By accept sequence.
  Timer tick_timer_;
  Listener listener_;
};

}  // namespace fieldlock
