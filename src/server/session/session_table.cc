#include "server/session/session_table.h"

#include <algorithm>

#include "common/base/codec.h"

namespace fieldlock {
namespace {

/// An outbox of this size is sent at once. With the largest message, 4 MiB, a frame stays below its limit.
constexpr std::size_t max_outbox_bytes = std::size_t{1} << 20U;
constexpr std::size_t max_idle_outbox_capacity_bytes = std::size_t{16} << 10U;
constexpr std::size_t max_revoke_key_count = 4096;
/// From this round interval on, the network's queues delay a result more than a wait for a shared frame does.
/// See journal/cluster-latency.md.
constexpr Duration min_congested_round_interval = 3ms;
constexpr std::size_t min_congested_batched_call_count = 2;

Duration get_frame_interval(const Session& session, Duration round_interval) {
  if (round_interval >= min_congested_round_interval &&
      session.call_count >= min_congested_batched_call_count)
    return round_interval * 3 / 2;
  return session.call_count >= SessionTable::min_batched_call_count ? round_interval : 0s;
}

}  // namespace

Session* SessionTable::find(ConnectionId connection) {
  const auto position = sessions_.find(connection);
  return position == sessions_.end() ? nullptr : &position->second;
}

Session& SessionTable::find_or_add(ConnectionId connection) {
  Session& session = sessions_[connection];
  session.connection = connection;
  return session;
}

bool SessionTable::is_revoked(const Session& session) const {
  const CertificateSerial serial = session.principal.serial;
  return context_.cluster_map.membership.is_revoked(serial) ||
         std::ranges::binary_search(fetched_revocations_, serial);
}

bool SessionTable::lacks_revocation() const {
  return context_.mesh.get_peer_revocation_count() >
         std::max(context_.cluster_map.membership.revoked_certificates.size(), fetched_revocations_.size());
}

std::vector<ConnectionId> SessionTable::find_revoked_sessions() const {
  std::vector<ConnectionId> connections;
  for (const auto& [connection, session] : sessions_) {
    if (!session.is_closed && is_revoked(session)) connections.push_back(connection);
  }
  std::ranges::sort(connections);
  return connections;
}

void SessionTable::send(Session& session, const ServerMessage& message, Duration min_frame_interval) {
  if (session.is_closed) return;
  append_without_flush(session, message);
  queue_flush(session, min_frame_interval);
}

void SessionTable::append_without_flush(Session& session, const ServerMessage& message) {
  append_revoke(session);
  append_message(session, message);
}

std::uint64_t SessionTable::add_revoked_key(Session& session, const GrantKey& key) {
  if (session.unsent_revoked_keys.size() == max_revoke_key_count) append_revoke(session);
  if (!session.is_closed) session.unsent_revoked_keys.push_back(key);
  return session.sent_revoke_sequence + 1;
}

void SessionTable::queue_flush(Session& session, Duration min_frame_interval) {
  if (session.is_flush_queued) return;
  min_frame_interval =
      std::max(min_frame_interval, get_frame_interval(session, context_.mesh.get_round_interval()));
  const auto add_to_queue = [this, &session] {
    if (!std::exchange(session.is_flush_queued, true)) flush_queue_.push_back(session.connection);
  };
  const TimePoint flush_time = session.last_frame_time + min_frame_interval;
  if (flush_time <= context_.scheduler.get_time()) return add_to_queue();
  if (flush_time >= session.flush_time) return;
  session.flush_time = flush_time;
  session.flush_timer = {context_.scheduler, flush_time, add_to_queue};
}

void SessionTable::flush() {
  for (const ConnectionId connection : flush_queue_) {
    Session* session = find(connection);
    if (session == nullptr) continue;
    session->is_flush_queued = false;
    append_revoke(*session);
    send_frame(*session);
  }
  flush_queue_.clear();
}

void SessionTable::close_connection(Session& session) {
  send_frame(session);
  transport_.close_client(session.connection);
}

void SessionTable::append_message(Session& session, const ServerMessage& message) {
  if (session.outbox.size() >= max_outbox_bytes) send_frame(session);
  append_encoded(session.outbox, message, session.send_version);
}

void SessionTable::append_revoke(Session& session) {
  if (session.unsent_revoked_keys.empty()) return;
  append_message(session,
                 Revoke{++session.sent_revoke_sequence, std::exchange(session.unsent_revoked_keys, {})});
}

void SessionTable::send_frame(Session& session) {
  if (!session.outbox.empty() && !session.is_closed)
    transport_.send_to_client(session.connection, session.outbox);
  session.outbox.clear();
  session.last_frame_time = context_.scheduler.get_time();
  session.flush_time = TimePoint::max();
  session.flush_timer.cancel();
  if (session.outbox.capacity() > max_idle_outbox_capacity_bytes) session.outbox.shrink_to_fit();
}

}  // namespace fieldlock
