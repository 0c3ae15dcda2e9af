#include "server/locking/holder/client_leases.h"

#include <algorithm>

namespace fieldlock {
namespace {

/// In work units: a frame to a client, with its acknowledgement.
constexpr std::size_t frame_cost = 16;

}  // namespace

ClientLeases::ClientLeases(ServerContext context, ClientChannel* channel,
                           std::size_t max_immediate_holder_count,
                           std::function<TimePoint()> get_server_lease_limit)
    : context_(context),
      channel_(channel),
      max_immediate_holder_count_(max_immediate_holder_count),
      get_server_lease_limit_(std::move(get_server_lease_limit)) {}

void ClientLeases::renew(LeasedClient& client, TimePoint client_sent_time) {
  ClientLease& lease = client.lease;
  const TimePoint now = context_.scheduler.get_time();
  if (get_release_time(lease) <= now) release_all_grants(lease);
  lease.client_sent_time = client_sent_time;
  lease.renewal_time = now;
  send_lease_update(client, compute_lease_end(lease));
}

void ClientLeases::acknowledge_revokes(LeasedClient& client, std::uint64_t revoke_sequence) {
  ClientLease& lease = client.lease;
  while (!lease.revokes.empty() && lease.revokes.front().sequence <= revoke_sequence)
    release_oldest_revoke(lease);
  if (!lease.is_limited_by_revoke) return;
  // Without this update, a client that has a revoke outstanding at every renewal would lose its lease.
  const TimePoint end_time = compute_lease_end(lease);
  if (end_time > lease.end_time) send_lease_update(client, end_time);
}

void ClientLeases::close_session(LeasedClient& client) {
  client.is_closed = true;
  if (client.lease.has_grants) {
    schedule_release(client);
  } else {
    end_session(client);
  }
}

void ClientLeases::end_session(LeasedClient& client) {
  release_all_grants(client.lease);
  channel_->erase_client(client.connection);
}

bool ClientLeases::prepare_grant(LeasedClient& client, TimePoint server_lease_expiry) {
  ClientLease& lease = client.lease;
  const TimePoint now = context_.scheduler.get_time();
  if (lease.end_time <= now || lease.end_time > server_lease_expiry) {
    const TimePoint end_time = std::min(compute_lease_end(lease), server_lease_expiry);
    if (end_time <= now) return false;
    send_lease_update(client, end_time);
  }
  lease.has_grants = true;
  return true;
}

LeasedClient* ClientLeases::find_holder(const ClientGrant& grant) {
  LeasedClient* client = channel_->find_client(grant.connection);
  const bool is_held = client != nullptr && client->lease.epoch == grant.lease_epoch &&
                       context_.scheduler.get_time() < get_release_time(client->lease);
  return is_held ? client : nullptr;
}

void ClientLeases::revoke(const ShardKey& key, std::span<const ClientGrant> grants,
                          TimePoint server_lease_expiry) {
  std::vector<ConnectionId> holders;
  for (const ClientGrant& grant : grants) {
    LeasedClient* client = find_holder(grant);
    if (client == nullptr) continue;
    add_revoke(*client, key, server_lease_expiry);
    holders.push_back(grant.connection);
  }
  revoke_count_ += holders.size();
  if (holders.empty()) return;
  revocations_[key].holder_count += holders.size();
  if (holders.size() > max_immediate_holder_count_) return tasks_.spawn(notify_holders(std::move(holders)));
  for (const ConnectionId connection : holders) channel_->queue_flush(*channel_->find_client(connection));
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

// Each key is a flow. A frame carries all keys of its client, so most holders of a storm's keys need none.
Task<> ClientLeases::notify_holders(std::vector<ConnectionId> holders) {
  const std::uint64_t flow_id = ++notification_count_;
  const auto find_unnotified = [this](ConnectionId connection) {
    LeasedClient* client = channel_->find_client(connection);
    return client != nullptr && channel_->needs_flush(*client) ? client : nullptr;
  };
  for (const ConnectionId connection : holders) {
    if (find_unnotified(connection) == nullptr) continue;
    co_await context_.scheduler.get_work_queue().wait_for_turn(WorkClass::revoke, flow_id, frame_cost);
    if (LeasedClient* client = find_unnotified(connection)) channel_->queue_flush(*client);
  }
}

TimePoint ClientLeases::get_release_time(const ClientLease& lease) const {
  return lease.revokes.empty() ? lease.renewal_time + add_drift(context_.cluster_map.lease_duration)
                               : lease.revokes.front().release_time;
}

TimePoint ClientLeases::compute_lease_end(ClientLease& lease) const {
  const TimePoint end_time =
      std::min(lease.renewal_time + context_.cluster_map.lease_duration, get_server_lease_limit_());
  lease.is_limited_by_revoke = !lease.revokes.empty() && lease.revokes.front().lease_limit < end_time;
  return lease.is_limited_by_revoke ? lease.revokes.front().lease_limit : end_time;
}

void ClientLeases::send_lease_update(LeasedClient& client, TimePoint end_time) {
  ClientLease& lease = client.lease;
  lease.end_time = end_time;
  // The client counts from when it sent the renewal, which precedes renewal_time.
  channel_->send_lease_update(client, std::max(end_time, lease.renewal_time) - lease.renewal_time);
}

void ClientLeases::add_revoke(LeasedClient& client, const ShardKey& key, TimePoint server_lease_expiry) {
  ClientLease& lease = client.lease;
  const Duration duration = context_.cluster_map.lease_duration;
  const TimePoint lease_limit = std::min(lease.renewal_time + duration, server_lease_expiry);
  for (auto earlier = lease.revokes.rbegin();
       earlier != lease.revokes.rend() && earlier->lease_limit > lease_limit; ++earlier) {
    earlier->lease_limit = lease_limit;
  }
  lease.revokes.push_back({channel_->add_revoked_key(client, key.key), key, lease_limit,
                           lease.renewal_time + add_drift(duration)});
  if (lease.revokes.size() == 1) schedule_release(client);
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

void ClientLeases::schedule_release(LeasedClient& client) {
  // Release times never decrease, so an acknowledgement leaves the timer alone, and it fires early.
  if (client.lease.release_timer.is_pending()) return;
  const auto release_if_due = [this, &client] {
    if (client.lease.revokes.empty() && !client.is_closed) return;
    if (context_.scheduler.get_time() < get_release_time(client.lease)) {
      schedule_release(client);
      return;
    }
    if (!client.lease.revokes.empty()) context_.counters.record("session.lease_expired_during_revoke");
    release_all_grants(client.lease);
    if (client.is_closed) channel_->erase_client(client.connection);
  };
  client.lease.release_timer = {context_.scheduler, get_release_time(client.lease), release_if_due};
}

void ClientLeases::send_acknowledgement(ShardId shard, const RecallOrigin& origin, bool is_complete) {
  context_.mesh.send(origin.server, Channel::issuer,
                     IssuerMessage{shard, origin.term, RecallAcknowledgement{origin.recall_id, is_complete}});
}

}  // namespace fieldlock
