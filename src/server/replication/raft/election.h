#pragma once

#include <map>
#include <set>

#include "server/replication/raft/raft_host.h"

namespace fieldlock {

/// Counts the votes of one pre-vote or election. A confirmed candidate wins with a quorum of confirmed
/// voters. Any candidate wins a recovery election with the vote of every voter that is not declared lost,
/// if a quorum of them is not rebuilding. Its request gives new stamps to the voters that it will confirm.
class Election {
 public:
  struct Vote {
    Incarnation incarnation{};
    bool is_confirmed = false;
    bool is_rebuilding = false;
    ConfirmationStamp stamp;
    TimePoint request_time;
  };

  Election(const RaftState& state, Term term, ElectionKind kind, std::vector<ServerId> restamped_voters)
      : state_(state), term_(term), kind_(kind), restamped_voters_(std::move(restamped_voters)) {}

  [[nodiscard]] Term get_term() const { return term_; }
  [[nodiscard]] ElectionKind get_kind() const { return kind_; }
  [[nodiscard]] const std::map<ServerId, Vote>& get_votes() const { return votes_; }
  /// Returns a time that is not before any voter's latest contact with a leader.
  [[nodiscard]] TimePoint get_contact_bound() const { return contact_bound_; }

  /// Counts the granted vote `response`, which arrived at `receive_time`.
  void add_vote(ServerId server, Incarnation incarnation, const VoteResponse& response,
                TimePoint receive_time);
  /// Discards the votes of other servers that answer a request from `request_time` or earlier.
  void expire_votes(TimePoint request_time);
  /// Requires the vote of `server` even if a voter has declared it lost.
  void require_vote(ServerId server) { required_servers_.insert(server); }

  [[nodiscard]] bool has_confirmed_quorum() const;
  [[nodiscard]] bool is_unanimous() const;
  [[nodiscard]] bool is_won() const;
  /// Returns the voters that need new stamps in the election that follows this won pre-vote.
  [[nodiscard]] std::vector<ServerId> list_voters_to_restamp() const;
  [[nodiscard]] const std::vector<ServerId>& get_restamped_voters() const { return restamped_voters_; }
  [[nodiscard]] bool is_restamped(ServerId voter) const {
    return RaftConfiguration::contains_server(restamped_voters_, voter);
  }
  /// Returns whether the election is won only because voters are declared lost.
  [[nodiscard]] bool excludes_lost_voters() const {
    return !has_confirmed_quorum() && is_unanimous() &&
           votes_.size() < state_.configuration.get_all_voters().size();
  }

 private:
  [[nodiscard]] bool has_confirmed_vote(ServerId voter) const;
  /// As has_confirmed_quorum, but the candidate may be unconfirmed.
  [[nodiscard]] bool has_quorum_of_confirmed_votes() const;

  const RaftState& state_;
  Term term_;
  ElectionKind kind_;
  std::vector<ServerId> restamped_voters_;
  std::map<ServerId, Vote> votes_;
  std::set<ServerId> lost_servers_;
  std::set<ServerId> required_servers_;
  TimePoint contact_bound_ = TimePoint::min();
};

}  // namespace fieldlock
