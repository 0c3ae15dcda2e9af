#include "server/replication/raft/election.h"

namespace fieldlock {

void Election::add_vote(ServerId server, Incarnation incarnation, const VoteResponse& response,
                        TimePoint receive_time) {
  votes_[server] = {incarnation, response.is_confirmed, response.is_rebuilding};
  lost_servers_.insert(response.lost_servers.begin(), response.lost_servers.end());
  contact_bound_ = std::max(contact_bound_, receive_time - subtract_drift(response.leader_contact_age));
}

bool Election::has_confirmed_quorum() const {
  return state_.is_confirmed && state_.configuration.has_quorum([&](ServerId voter) {
    const auto vote = votes_.find(voter);
    return vote != votes_.end() && vote->second.is_confirmed;
  });
}

bool Election::is_unanimous() const {
  // Fewer than a quorum could commit nothing, and need not include a voter with a promise to a live leader.
  // A quorum that is not rebuilding holds every committed entry.
  const auto has_voted_with_log = [&](ServerId voter) {
    const auto vote = votes_.find(voter);
    return vote != votes_.end() && !vote->second.is_rebuilding;
  };
  return state_.configuration.has_quorum(has_voted_with_log) &&
         std::ranges::all_of(state_.configuration.get_all_voters(), [&](ServerId voter) {
           return votes_.contains(voter) ||
                  (lost_servers_.contains(voter) && !required_servers_.contains(voter));
         });
}

}  // namespace fieldlock
