#include "server/runtime/client_connections.h"

#include "common/base/codec.h"
#include "common/protocol/client_messages.h"
#include "common/protocol/cluster_map.h"

namespace fieldlock {
namespace {

constexpr Duration hello_timeout = 30s;
/// Less output of a connection does not count toward the budget.
constexpr std::size_t min_backlog_bytes = std::size_t{64} << 10U;
constexpr Duration backlog_check_interval = 100ms;

bool starts_administrative_call(std::string_view first_frame) {
  Decoder decoder{first_frame};
  ClientMessage hello;
  ClientMessage message;
  if (!decoder.read(hello) || !std::holds_alternative<Hello>(hello)) return false;
  decoder.set_version(std::get<Hello>(hello).version);
  if (!decoder.read(message) || !std::holds_alternative<Call>(message)) return false;
  const CallBody& body = std::get<Call>(message).body;
  return std::holds_alternative<StatusCall>(body) || std::holds_alternative<DeclareLostCall>(body) ||
         std::holds_alternative<ChangeMembershipCall>(body) || std::holds_alternative<InspectCall>(body) ||
         std::holds_alternative<MaintenanceCall>(body) || std::holds_alternative<DemoteCall>(body);
}

}  // namespace

void ClientConnections::send_frame(ConnectionId id, std::string_view frame) {
  const auto position = connections_.find(id);
  if (position == connections_.end()) return;
  position->second.send(frame);
  if (position->second.get_queued_byte_count() < min_backlog_bytes) return;
  backlogged_connections_.insert(id);
  if (!backlog_timer_.is_pending())
    backlog_timer_ = {loop_.get_scheduler(), backlog_check_interval, [this] { check_backlogs(); }};
}

void ClientConnections::check_backlogs() {
  PartialFrameBudget budget;
  std::erase_if(backlogged_connections_, [&](ConnectionId id) {
    const auto certificate = certificates_.find(id);
    const std::size_t byte_count =
        certificate != certificates_.end() ? connections_.at(id).get_queued_byte_count() : 0;
    if (byte_count < min_backlog_bytes) return true;
    budget.set_byte_count(certificate->second, id, byte_count);
    return false;
  });
  while (const std::optional<ConnectionId> excess = budget.find_excess_connection()) {
    const CertificateSerial certificate = certificates_.at(*excess);
    log_warning(
        fmt::format("closed a client with certificate {}: unread replies exceed the limit of {} bytes",
                    format_serial(certificate), PartialFrameBudget::max_byte_count));
    budget.set_byte_count(certificate, *excess, 0);
    remove_connection(*excess);
  }
}

void ClientConnections::close_connection(ConnectionId id) {
  if (const auto position = connections_.find(id); position != connections_.end()) position->second.close();
}

void ClientConnections::add_connection(ConnectionId id, Descriptor socket, const SocketAddress& remote) {
  ++connection_count_;
  loop_.post([this, id, socket = std::move(socket), remote]() mutable {
    adopt_socket(id, std::move(socket), remote);
  });
}

void ClientConnections::add_overflow_connection(ConnectionId id, Descriptor socket,
                                                const SocketAddress& remote, std::size_t max_overflow_count) {
  // After the limit was lowered, the open sessions alone can exceed it.
  if (unclassified_connections_.size() + administrative_connections_.size() >= max_overflow_count &&
      !evict_unclassified_connection())
    return;
  ++connection_count_;
  unclassified_connections_.insert(id);
  adopt_socket(id, std::move(socket), remote);
}

void ClientConnections::adopt_socket(ConnectionId id, Descriptor socket, const SocketAddress& remote) {
  ConnectionCallbacks callbacks{
      .on_open = [this, id] { admit_connection(id); },
      .on_frame =
          [this, id](std::string_view frame) {
            if (!unclassified_connections_.contains(id) || classify_overflow_connection(id, frame))
              callbacks_.on_frame(id, frame);
          },
      .on_close =
          [this, id, remote](const CloseReason& reason) {
            if (reason.cause == CloseCause::authentication || reason.cause == CloseCause::protocol) {
              log_warning(fmt::format("closed client {}: {}", format_address(get_numeric_address(remote)),
                                      reason.message));
            }
            remove_connection(id);
          },
      .on_partial_frame = [this, id](std::size_t byte_count) { record_partial_frame(id, byte_count); }};
  ConnectionOptions options{.max_frame_bytes = max_client_frame_bytes, .first_frame_timeout = hello_timeout};
  connections_.emplace(
      id, Connection::accept(loop_, tls_, std::move(socket), std::move(options), std::move(callbacks)));
}

void ClientConnections::admit_connection(ConnectionId id) {
  Connection& connection = connections_.at(id);
  std::optional<Principal> principal = connection.get_peer_principal();
  if (principal && principal->role != Role::server) {
    certificates_.emplace(id, principal->serial);
    return callbacks_.on_connect(id, std::move(*principal));
  }
  log_warning(
      fmt::format("refused a client: the certificate {:?} is not a client's", connection.get_peer_name()));
  connection.close();
}

bool ClientConnections::evict_unclassified_connection() {
  if (unclassified_connections_.empty()) return false;
  remove_connection(*unclassified_connections_.begin());
  return true;
}

bool ClientConnections::classify_overflow_connection(ConnectionId id, std::string_view first_frame) {
  if (starts_administrative_call(first_frame)) {
    unclassified_connections_.erase(id);
    administrative_connections_.insert(id);
    send_frame(id, encode(ServerMessage{ConnectionLimitNotice{}}));
    return true;
  }
  send_frame(id,
             encode(ServerMessage{Rejection{"the server is at its descriptor limit, and refuses new sessions",
                                            RejectionCause::connection_limit}}));
  close_connection(id);
  return false;
}

void ClientConnections::record_partial_frame(ConnectionId id, std::size_t byte_count) {
  partial_frames_.set_byte_count(certificates_.at(id), id, byte_count);
  while (const std::optional<ConnectionId> excess = partial_frames_.find_excess_connection()) {
    log_warning(
        fmt::format("closed a client with certificate {}: incomplete frames exceed the limit of {} bytes",
                    format_serial(certificates_.at(*excess)), PartialFrameBudget::max_byte_count));
    remove_connection(*excess);
  }
}

void ClientConnections::remove_connection(ConnectionId id) {
  if (const auto certificate = certificates_.extract(id))
    partial_frames_.set_byte_count(certificate.mapped(), id, 0);
  unclassified_connections_.erase(id);
  administrative_connections_.erase(id);
  connection_count_ -= connections_.erase(id);
  callbacks_.on_disconnect(id);
}

void ClientConnections::log_warning(std::string_view message) {
  log_.log_warning(loop_.get_scheduler().get_time(), message);
}

}  // namespace fieldlock
