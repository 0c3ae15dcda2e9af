#include "server/mesh/relay_routes.h"

#include <algorithm>

#include "server/mesh/relay_grid.h"

namespace fieldlock {
namespace {

/// A failed relay then costs at most two renewals in a row, after which a lease is still long enough for
/// grants.
constexpr int link_timeout_count_per_lease = 6;
constexpr int probe_count_per_link_timeout = 4;
constexpr Duration load_window = 200ms;

}  // namespace

RelayRoutes::RelayRoutes(Scheduler& scheduler, Counters& counters, ServerId self, const RelayOptions& options)
    : scheduler_(scheduler),
      counters_(counters),
      self_(self),
      options_(options),
      window_start_(scheduler.get_time()) {}

void RelayRoutes::configure(const ClusterMap& cluster_map, const std::set<ServerId>& neighbors) {
  // In the order of their shards, which puts most neighbors in one row.
  std::vector<ServerId> servers;
  for (std::uint32_t index = 0; index < cluster_map.get_active_server_count(); ++index)
    servers.push_back(cluster_map.get_preferred_leader(static_cast<ShardId>(index)));
  const auto own_index = static_cast<std::size_t>(std::ranges::find(servers, self_) - servers.begin());
  is_enabled_ = servers.size() >= options_.min_server_count && own_index < servers.size();
  is_relaying_ = is_relaying_ && is_enabled_;
  link_timeout_ = cluster_map.lease_duration / link_timeout_count_per_lease;
  probed_servers_.clear();
  for (PeerState& peer : peers_) peer.relays.clear();
  if (!is_enabled_) return;
  for (std::size_t index = 0; index < servers.size(); ++index) {
    PeerState& peer = get_peer(servers[index]);
    peer.is_neighbor = options_.exempts_neighbors && neighbors.contains(servers[index]);
    if (peer.is_neighbor) continue;
    for (const std::size_t relay_index : find_relay_indexes(servers.size(), own_index, index))
      peer.relays.push_back(servers[relay_index]);
  }
}

void RelayRoutes::update_load() {
  const Duration duration = scheduler_.get_time() - window_start_;
  if (!is_enabled_ || duration < load_window) return;
  // The return to direct frames overtakes the relayed ones, which are then lost, so it needs a lower rate.
  const std::uint32_t min_rate = options_.min_messages_per_second / (is_relaying_ ? 4 : 1);
  const bool is_relaying = std::exchange(window_message_count_, 0) * 1s >= min_rate * duration;
  if (std::exchange(is_relaying_, is_relaying) != is_relaying)
    counters_.record(is_relaying ? "mesh.relaying_started" : "mesh.relaying_stopped");
  window_start_ = scheduler_.get_time();
}

std::optional<ServerId> RelayRoutes::select_relay(ServerId destination) {
  const PeerState& peer = get_peer(destination);
  if (!is_relaying_ || peer.relays.empty()) return std::nullopt;
  for (const ServerId relay : peer.relays) {
    request_probe(relay);
    if (!can_relay(relay, destination)) continue;
    ++relayed_frame_count_;
    return relay;
  }
  ++fallback_frame_count_;
  return std::nullopt;
}

bool RelayRoutes::can_relay(ServerId relay, ServerId destination) {
  const PeerState& peer = get_peer(relay);
  return peer.answered_probe_time > scheduler_.get_time() - link_timeout_ &&
         std::ranges::find(peer.silent_servers, destination) == peer.silent_servers.end();
}

void RelayRoutes::record_forwarded_frame(ServerId destination) {
  ++forwarded_frame_count_;
  request_probe(destination);
}

void RelayRoutes::request_probe(ServerId server) {
  PeerState& peer = get_peer(server);
  const TimePoint now = scheduler_.get_time();
  if (peer.last_probe_time > now - link_timeout_ / probe_count_per_link_timeout) return;
  peer.last_probe_time = now;
  peer.unanswered_since = peer.unanswered_since.value_or(now);
  probed_servers_.insert(server);
  due_probes_.push_back(server);
}

std::optional<ServerId> RelayRoutes::take_due_probe() {
  if (due_probes_.empty()) return std::nullopt;
  const ServerId server = due_probes_.back();
  due_probes_.pop_back();
  get_peer(server).last_probe_time = scheduler_.get_time();
  return server;
}

LinkStatus RelayRoutes::answer_probe(const LinkProbe& probe) {
  LinkStatus status{probe.sent_time};
  for (const ServerId server : probed_servers_) {
    const std::optional<TimePoint> since = get_peer(server).unanswered_since;
    if (since && *since <= scheduler_.get_time() - link_timeout_) status.silent_servers.push_back(server);
  }
  // No frame is forwarded to a silent server, so nothing else would notice its return.
  for (const ServerId server : status.silent_servers) request_probe(server);
  return status;
}

void RelayRoutes::handle_status(ServerId sender, LinkStatus status) {
  PeerState& peer = get_peer(sender);
  // The status may answer an earlier process of this server, whose clock was another.
  if (status.probe_time > peer.last_probe_time || status.probe_time <= peer.answered_probe_time) return;
  peer.answered_probe_time = status.probe_time;
  peer.unanswered_since.reset();
  if (!status.silent_servers.empty() && peer.silent_servers.empty()) counters_.record("mesh.silent_link");
  peer.silent_servers = std::move(status.silent_servers);
}

}  // namespace fieldlock
