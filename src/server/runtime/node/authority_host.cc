#include "server/runtime/node/authority_host.h"

#include <algorithm>

namespace fieldlock {

void AuthorityHost::start_authority(ShardId shard, ShardLog& log) {
  check(authorities_.try_emplace(shard, environment_, shard, log).second,
        "a shard has one authority at a time");
}

void AuthorityHost::stop_authority(ShardId shard) {
  if (Authority* authority = find_authority(shard)) authority->refuse_unanswered_requests();
  authorities_.erase(shard);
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
  const ServerContext& context = environment_.context;
  NotLeader hint;
  const bool is_valid = std::to_underlying(request.shard) < context.cluster_map.shard_count;
  const std::optional<KnownLeader> leader = is_valid ? find_leader_(request.shard) : std::nullopt;
  if (leader && (leader->server != context.mesh.get_self().server || is_serving))
    hint = {leader->server, leader->term};
  context.mesh.send(sender, Channel::shard_reply, ShardReply{request.request_id, sender.incarnation, hint});
}

void AuthorityHost::receive(Peer sender, const IssuerMessage& message) {
  if (Authority* authority = find_authority(message.shard)) authority->receive(sender, message);
}

void AuthorityHost::flush() {
  for (auto& [shard, authority] : authorities_) authority.flush();
}

void AuthorityHost::query_shards(const PeerQuery& query, PeerAnswer& answer) {
  for (auto& [shard, authority] : authorities_) {
    if (authority.is_serving()) authority.get_inspector().answer_query(query, answer);
  }
}

LedShardCounts AuthorityHost::count_led_shards() const {
  const ServerContext& context = environment_.context;
  LedShardCounts counts;
  for (const auto& [shard, authority] : authorities_) {
    // After a restart during a restore, `cluster start` must succeed so that the restore can continue.
    if (!authority.is_serving() && !authority.is_restoring()) continue;
    ++counts.led_count;
    if (context.cluster_map.get_preferred_leader(shard) == context.mesh.get_self().server)
      ++counts.preferred_count;
  }
  return counts;
}

bool AuthorityHost::is_quiescent() const {
  return std::ranges::all_of(authorities_, [](const auto& element) { return element.second.is_quiescent(); });
}

}  // namespace fieldlock
