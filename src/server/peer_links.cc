#include "server/peer_links.h"

#include <algorithm>

namespace fieldlock {
namespace {

/// Silence is counted in ticks, so that a pause of this process does not count as silence of its peers.
constexpr Duration tick_interval = 150ms;
constexpr std::uint32_t max_silent_tick_count = 10;
constexpr Duration min_reconnect_delay = 10ms;
constexpr Duration max_reconnect_delay = 200ms;
constexpr Duration reconnect_delay_after_rejection = 1s;
constexpr std::size_t max_extra_handshake_count = 32;
/// Above this, frames are dropped; the protocol resends what it still needs.
constexpr std::size_t max_queued_bytes = std::size_t{32} << 20U;

ConnectionOptions make_connection_options(std::string peer_name) {
  return {.peer_name = std::move(peer_name),
          .max_frame_bytes = max_server_frame_bytes,
          .max_output_bytes = max_queued_bytes + max_server_frame_bytes,
          .connect_timeout = 1s,
          .handshake_timeout = 3s,
          .is_handshake_throttled = false};
}

/// Text, so that a server of any version can show what differs.
std::string make_greeting(const ServerConfig& config) {
  return fmt::format("protocol_version {}, {}, lease_ms {}", protocol_version, describe_cluster(config),
                     config.cluster_map.lease_duration / 1ms);
}

}  // namespace

PeerLinks::PeerLinks(EventLoop& loop, TlsContext tls, const ServerConfig& config, Descriptor listening_socket,
                     FrameHandler handler)
    : loop_(loop),
      tls_(std::move(tls)),
      self_(config.server),
      addresses_(config.peer_addresses),
      greeting_(make_greeting(config)),
      handler_(std::move(handler)),
      links_(addresses_.size()),
      listener_(loop, std::move(listening_socket), std::bind_front(&PeerLinks::accept_socket, this)) {
  for (std::uint16_t index = 0; index < std::to_underlying(self_); ++index) connect_link(ServerId{index});
  check_links();
}

void PeerLinks::send_frame(ServerId server, std::string_view frame) {
  if (std::to_underlying(server) >= links_.size()) return;
  Link& link = get_link(server);
  if (!link.is_established || link.connection.get_queued_byte_count() > max_queued_bytes) return;
  link.connection.send(frame);
  link.has_sent_since_tick = true;
}

void PeerLinks::forget_removed_servers(const Membership& membership) {
  for (std::size_t index = 0; index < membership.servers.size(); ++index) {
    if (membership.has_left(static_cast<ServerId>(index)))
      removed_servers_.insert(static_cast<ServerId>(index));
  }
}

void PeerLinks::connect_link(ServerId server) {
  if (removed_servers_.contains(server)) return;
  Connection& connection = get_link(server).connection;
  connection = Connection::connect(loop_, tls_, addresses_[std::to_underlying(server)],
                                   make_connection_options(get_server_certificate_name(server)),
                                   {.on_frame = std::bind_front(&PeerLinks::receive_frame, this, server),
                                    .on_close = std::bind_front(&PeerLinks::close_link, this, server)});
  connection.send(greeting_);
}

void PeerLinks::accept_socket(OrError<Descriptor> socket, const SocketAddress& remote) {
  if (!socket) return log_warning(socket.error());
  if (handshaking_connections_.size() >= links_.size() + max_extra_handshake_count) {
    handshaking_connections_.erase(handshaking_connections_.begin());
  }
  const std::uint64_t sequence = ++accepted_count_;
  const auto peer = std::make_shared<std::optional<ServerId>>();
  ConnectionCallbacks callbacks{
      .on_open = [this, sequence, peer] { *peer = adopt_connection(sequence); },
      .on_frame = [this, peer](std::string_view frame) { receive_frame(**peer, frame); },
      .on_close =
          [this, sequence, peer, remote](const CloseReason& reason) {
            if (*peer) return close_link(**peer, reason);
            handshaking_connections_.erase(sequence);
            if (reason.cause != CloseCause::authentication) return;
            log_warning(fmt::format("refused peer {}: {}", format_address(get_numeric_address(remote)),
                                    reason.message));
          }};
  handshaking_connections_.emplace(
      sequence,
      Connection::accept(loop_, tls_, std::move(*socket), make_connection_options(""), std::move(callbacks)));
}

std::optional<ServerId> PeerLinks::adopt_connection(std::uint64_t accept_sequence) {
  Connection connection = std::move(handshaking_connections_.extract(accept_sequence).mapped());
  const std::string name = connection.get_peer_name();
  for (std::size_t index = std::to_underlying(self_) + 1U; index < max_server_count; ++index) {
    const auto server = static_cast<ServerId>(index);
    if (name != get_server_certificate_name(server)) continue;
    connection.send(greeting_);
    if (index >= links_.size()) links_.resize(index + 1);
    get_link(server) = Link{.connection = std::move(connection)};
    return server;
  }
  log_warning(fmt::format("refused a peer: its certificate names {:?}, not a server with a higher id", name));
  return std::nullopt;
}

void PeerLinks::receive_frame(ServerId server, std::string_view frame) {
  Link& link = get_link(server);
  if (link.is_established) {
    if (!frame.empty()) handler_(server, frame);
    return;
  }
  if (frame != greeting_) {
    constexpr std::size_t max_shown_bytes = 512;
    return close_link(server,
                      {CloseCause::authentication, fmt::format("it has {:?}; this server has {:?}",
                                                               frame.substr(0, max_shown_bytes), greeting_)});
  }
  link.is_established = true;
  link.reconnect_delay = {};
  log_info(fmt::format("connected to server {}", std::to_underlying(server)));
}

void PeerLinks::close_link(ServerId server, const CloseReason& reason) {
  Link& link = get_link(server);
  const bool is_rejection =
      reason.cause == CloseCause::authentication || reason.cause == CloseCause::protocol;
  const Duration delay = is_rejection
                             ? reconnect_delay_after_rejection
                             : std::clamp(link.reconnect_delay * 2, min_reconnect_delay, max_reconnect_delay);
  if (link.is_established) {
    log_info(fmt::format("disconnected from server {}: {}", std::to_underlying(server), reason.message));
  } else if (is_rejection || (delay == max_reconnect_delay && link.reconnect_delay < delay)) {
    const std::size_t index = std::to_underlying(server);
    log_warning(fmt::format("cannot connect to server {}{}: {}", index,
                            index < addresses_.size() ? " at " + format_address(addresses_[index]) : "",
                            reason.message));
  }
  link = Link{.reconnect_delay = delay};
  if (server < self_) {
    link.reconnect_timer = Timer{loop_.get_scheduler(), delay, [this, server] { connect_link(server); }};
  }
}

void PeerLinks::check_links() {
  for (std::size_t index = 0; index < links_.size(); ++index) {
    Link& link = links_[index];
    if (!link.connection.is_open()) continue;
    if (!std::exchange(link.has_sent_since_tick, false) && link.connection.get_queued_byte_count() == 0) {
      link.connection.send({});
    }
    const std::uint64_t byte_count = link.connection.get_received_byte_count();
    const bool is_silent = std::exchange(link.received_byte_count, byte_count) == byte_count;
    link.silent_tick_count = is_silent ? link.silent_tick_count + 1 : 0;
    if (link.silent_tick_count >= max_silent_tick_count) {
      close_link(static_cast<ServerId>(index), {CloseCause::network, "the connection is silent"});
    }
  }
  tick_timer_ = Timer{loop_.get_scheduler(), tick_interval, [this] { check_links(); }};
}

void PeerLinks::log_warning(std::string_view message) {
  log_.log_warning(loop_.get_scheduler().get_time(), message);
}

}  // namespace fieldlock
