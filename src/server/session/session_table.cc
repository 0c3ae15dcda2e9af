#include "server/session/session_table.h"

#include <algorithm>

#include "common/base/codec.h"

namespace fieldlock {
namespace {

/// An outbox of this size is sent at once. With the largest message, 4 MiB, a frame stays below its limit.
constexpr std::size_t max_outbox_bytes = std::size_t{1} << 20U;
constexpr std::size_t max_idle_outbox_capacity_bytes = std::size_t{16} << 10U;
constexpr std::size_t max_revoke_key_count = 4096;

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

std::vector<ConnectionId> SessionTable::find_revoked_sessions(const Membership& membership) const {
  std::vector<ConnectionId> connections;
  for (const auto& [connection, session] : sessions_) {
    if (!session.is_closed && membership.is_revoked(session.principal.serial))
      connections.push_back(connection);
  }
  std::ranges::sort(connections);
  return connections;
}

void SessionTable::send(Session& session, const ServerMessage& message) {
  if (session.is_closed) return;
  send_deferred(session, message);
  queue_flush(session);
}

void SessionTable::send_deferred(Session& session, const ServerMessage& message) {
  append_revoke(session);
  append_message(session, message);
}

std::uint64_t SessionTable::add_revoked_key(Session& session, const GrantKey& key) {
  if (session.unsent_revoked_keys.size() == max_revoke_key_count) append_revoke(session);
  if (!session.is_closed) session.unsent_revoked_keys.push_back(key);
  return session.sent_revoke_sequence + 1;
}

void SessionTable::queue_flush(Session& session) {
  if (!std::exchange(session.is_flush_queued, true)) flush_queue_.push_back(session.connection);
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
  append_encoded(session.outbox, message);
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
  if (session.outbox.capacity() > max_idle_outbox_capacity_bytes) session.outbox.shrink_to_fit();
}

}  // namespace fieldlock
