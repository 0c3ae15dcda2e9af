#include "simulation/membership_changer.h"

#include <algorithm>

namespace fieldlock::simulation {

void MembershipChanger::start() {
  is_stopped_ = false;
  schedule_change();
}

void MembershipChanger::schedule_change() {
  world_.schedule(random_.draw_duration(0s, 2s), [this] {
    if (is_stopped_) return;
    for (ServerProcess* server : servers_) {
      const Membership membership = server->get_cluster_map().get_membership();
      if (membership.phase != MembershipPhase::stable && random_.draw_percent(90)) continue;
      server->request_membership_change(
          draw_membership_change(membership, servers_.size(), min_failure_tolerance_, random_.draw_seed()));
    }
    schedule_change();
  });
}

bool MembershipChanger::is_stable() const {
  const std::uint64_t version = servers_.front()->get_cluster_map().membership.version;
  return std::ranges::all_of(servers_, [&](const ServerProcess* server) {
    const Membership& membership = server->get_cluster_map().membership;
    return server->is_running() && membership.version == version &&
           membership.phase == MembershipPhase::stable;
  });
}

}  // namespace fieldlock::simulation
