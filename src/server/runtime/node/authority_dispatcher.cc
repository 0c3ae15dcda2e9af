#include "server/runtime/node/authority_dispatcher.h"

#include <functional>
#include <utility>

namespace fieldlock {

AuthorityDispatcher::AuthorityDispatcher(ServerContext context, const std::vector<AuthorityHost*>& hosts)
    : context_(context), local_host_(*hosts.front()) {
  for (const LoopId loop : context.mesh.get_layout().shard_loops) {
    if (loop == peer_loop || bridges_.contains(loop)) continue;
    AuthorityHost& host = *hosts.at(std::to_underlying(loop));
    const ServerContext& host_context = host.get_context();
    bridges_.try_emplace(loop, host, host_context.scheduler,
                         std::bind_front(&MeshEndpoint::post, &context.mesh, loop),
                         std::bind_front(&MeshEndpoint::post, &host_context.mesh, peer_loop));
  }
}

ShardLogBridge* AuthorityDispatcher::find_bridge(ShardId shard) {
  const auto position = bridges_.find(context_.mesh.get_layout().get_shard_loop(shard));
  return position == bridges_.end() ? nullptr : &position->second;
}

void AuthorityDispatcher::start_authority(ShardReplica& replica) {
  const ShardId shard = replica.get_shard();
  authorities_[shard] = {.term = replica.get_term()};
  if (ShardLogBridge* bridge = find_bridge(shard)) return bridge->begin_term(replica);
  local_host_.on_leadership_acquired(shard, replica);
}

void AuthorityDispatcher::stop_authority(ShardId shard) {
  authorities_.erase(shard);
  if (ShardLogBridge* bridge = find_bridge(shard)) return bridge->end_term(shard);
  local_host_.on_leadership_lost(shard);
}

void AuthorityDispatcher::handle_progress(ShardId shard) {
  if (ShardLogBridge* bridge = find_bridge(shard)) return bridge->record_progress(shard);
  local_host_.on_progress(shard);
}

void AuthorityDispatcher::flush_proposals() {
  local_host_.flush();
  for (auto& [loop, bridge] : bridges_) bridge.append_proposals();
}

void AuthorityDispatcher::publish_progress() {
  for (auto& [loop, bridge] : bridges_) bridge.publish_progress();
}

void AuthorityDispatcher::set_authority_state(ShardId shard, Term term, AuthorityState state) {
  const auto position = authorities_.find(shard);
  if (position != authorities_.end() && position->second.term == term) position->second.state = state;
}

AuthorityState AuthorityDispatcher::get_authority_state(ShardId shard) {
  const auto position = authorities_.find(shard);
  return position == authorities_.end() ? AuthorityState::unavailable : position->second.state;
}

LedShardCounts AuthorityDispatcher::count_led_shards() const {
  LedShardCounts counts;
  for (const auto& [shard, authority] : authorities_) {
    // After a restart during a restore, `cluster start` must succeed so that the restore can continue.
    if (authority.state == AuthorityState::unavailable) continue;
    ++counts.led_count;
    if (context_.cluster_map.get_preferred_leader(shard) == context_.mesh.get_self().server)
      ++counts.preferred_count;
  }
  return counts;
}

}  // namespace fieldlock
