#include "server/replication/damage_restart_policy.h"

#include <algorithm>

namespace fieldlock {

void DamageRestartPolicy::tick() {
  if (is_restarting_ || !store_.has_deferred_damage()) return;
  const TimePoint now = context_.scheduler.get_time();
  if (!announcement_time_) announcement_time_ = now;
  // Within a lease, a peer that has restarted without knowing of this damage is silent or unconfirmed.
  if (now < *announcement_time_ + context_.cluster_map.lease_duration ||
      !std::ranges::all_of(replicas_, [&](const auto& replica) { return permits_restart(*replica); }))
    return;
  is_restarting_ = true;
  store_.report_deferred_damage();
}

bool DamageRestartPolicy::permits_restart(const ShardReplica& replica) const {
  const ServerId self = context_.mesh.get_self().server;
  const RaftConfiguration& configuration = replica.get_state().configuration;
  const auto is_other = [&](ServerId server) { return server != self; };
  // Of several damaged servers, the one with the lowest id restarts first.
  const auto remains_available = [&](ServerId server) {
    return server != self && peers_.can_lead(server) &&
           (server > self || !peers_.has_deferred_damage(server));
  };
  return !replica.is_member() || !configuration.has_quorum(is_other) ||
         configuration.has_quorum(remains_available);
}

}  // namespace fieldlock
