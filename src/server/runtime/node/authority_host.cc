#include "server/runtime/node/authority_host.h"

#include <algorithm>

namespace fieldlock {

void AuthorityHost::on_leadership_acquired(ShardId shard, ShardLog& log) {
  check(authorities_.try_emplace(shard, environment_, shard, log).second,
        "a shard has one authority at a time");
  recovering_shards_.push_back(shard);
}

void AuthorityHost::on_leadership_lost(ShardId shard) {
  if (Authority* authority = find_authority(shard)) authority->refuse_unanswered_requests();
  authorities_.erase(shard);
  std::erase(recovering_shards_, shard);
}

void AuthorityHost::on_progress(ShardId shard) {
  if (Authority* authority = find_authority(shard)) authority->handle_progress();
}

Authority* AuthorityHost::find_authority(ShardId shard) {
  const auto position = authorities_.find(shard);
  return position == authorities_.end() ? nullptr : &position->second;
}

void AuthorityHost::receive(Peer sender, ShardRequest& request) {
  Authority* authority = find_authority(request.shard);
  const bool is_serving = authority != nullptr && authority->is_serving();
  if (is_serving && authority->get_term() == request.term) {
    authority->receive(sender, std::move(request));
    return;
  }
  // Only the peer loop knows the leaders.
  MeshEndpoint& mesh = environment_.context.mesh;
  mesh.post(peer_loop, [this, &peer_endpoint = mesh.get_sibling(peer_loop), sender, shard = request.shard,
                        request_id = request.request_id,
                        serving_term = is_serving ? authority->get_term() : Term{}] {
    NotLeader hint;
    const std::optional<KnownLeader> leader = callbacks_.find_leader(shard);
    if (leader && (leader->server != peer_endpoint.get_self().server || leader->term == serving_term))
      hint = {leader->server, leader->term};
    peer_endpoint.send(sender, Channel::shard_reply, ShardReply{request_id, sender.incarnation, hint});
  });
}

void AuthorityHost::receive(Peer sender, const IssuerMessage& message) {
  if (Authority* authority = find_authority(message.shard)) authority->receive(sender, message);
}

void AuthorityHost::flush() {
  for (auto& [shard, authority] : authorities_) authority.flush();
}

void AuthorityHost::report_recovered_authorities() {
  std::erase_if(recovering_shards_, [this](ShardId shard) {
    const Authority& authority = authorities_.at(shard);
    if (!authority.is_serving() && !authority.is_restoring()) return false;
    const AuthorityState state = authority.is_serving() ? AuthorityState::serving : AuthorityState::restoring;
    environment_.context.mesh.post(peer_loop, [this, shard, term = authority.get_term(), state] {
      callbacks_.on_recovered(shard, term, state);
    });
    return true;
  });
}

void AuthorityHost::query_shards(const PeerQuery& query, PeerAnswer& answer) {
  for (auto& [shard, authority] : authorities_) {
    if (authority.is_serving()) authority.get_inspector().answer_query(query, answer);
  }
}

std::vector<std::string> AuthorityHost::list_store_warnings() {
  const Authority* authority = find_authority(get_home_shard(root_inode));
  return authority != nullptr ? authority->list_store_warnings() : std::vector<std::string>{};
}

bool AuthorityHost::is_quiescent() const {
  return std::ranges::all_of(authorities_, [](const auto& element) { return element.second.is_quiescent(); });
}

}  // namespace fieldlock
