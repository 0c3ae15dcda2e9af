#include "server/session/session_channel.h"

namespace fieldlock {
namespace {

Session& get_session(LeasedClient& client) {
  return static_cast<Session&>(client);  // NOLINT(cppcoreguidelines-pro-type-static-cast-downcast)
}

}  // namespace

bool is_connected_to_quorum(const ServerContext& context) {
  if (!context.cluster_map.is_active(context.mesh.get_self().server) || context.mesh.is_mute()) return false;
  // Only the voters of a shard exchange heartbeats, so the quorum of a shard is what can be expected.
  const TimePoint oldest_time = context.scheduler.get_time() - context.cluster_map.lease_duration;
  std::uint32_t heard_count = 0;
  for (std::uint32_t index = 0; index < context.cluster_map.server_count; ++index) {
    if (context.mesh.get_last_receive_time(static_cast<ServerId>(index)) > oldest_time) ++heard_count;
  }
  return heard_count > context.cluster_map.failure_tolerance;
}

void SessionChannel::announce_addresses(Session& session) {
  const Membership& membership = context_.cluster_map.membership;
  if (membership.version > 0 && session.announced_server_count < membership.servers.size()) {
    session.announced_server_count = membership.servers.size();
    sessions_.send(session, ServerAddresses{membership.get_client_addresses()});
  }
}

void SessionChannel::send_lease_update(LeasedClient& client, Duration duration) {
  Session& session = get_session(client);
  announce_addresses(session);
  const ClientLease& lease = session.lease;
  sessions_.send(session, LeaseUpdate{lease.client_sent_time, duration, lease.epoch,
                                      context_.mesh.get_recent_request_epoch(),
                                      is_connected_to_quorum(context_) && !sessions_.lacks_revocation() &&
                                          context_.scheduler.get_time() >= session.failover_advice_end});
}

std::uint64_t SessionChannel::add_revoked_key(LeasedClient& client, const GrantKey& key) {
  return sessions_.add_revoked_key(get_session(client), key);
}

bool SessionChannel::needs_flush(LeasedClient& client) {
  const Session& session = get_session(client);
  return !session.is_flush_queued && !session.unsent_revoked_keys.empty();
}

void SessionChannel::queue_flush(LeasedClient& client) { sessions_.queue_flush(get_session(client)); }

}  // namespace fieldlock
