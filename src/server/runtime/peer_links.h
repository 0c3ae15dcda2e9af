#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "common/config/server_config.h"
#include "common/net/connection.h"
#include "common/net/listener.h"
#include "server/runtime/log.h"

namespace fieldlock {

/// At most one connection to each other server, opened by the first frame from either end and closed when it
/// is idle. Each end first sends its protocol version and cluster settings. An empty frame acknowledges
/// frames that get no other answer. A connection without an answer is replaced, because after a partition
/// TCP's own backoff would keep it silent long after the network has healed.
class PeerLinks {
 public:
  using FrameHandler = std::function<void(ServerId, std::string_view frame)>;

  PeerLinks(EventLoop& loop, TlsContext tls, const ServerConfig& config, ListeningSocket listening_socket,
            FrameHandler handler, Duration idle_timeout = 120s);

  /// Drops `frame` if `server` is unreachable or its queue is full.
  void send_frame(ServerId server, std::string_view frame);
  /// Replaces the connection on which `server` sent a malformed frame.
  void reject_link(ServerId server) { close_link(server, {CloseCause::protocol, "malformed frame"}); }
  /// Learns the addresses of added servers, stops connecting to those that have left permanently, and closes
  /// and refuses the links of revoked certificates.
  void update_membership(const Membership& membership);

 private:
  /// Ticks are counted, so that a pause of this process does not count as silence of its peers.
  struct Activity {
    std::uint64_t received_byte_count = 0;  ///< At the last tick.
    bool has_received_frame = false;        ///< Since the last tick.
    bool has_received_keepalive = false;    ///< Since the last tick.
    /// Since the first frame that the peer has not answered, and that this server has not answered.
    std::optional<std::uint32_t> silent_tick_count;
    std::optional<std::uint32_t> unanswered_tick_count;
    std::uint32_t idle_tick_count = 0;
  };

  struct Link {
    Connection connection;
    bool is_established = false;  ///< The peer's hello was accepted.
    /// When this server began to connect; absent for an accepted connection.
    std::optional<TimePoint> connect_time;
    std::vector<std::string> pending_frames;  ///< They wait for the hello.
    std::size_t pending_byte_count = 0;
    Activity activity;
    Duration reconnect_delay{};  ///< Zero unless the last connection failed.
    Timer reconnect_timer;
  };

  Link& get_link(ServerId server);
  [[nodiscard]] ConnectionOptions make_connection_options(std::string peer_name) const;
  void queue_pending_frame(ServerId server, std::string_view frame);
  /// Returns whether the connection that this server opened is preferred to one that `server` opened.
  [[nodiscard]] bool keeps_own_connection(ServerId server);
  void check_link(ServerId server);
  void connect_link(ServerId server);
  void accept_socket(OrError<Descriptor> socket, const SocketAddress& remote);
  /// Moves an authenticated connection to its link. Returns nothing if it is refused.
  std::optional<ServerId> adopt_connection(std::uint64_t accept_sequence);
  void receive_frame(ServerId server, std::string_view frame);
  void close_link(ServerId server, const CloseReason& reason);
  void check_links();
  void revoke_certificates(std::vector<CertificateSerial> serials);
  [[nodiscard]] OrError<> check_certificate(const Connection& connection) const;
  void log_warning(std::string_view message);

  EventLoop& loop_;
  TlsContext tls_;
  ServerId self_;
  std::vector<Address> addresses_;
  std::set<ServerId> removed_servers_;
  std::vector<CertificateSerial> revoked_certificates_;
  std::string hello_;
  FrameHandler handler_;
  Duration idle_timeout_;
  ThrottledLog log_;
  std::deque<Link> links_;  ///< By server; grows on demand.
  std::uint64_t accepted_count_ = 0;
  std::map<std::uint64_t, Connection> handshaking_connections_;  ///< By accept sequence.
  Timer tick_timer_;
  Listener listener_;
};

}  // namespace fieldlock
