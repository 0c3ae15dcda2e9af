#include "server/replication/status_peers.h"

#include <algorithm>
#include <set>

namespace fieldlock {
namespace {

/// Long, because each new contact costs a connection.
constexpr Duration max_contact_duration = 30s;

}  // namespace

void StatusPeers::configure(const ShardReplicas& replicas) {
  const ServerId self = context_.mesh.get_self().server;
  std::set<ServerId> neighbors{self};
  for (const auto& replica : replicas) {
    if (!replica->is_member()) continue;
    const RaftConfiguration& configuration = replica->get_state().configuration;
    for (const ServerId voter : configuration.get_all_voters()) neighbors.insert(voter);
    neighbors.insert(configuration.learners.begin(), configuration.learners.end());
  }
  const std::vector<ServerId> members = context_.cluster_map.get_members();
  if (const auto position = std::ranges::find(members, self); position != members.end()) {
    neighbors.insert(position == members.begin() ? members.back() : position[-1]);
    neighbors.insert(position + 1 == members.end() ? members.front() : position[1]);
  }
  contact_candidates_.clear();
  std::ranges::set_difference(members, neighbors, std::back_inserter(contact_candidates_));
  neighbors.erase(self);
  context_.mesh.get_mesh().configure_relays(context_.cluster_map, neighbors);
  servers_.assign(neighbors.begin(), neighbors.end());
  if (contact_candidates_.empty()) return;
  servers_.emplace_back();
  select_contact();
}

void StatusPeers::tick() {
  if (contact_candidates_.empty()) return;
  const Duration timeout = directory_.is_heard(servers_.back()) ? max_contact_duration : silence_timeout_;
  if (context_.scheduler.get_time() >= contact_selection_time_ + timeout) select_contact();
}

void StatusPeers::select_contact() {
  servers_.back() = contact_candidates_[context_.random() % contact_candidates_.size()];
  contact_selection_time_ = context_.scheduler.get_time();
}

}  // namespace fieldlock
