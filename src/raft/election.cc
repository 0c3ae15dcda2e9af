#include "raft/election.h"

namespace fieldlock {

void Election::add_vote(ServerId server, Incarnation incarnation, const VoteResponse& response,
                        TimePoint receive_time) {
  votes_[server] = {incarnation, response.is_confirmed};
  lost_servers_.insert(response.lost_servers.begin(), response.lost_servers.end());
  contact_bound_ = std::max(contact_bound_, receive_time - subtract_drift(response.leader_contact_age));
}

bool Election::has_confirmed_quorum() const {
  const auto confirmed_count =
      std::ranges::count_if(votes_, [](const auto& vote) { return vote.second.is_confirmed; });
  return state_.is_confirmed && std::cmp_greater_equal(confirmed_count, state_.get_quorum_size());
}

bool Election::is_unanimous() const {
  // Fewer than a quorum could commit nothing, and need not include a voter with a promise to a live leader.
  return votes_.size() >= state_.get_quorum_size() && std::ranges::all_of(state_.voters, [&](ServerId voter) {
           return votes_.contains(voter) ||
                  (lost_servers_.contains(voter) && !required_servers_.contains(voter));
         });
}

}  // namespace fieldlock
