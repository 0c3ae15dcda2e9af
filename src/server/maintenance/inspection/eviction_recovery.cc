#include "server/maintenance/inspection/eviction_recovery.h"

#include <algorithm>

namespace fieldlock {
namespace {

/// Asking all servers would make the traffic of a full restart grow with the square of their number.
constexpr std::size_t source_count = 3;
constexpr Duration request_interval = 250ms;
/// A server that is silent for this many requests is probably down, and has then lost its list too.
constexpr unsigned max_attempt_count = 120;

}  // namespace

EvictionRecovery::EvictionRecovery(ServerContext context, const InspectedLoops& loops)
    : context_(context), loops_(loops) {
  const ServerId self = context.mesh.get_self().server;
  std::vector<ServerId> servers = context.cluster_map.get_members();
  std::erase(servers, self);
  std::ranges::rotate(servers, std::ranges::upper_bound(servers, self));
  servers.resize(std::min(servers.size(), source_count));
  awaited_servers_ = {servers.begin(), servers.end()};
  timer_ = {context_.scheduler, Duration{}, [this] { send_requests(); }};
}

void EvictionRecovery::send_requests() {
  if (awaited_servers_.empty() || ++attempt_count_ > max_attempt_count) return;
  for (const ServerId server : awaited_servers_)
    context_.mesh.send(server, Channel::inspection, InspectionMessage{EvictionListRequest{}});
  timer_ = {context_.scheduler, request_interval, [this] { send_requests(); }};
}

void EvictionRecovery::receive(ServerId sender, EvictionListRequest /*request*/) {
  context_.mesh.send(sender, Channel::inspection,
                     InspectionMessage{loops_.front().sessions.list_evictions()});
}

void EvictionRecovery::receive(ServerId sender, const EvictionList& list) {
  if (awaited_servers_.erase(sender) == 0) return;
  for (const InspectedLoop& loop : loops_)
    context_.mesh.post(loop.context.mesh.get_self().loop,
                       [&loop, list] { loop.sessions.restore_evictions(list); });
}

}  // namespace fieldlock
