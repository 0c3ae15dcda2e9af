#include "server/runtime/peer_links.h"

#include <algorithm>

#include "server/runtime/peer_hello.h"

namespace fieldlock {
namespace {

constexpr Duration tick_interval = 150ms;
constexpr std::uint32_t max_silent_tick_count = 10;
constexpr std::uint32_t max_unanswered_tick_count = 3;
/// Two connections between one pair of servers that begin within this time are simultaneous.
constexpr Duration simultaneous_connect_duration = 1s;
constexpr std::size_t max_pending_bytes = std::size_t{1} << 20U;
constexpr Duration min_reconnect_delay = 10ms;
constexpr Duration max_reconnect_delay = 200ms;
constexpr Duration reconnect_delay_after_rejection = 1s;
constexpr std::size_t max_extra_handshake_count = 32;
/// Above this, frames are dropped; the protocol resends what it still needs.
constexpr std::size_t max_queued_bytes = std::size_t{32} << 20U;

}  // namespace

PeerLinks::PeerLinks(EventLoop& loop, TlsContext tls, const ServerConfig& config,
                     ListeningSocket listening_socket, FrameHandler handler, Duration idle_timeout)
    : loop_(loop),
      tls_(std::move(tls)),
      self_(config.server),
      addresses_(config.peer_addresses),
      hello_(make_peer_hello(config)),
      handler_(std::move(handler)),
      idle_timeout_(idle_timeout),
      listener_(loop, std::move(listening_socket), std::bind_front(&PeerLinks::accept_socket, this)) {
  check_links();
}

PeerLinks::Link& PeerLinks::get_link(ServerId server) {
  const std::size_t index = std::to_underlying(server);
  if (index >= links_.size()) links_.resize(index + 1);
  return links_[index];
}

// When load begins, a server of a large cluster connects to hundreds of others, which must not delay its
// heartbeats. In a small cluster the handshakes of peers must not wait behind those of clients.
ConnectionOptions PeerLinks::make_connection_options(std::string peer_name) const {
  const bool is_large = addresses_.size() > max_small_cluster_server_count;
  return {.peer_name = std::move(peer_name),
          .max_frame_bytes = max_server_frame_bytes,
          .max_output_bytes = max_queued_bytes + max_server_frame_bytes,
          .connect_timeout = 1s,
          .handshake_timeout = is_large ? 10s : 3s,
          .is_handshake_throttled = is_large};
}

void PeerLinks::send_frame(ServerId server, std::string_view frame) {
  Link& link = get_link(server);
  if (!link.is_established) return queue_pending_frame(server, frame);
  if (link.connection.get_queued_byte_count() > max_queued_bytes) return;
  link.connection.send(frame);
  Activity& activity = link.activity;
  activity.silent_tick_count = activity.silent_tick_count.value_or(0);
  activity.unanswered_tick_count.reset();
  activity.idle_tick_count = 0;
}

void PeerLinks::queue_pending_frame(ServerId server, std::string_view frame) {
  Link& link = get_link(server);
  if (link.pending_byte_count < max_pending_bytes) {
    link.pending_frames.emplace_back(frame);
    link.pending_byte_count += frame.size();
  }
  if (!link.reconnect_timer.is_pending()) connect_link(server);
}

void PeerLinks::update_membership(const Membership& membership) {
  revoke_certificates(membership.revoked_certificates);
  for (std::size_t index = 0; index < membership.servers.size(); ++index) {
    if (membership.has_left(static_cast<ServerId>(index)))
      removed_servers_.insert(static_cast<ServerId>(index));
    if (index != addresses_.size()) continue;
    if (const auto address = parse_address(membership.servers[index].peer_address))
      addresses_.push_back(*address);
  }
}

void PeerLinks::connect_link(ServerId server) {
  Link& link = get_link(server);
  if (!link.connection.is_empty() || link.pending_frames.empty()) return;
  if (removed_servers_.contains(server) || std::to_underlying(server) >= addresses_.size()) {
    link = {};
    return;
  }
  link.connect_time = loop_.get_scheduler().get_time();
  link.connection = Connection::connect(loop_, tls_, addresses_[std::to_underlying(server)],
                                        make_connection_options(get_server_certificate_name(server)),
                                        {.on_frame = std::bind_front(&PeerLinks::receive_frame, this, server),
                                         .on_close = std::bind_front(&PeerLinks::close_link, this, server)});
  link.connection.send(hello_);
}

void PeerLinks::accept_socket(OrError<Descriptor> socket, const SocketAddress& remote) {
  if (!socket) return log_warning(socket.error());
  if (handshaking_connections_.size() >= addresses_.size() + max_extra_handshake_count) {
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
            if (reason.cause != CloseCause::authentication && reason.cause != CloseCause::protocol) return;
            log_warning(fmt::format("refused peer {}: {}", format_address(get_numeric_address(remote)),
                                    reason.message));
          }};
  handshaking_connections_.emplace(
      sequence,
      Connection::accept(loop_, tls_, std::move(*socket), make_connection_options(""), std::move(callbacks)));
}

// Of two simultaneous connections, both ends keep the one from the higher id. Any later connection shows that
// the peer has lost the previous one.
bool PeerLinks::keeps_own_connection(ServerId server) {
  const Link& link = get_link(server);
  return self_ > server && link.connect_time &&
         (!link.is_established ||
          loop_.get_scheduler().get_time() < *link.connect_time + simultaneous_connect_duration);
}

std::optional<ServerId> PeerLinks::adopt_connection(std::uint64_t accept_sequence) {
  Connection connection = std::move(handshaking_connections_.extract(accept_sequence).mapped());
  if (auto valid = check_certificate(connection); !valid) {
    log_warning("refused a peer: " + valid.error());
    return std::nullopt;
  }
  const std::string name = connection.get_peer_name();
  for (std::size_t index = 0; index < max_server_count; ++index) {
    const auto server = static_cast<ServerId>(index);
    if (server == self_ || name != get_server_certificate_name(server)) continue;
    if (keeps_own_connection(server)) return std::nullopt;
    connection.send(hello_);
    Link& link = get_link(server);
    link = Link{.connection = std::move(connection),
                .pending_frames = std::move(link.pending_frames),
                .pending_byte_count = link.pending_byte_count};
    return server;
  }
  log_warning(fmt::format("refused a peer: its certificate names {:?}, not another server", name));
  return std::nullopt;
}

void PeerLinks::receive_frame(ServerId server, std::string_view frame) {
  Link& link = get_link(server);
  if (link.is_established) {
    (frame.empty() ? link.activity.has_received_keepalive : link.activity.has_received_frame) = true;
    if (!frame.empty()) handler_(server, frame);
    return;
  }
  OrError<> accepted = check_certificate(link.connection);
  if (accepted) accepted = check_peer_hello(frame, hello_);
  if (!accepted) return close_link(server, {CloseCause::authentication, accepted.error()});
  link.is_established = true;
  link.reconnect_delay = {};
  link.pending_byte_count = 0;
  for (const std::string& pending_frame : std::exchange(link.pending_frames, {}))
    send_frame(server, pending_frame);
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
  // The first failure may be the refusal of a simultaneous connection, whose frames leave on the other one.
  Link next{.reconnect_delay = link.is_established && !is_rejection ? Duration{} : delay,
            .reconnect_timer = {loop_.get_scheduler(), delay, [this, server] { connect_link(server); }}};
  if (delay == min_reconnect_delay) {
    next.pending_frames = std::move(link.pending_frames);
    next.pending_byte_count = link.pending_byte_count;
  }
  link = std::move(next);
}

void PeerLinks::check_link(ServerId server) {
  Link& link = get_link(server);
  Activity& activity = link.activity;
  const std::uint64_t byte_count = link.connection.get_received_byte_count();
  const bool has_input = std::exchange(activity.received_byte_count, byte_count) != byte_count;
  // Input without a complete frame is part of a large one, whose sender also needs an answer.
  const bool has_keepalive = std::exchange(activity.has_received_keepalive, false);
  if (std::exchange(activity.has_received_frame, false) || (has_input && !has_keepalive)) {
    activity.unanswered_tick_count = activity.unanswered_tick_count.value_or(0);
    activity.idle_tick_count = 0;
  }
  if (activity.unanswered_tick_count && ++*activity.unanswered_tick_count >= max_unanswered_tick_count) {
    activity.unanswered_tick_count.reset();
    link.connection.send({});
  }
  if (!link.is_established) activity.silent_tick_count = activity.silent_tick_count.value_or(0);
  if (has_input) activity.silent_tick_count.reset();
  if (activity.silent_tick_count && ++*activity.silent_tick_count >= max_silent_tick_count) {
    close_link(server, {CloseCause::network, "the connection is silent"});
  } else if (++activity.idle_tick_count * tick_interval >= idle_timeout_) {
    close_link(server, {CloseCause::closed, "the connection is idle"});
  }
}

void PeerLinks::check_links() {
  for (std::size_t index = 0; index < links_.size(); ++index) {
    if (links_[index].connection.is_open()) check_link(static_cast<ServerId>(index));
  }
  tick_timer_ = Timer{loop_.get_scheduler(), tick_interval, [this] { check_links(); }};
}

void PeerLinks::revoke_certificates(std::vector<CertificateSerial> serials) {
  revoked_certificates_ = std::move(serials);
  for (std::size_t index = 0; index < links_.size(); ++index) {
    if (!links_[index].connection.is_open()) continue;
    if (auto valid = check_certificate(links_[index].connection); !valid)
      close_link(static_cast<ServerId>(index), {CloseCause::network, valid.error()});
  }
}

OrError<> PeerLinks::check_certificate(const Connection& connection) const {
  const CertificateSerial serial = connection.get_peer_principal().value_or(Principal{}).serial;
  if (!std::ranges::binary_search(revoked_certificates_, serial)) return {};
  return make_failure("certificate {} is revoked", format_serial(serial));
}

void PeerLinks::log_warning(std::string_view message) {
  log_.log_warning(loop_.get_scheduler().get_time(), message);
}

}  // namespace fieldlock
