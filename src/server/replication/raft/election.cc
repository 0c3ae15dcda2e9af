#include "server/replication/raft/election.h"

namespace fieldlock {

void Election::add_vote(ServerId server, Incarnation incarnation, const VoteResponse& response,
                        TimePoint receive_time) {
  votes_[server] = {incarnation, response.is_confirmed, response.is_rebuilding, response.stamp,
                    response.request_time};
  lost_servers_.insert(response.lost_servers.begin(), response.lost_servers.end());
  contact_bound_ = std::max(contact_bound_, receive_time - subtract_drift(response.leader_contact_age));
}

void Election::expire_votes(TimePoint request_time) {
  std::erase_if(votes_, [&](const auto& element) {
    return element.first != state_.self && element.second.request_time <= request_time;
  });
}

bool Election::has_confirmed_vote(ServerId voter) const {
  const auto vote = votes_.find(voter);
  return vote != votes_.end() && vote->second.is_confirmed &&
         vote->second.stamp >= state_.known_stamps.get_stamp(voter);
}

bool Election::has_quorum_of_confirmed_votes() const {
  return state_.configuration.has_quorum([&](ServerId voter) { return has_confirmed_vote(voter); });
}

bool Election::has_confirmed_quorum() const { return state_.is_confirmed && has_quorum_of_confirmed_votes(); }

// Only a confirmed quorum is sure to know the newest stamps. Without one, every earlier stamp must be
// outdated.
std::vector<ServerId> Election::list_voters_to_restamp() const {
  if (has_confirmed_quorum()) return {};
  std::vector<ServerId> voters = state_.configuration.get_all_voters();
  if (has_quorum_of_confirmed_votes())
    std::erase_if(voters, [&](ServerId voter) { return has_confirmed_vote(voter); });
  return voters;
}

bool Election::is_won() const {
  if (has_confirmed_quorum()) return true;
  if (!is_unanimous()) return false;
  return kind_ == ElectionKind::pre_vote ||
         (is_restamped(state_.self) &&
          (has_quorum_of_confirmed_votes() ||
           std::ranges::all_of(state_.configuration.get_all_voters(),
                               [&](ServerId voter) { return is_restamped(voter); })));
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
