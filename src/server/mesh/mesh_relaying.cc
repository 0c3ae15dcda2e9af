// The part of Mesh that sends frames through relays, and forwards those of other servers.

#include "common/base/overloaded.h"
#include "server/mesh/mesh.h"

namespace fieldlock {

void Mesh::configure_relays(const ClusterMap& cluster_map, const std::set<ServerId>& neighbors) {
  if (relays_ != nullptr) relays_->configure(cluster_map, neighbors);
  if (detours_ != nullptr) detours_->set_members(cluster_map.get_members());
}

void Mesh::send_relay_message(ServerId server, const RelayMessage& message) {
  send(server, Channel::relay, message);
  peers_[std::to_underlying(server)].has_relay_message = true;
}

bool Mesh::relay_frame(ServerId server) {
  PeerState& peer = peers_[std::to_underlying(server)];
  if (relays_ == nullptr || peer.has_relay_message) return false;
  const std::optional<ServerId> relay = relays_->select_relay(server);
  if (!relay) return false;
  send_relay_message(*relay, RelayedFrame{self_.server, server, peer.outbox});
  peer.outbox.clear();
  return true;
}

void Mesh::prepare_relayed_frames() {
  relays_->update_load();
  // The relays that are appended to pending_servers_ meanwhile get direct frames.
  const std::size_t server_count = relays_->is_relaying() ? pending_servers_.size() : 0;
  for (std::size_t index = 0; index < server_count; ++index) {
    const ServerId server = pending_servers_[index];
    if (peers_[std::to_underlying(server)].send_deadline <= scheduler_.get_time()) relay_frame(server);
  }
  while (const std::optional<ServerId> server = relays_->take_due_probe())
    send_relay_message(*server, LinkProbe{scheduler_.get_time()});
}

bool Mesh::receive_relay_message(ServerId sender, Decoder& decoder, const Handler& handler) {
  RelayMessage decoded;
  if (relays_ == nullptr || !decoder.read(decoded)) return false;
  return std::visit(
      Overloaded{[&](RelayedFrame& relayed) { return receive_relayed_frame(sender, relayed, handler); },
                 [&](LinkProbe& probe) {
                   send_relay_message(sender, relays_->answer_probe(probe));
                   return true;
                 },
                 [&](LinkStatus& status) {
                   relays_->handle_status(sender, std::move(status));
                   return true;
                 }},
      decoded);
}

bool Mesh::receive_relayed_frame(ServerId sender, const RelayedFrame& relayed, const Handler& handler) {
  if (relayed.destination == self_.server)
    return receive_frame(relayed.origin, relayed.frame, Path::relayed, handler);
  if (relayed.origin != sender || std::to_underlying(relayed.destination) >= peers_.size()) return false;
  send_relay_message(relayed.destination, relayed);
  relays_->record_forwarded_frame(relayed.destination);
  return true;
}

}  // namespace fieldlock
