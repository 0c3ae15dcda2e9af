#include "server/replication/peer_directory.h"

namespace fieldlock {

PeerDirectory::PeerDirectory(ServerContext context, const RaftTiming& timing, std::size_t group_count)
    : scheduler_(context.scheduler), timing_(timing), peers_(max_server_count), leaders_(group_count) {}

bool PeerDirectory::handle_status(ServerId server, const ServerStatus& status) {
  if (std::ranges::any_of(status.led_shards, [&](const LedShard& led) {
        return std::to_underlying(led.shard) >= leaders_.size();
      }))
    return false;
  PeerState& peer = peers_.at(std::to_underlying(server));
  if (!status.can_lead || !is_heard(server)) peer.can_lead_since = TimePoint::max();
  if (status.can_lead) peer.can_lead_since = std::min(peer.can_lead_since, scheduler_.get_time());
  if (status.is_store_lagging) peer.store_lag_time = scheduler_.get_time();
  peer.status_time = scheduler_.get_time();
  peer.membership_version = status.membership_version;
  peer.disk_state = status.disk_state;
  peer.has_deferred_damage = status.has_deferred_damage;
  peer.sync_duration = status.sync_duration;
  peer.hears_self = status.hears_receiver;
  for (const LedShard& led : peer.led_shards) {
    std::optional<KnownLeader>& leader = leaders_[std::to_underlying(led.shard)];
    if (leader && leader->server == server) leader.reset();
  }
  peer.led_shards = status.led_shards;
  for (const LedShard& led : peer.led_shards) {
    const std::optional<KnownLeader> leader = find_leader(led.shard);
    if (!leader || leader->term < led.term) leaders_[std::to_underlying(led.shard)] = {server, led.term};
  }
  return true;
}

std::optional<KnownLeader> PeerDirectory::find_leader(ShardId shard) const {
  const std::optional<KnownLeader>& leader = leaders_.at(std::to_underlying(shard));
  return leader && is_heard(leader->server) ? leader : std::nullopt;
}

bool PeerDirectory::is_settled(ShardId shard, std::uint64_t membership_version) const {
  const std::optional<KnownLeader> leader = find_leader(shard);
  if (!leader) return false;
  const PeerState& peer = get_peer(leader->server);
  return peer.membership_version == membership_version &&
         std::ranges::any_of(peer.led_shards,
                             [&](const LedShard& led) { return led.shard == shard && led.is_settled; });
}

bool PeerDirectory::is_heard(ServerId server) const {
  return scheduler_.get_time() < get_peer(server).status_time + timing_.get_silence_timeout();
}

bool PeerDirectory::is_connected(ServerId server) const {
  return is_heard(server) && get_peer(server).hears_self;
}

bool PeerDirectory::has_healthy_store(ServerId server) const {
  // Stores that are slow for a common reason finish their checkpoints some seconds apart.
  constexpr Duration min_healthy_duration = 5s;
  return is_heard(server) && get_peer(server).store_lag_time <= scheduler_.get_time() - min_healthy_duration;
}

DiskState PeerDirectory::get_disk_state(ServerId server) const {
  return is_heard(server) ? get_peer(server).disk_state : DiskState::normal;
}

bool PeerDirectory::can_lead(ServerId server) const {
  return is_connected(server) &&
         get_peer(server).can_lead_since <= scheduler_.get_time() - timing_.promise_duration;
}

}  // namespace fieldlock
