#include "server/session/client_leases.h"

#include <algorithm>

namespace fieldlock {
namespace {

constexpr std::size_t max_batch_frame_count = 32;
/// Also bounds a batch whose holders were all notified with other keys.
constexpr std::size_t max_batch_turn_count = 256;
/// So few holders do not wait for a round over the keys of a storm.
constexpr std::size_t max_immediate_holder_count = 4;
constexpr std::size_t max_holder_count_per_turn = 16;
/// Lets the host read input between two batches.
constexpr Duration batch_interval = 50us;

}  // namespace

ClientLeases::ClientLeases(ServerContext context, SessionTable& sessions,
                           std::function<TimePoint()> get_replica_limit)
    : context_(context), sessions_(sessions), get_replica_limit_(std::move(get_replica_limit)) {}

void ClientLeases::renew(Session& session, TimePoint client_sent_time) {
  ClientLease& lease = session.lease;
  const TimePoint now = context_.scheduler.get_time();
  if (get_release_time(lease) <= now) release_all_grants(lease);
  lease.client_sent_time = client_sent_time;
  lease.renewal_time = now;
  send_lease_update(session, compute_lease_end(lease));
}

void ClientLeases::acknowledge_revokes(Session& session, std::uint64_t revoke_sequence) {
  ClientLease& lease = session.lease;
  while (!lease.revokes.empty() && lease.revokes.front().sequence <= revoke_sequence)
    release_oldest_revoke(lease);
  if (!lease.is_limited_by_revoke) return;
  // Without this update, a client that has a revoke outstanding at every renewal would lose its lease.
  const TimePoint end_time = compute_lease_end(lease);
  if (end_time > lease.end_time) send_lease_update(session, end_time);
}

void ClientLeases::close_session(Session& session) {
  session.is_closed = true;
  if (session.lease.has_grants) {
    schedule_release(session);
  } else {
    end_session(session);
  }
}

void ClientLeases::end_session(Session& session) {
  release_all_grants(session.lease);
  sessions_.erase(session.connection);
}

bool ClientLeases::prepare_grant(Session& session, TimePoint replica_expiry) {
  ClientLease& lease = session.lease;
  const TimePoint now = context_.scheduler.get_time();
  if (lease.end_time <= now || lease.end_time > replica_expiry) {
    const TimePoint end_time = std::min(compute_lease_end(lease), replica_expiry);
    if (end_time <= now) return false;
    send_lease_update(session, end_time);
  }
  lease.has_grants = true;
  return true;
}

Session* ClientLeases::find_holder(const ClientGrant& grant) {
  Session* session = sessions_.find(grant.connection);
  const bool is_held = session != nullptr && session->lease.epoch == grant.lease_epoch &&
                       context_.scheduler.get_time() < get_release_time(session->lease);
  return is_held ? session : nullptr;
}

void ClientLeases::revoke(const ShardKey& key, std::span<const ClientGrant> grants,
                          TimePoint replica_expiry) {
  std::vector<ConnectionId> holders;
  for (const ClientGrant& grant : grants) {
    Session* session = find_holder(grant);
    if (session == nullptr) continue;
    add_revoke(*session, key, replica_expiry);
    holders.push_back(grant.connection);
  }
  revoke_count_ += holders.size();
  if (holders.empty()) return;
  revocations_[key].holder_count += holders.size();
  if (holders.size() > max_immediate_holder_count) return unnotified_holders_.push_back(std::move(holders));
  for (const ConnectionId connection : holders) sessions_.queue_flush(*sessions_.find(connection));
}

void ClientLeases::acknowledge_recall(const ShardKey& key, const RecallOrigin& origin) {
  const auto position = revocations_.find(key);
  const bool is_complete = position == revocations_.end();
  if (!is_complete && std::ranges::count(position->second.recalls, origin) == 0) {
    position->second.recalls.push_back(origin);
  }
  send_acknowledgement(key.shard, origin, is_complete);
}

bool ClientLeases::has_revocations(ShardId shard) const {
  const auto position = revocations_.lower_bound(ShardKey{shard});
  return position != revocations_.end() && position->first.shard == shard;
}

void ClientLeases::append_revoked_keys(ShardId shard, std::vector<GrantKey>& keys) const {
  for (auto position = revocations_.lower_bound(ShardKey{shard});
       position != revocations_.end() && position->first.shard == shard; ++position) {
    keys.push_back(position->first.key);
  }
}

void ClientLeases::queue_revoke_batch() {
  std::size_t frame_count = 0;
  for (std::size_t turn_count = 0; turn_count < max_batch_turn_count && frame_count < max_batch_frame_count &&
                                   !unnotified_holders_.empty();
       ++turn_count) {
    std::vector<ConnectionId> holders = std::move(unnotified_holders_.front());
    unnotified_holders_.pop_front();
    for (std::size_t count = 0; count < max_holder_count_per_turn && !holders.empty(); ++count) {
      Session* session = sessions_.find(holders.back());
      holders.pop_back();
      if (session == nullptr || session->is_flush_queued || session->unsent_revoked_keys.empty()) continue;
      sessions_.queue_flush(*session);
      ++frame_count;
    }
    if (!holders.empty()) unnotified_holders_.push_back(std::move(holders));
  }
  // The timer only wakes the host, which flushes after every run of the scheduler.
  if (!unnotified_holders_.empty()) batch_timer_ = {context_.scheduler, batch_interval, [] {}};
}

TimePoint ClientLeases::get_release_time(const ClientLease& lease) const {
  return lease.revokes.empty() ? lease.renewal_time + add_drift(context_.cluster_map.lease_duration)
                               : lease.revokes.front().release_time;
}

TimePoint ClientLeases::compute_lease_end(ClientLease& lease) const {
  const TimePoint end_time =
      std::min(lease.renewal_time + context_.cluster_map.lease_duration, get_replica_limit_());
  lease.is_limited_by_revoke = !lease.revokes.empty() && lease.revokes.front().lease_limit < end_time;
  return lease.is_limited_by_revoke ? lease.revokes.front().lease_limit : end_time;
}

bool ClientLeases::is_connected() const {
  if (!context_.cluster_map.is_active(context_.mesh.get_self().server)) return false;
  // Only the voters of a shard exchange heartbeats, so the quorum of a shard is what can be expected.
  const TimePoint oldest_time = context_.scheduler.get_time() - context_.cluster_map.lease_duration;
  std::uint32_t heard_count = 0;
  for (std::uint32_t index = 0; index < context_.cluster_map.server_count; ++index) {
    if (context_.mesh.get_last_receive_time(static_cast<ServerId>(index)) > oldest_time) ++heard_count;
  }
  return heard_count > context_.cluster_map.failure_tolerance;
}

void ClientLeases::send_lease_update(Session& session, TimePoint end_time) {
  const Membership& membership = context_.cluster_map.membership;
  if (membership.version > 0 && session.announced_server_count < membership.servers.size()) {
    session.announced_server_count = membership.servers.size();
    sessions_.send(session, ServerAddresses{membership.get_client_addresses()});
  }
  ClientLease& lease = session.lease;
  lease.end_time = end_time;
  // The client counts from when it sent the renewal, which precedes renewal_time.
  const Duration duration = std::max(end_time, lease.renewal_time) - lease.renewal_time;
  sessions_.send(session,
                 LeaseUpdate{lease.client_sent_time, duration, lease.epoch, context_.mesh.get_request_epoch(),
                             is_connected() && context_.scheduler.get_time() >= session.failover_advice_end});
}

void ClientLeases::add_revoke(Session& session, const ShardKey& key, TimePoint replica_expiry) {
  ClientLease& lease = session.lease;
  const Duration duration = context_.cluster_map.lease_duration;
  const TimePoint lease_limit = std::min(lease.renewal_time + duration, replica_expiry);
  for (auto earlier = lease.revokes.rbegin();
       earlier != lease.revokes.rend() && earlier->lease_limit > lease_limit; ++earlier) {
    earlier->lease_limit = lease_limit;
  }
  lease.revokes.push_back({sessions_.add_revoked_key(session, key.key), key, lease_limit,
                           lease.renewal_time + add_drift(duration)});
  if (lease.revokes.size() == 1) schedule_release(session);
}

void ClientLeases::release_oldest_revoke(ClientLease& lease) {
  const auto position = revocations_.find(lease.revokes.front().key);
  lease.revokes.pop_front();
  if (--position->second.holder_count > 0) return;
  for (const RecallOrigin& origin : position->second.recalls)
    send_acknowledgement(position->first.shard, origin, true);
  revocations_.erase(position);
}

void ClientLeases::release_all_grants(ClientLease& lease) {
  if (!std::exchange(lease.has_grants, false)) return;
  ++lease.epoch;
  lease.end_time = TimePoint::min();
  while (!lease.revokes.empty()) release_oldest_revoke(lease);
}

void ClientLeases::schedule_release(Session& session) {
  // Release times never decrease, so an acknowledgement leaves the timer alone, and it fires early.
  if (session.lease.release_timer.is_pending()) return;
  const auto release_if_due = [this, &session] {
    if (session.lease.revokes.empty() && !session.is_closed) return;
    if (context_.scheduler.get_time() < get_release_time(session.lease)) {
      schedule_release(session);
      return;
    }
    if (!session.lease.revokes.empty()) context_.counters.record("session.lease_expired_during_revoke");
    release_all_grants(session.lease);
    if (session.is_closed) sessions_.erase(session.connection);
  };
  session.lease.release_timer = {context_.scheduler, get_release_time(session.lease), release_if_due};
}

void ClientLeases::send_acknowledgement(ShardId shard, const RecallOrigin& origin, bool is_complete) {
  context_.mesh.send(origin.server, Channel::issuer,
                     IssuerMessage{shard, origin.term, RecallAcknowledgement{origin.recall_id, is_complete}});
}

}  // namespace fieldlock
