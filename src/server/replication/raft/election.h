#pragma once

#include <map>
#include <set>

#include "server/replication/raft/raft_host.h"

namespace fieldlock {

/// Counts the votes of one pre-vote or election. A confirmed candidate wins with a quorum of confirmed
/// voters. Any candidate wins a recovery election with the vote of every voter that is not declared lost,
/// if a quorum of them is not rebuilding.
class Election {
 public:
  struct Vote {
    Incarnation incarnation{};
    bool is_confirmed = false;
    bool is_rebuilding = false;
  };

  Election(const RaftState& state, Term term, ElectionKind kind) : state_(state), term_(term), kind_(kind) {}

  [[nodiscard]] Term get_term() const { return term_; }
  [[nodiscard]] ElectionKind get_kind() const { return kind_; }
  [[nodiscard]] const std::map<ServerId, Vote>& get_votes() const { return votes_; }
  /// Returns a time that is not before any voter's latest contact with a leader.
  [[nodiscard]] TimePoint get_contact_bound() const { return contact_bound_; }

  /// Counts the granted vote `response`, which arrived at `receive_time`.
  void add_vote(ServerId server, Incarnation incarnation, const VoteResponse& response,
                TimePoint receive_time);
  /// Requires the vote of `server` even if a voter has declared it lost.
  void require_vote(ServerId server) { required_servers_.insert(server); }

  [[nodiscard]] bool has_confirmed_quorum() const;
  [[nodiscard]] bool is_unanimous() const;
  [[nodiscard]] bool is_won() const { return has_confirmed_quorum() || is_unanimous(); }
  /// Returns whether the election is won only because voters are declared lost.
  [[nodiscard]] bool excludes_lost_voters() const {
    return !has_confirmed_quorum() && is_unanimous() &&
           votes_.size() < state_.configuration.get_all_voters().size();
  }

 private:
  const RaftState& state_;
  Term term_;
  ElectionKind kind_;
  std::map<ServerId, Vote> votes_;
  std::set<ServerId> lost_servers_;
  std::set<ServerId> required_servers_;
  TimePoint contact_bound_ = TimePoint::min();
};

}  // namespace fieldlock
