#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "server/replication/raft/election.h"
#include "server/replication/raft/follower.h"
#include "server/replication/raft/leader.h"
#include "server/replication/raft/raft_host.h"

namespace fieldlock {

/// One voter of one Raft group: its role changes and its elections. It starts unconfirmed.
/// docs/design/replication.md explains why the protocol is safe.
class RaftGroup {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  /// The whole log of `state` is durable.
  RaftGroup(const RaftContext& context, RaftState state);
  RaftGroup(const RaftGroup&) = delete;
  RaftGroup& operator=(const RaftGroup&) = delete;

  [[nodiscard]] const RaftState& get_state() const { return state_; }
  /// Returns null unless this voter is the leader.
  [[nodiscard]] Leader* find_leader_role() { return leader_.get(); }
  [[nodiscard]] const Leader* find_leader_role() const { return leader_.get(); }
  /// Returns null unless this voter follows a leader.
  [[nodiscard]] const Follower* find_follower_role() const { return follower_ ? &*follower_ : nullptr; }
  /// Returns whether this voter follows `server` in `term`.
  [[nodiscard]] bool is_following(ServerId server, Term term) const;
  /// Returns whether a normal election would have found a leader by now, if one were possible.
  [[nodiscard]] bool is_awaiting_recovery() const;

  /// `configuration` is durable, and newer than the current one.
  void reconfigure(RaftConfiguration configuration);

  void receive(ServerId server, Incarnation incarnation, RaftMessage message);
  /// Called once in each heartbeat interval.
  void tick();
  /// Ends this voter's leadership, so that a new term follows.
  void step_down() { end_role(); }
  void begin_sync() { state_.log.begin_sync(); }
  void finish_sync();
  /// Drops the checkpointed entries up to `index` from memory.
  void compact_through(LogIndex index) { state_.log.compact_through(index); }

  /// Returns false once this process has been confirmed or has had a leader.
  [[nodiscard]] bool can_resume_confirmation() const { return !has_had_leader_ && !state_.is_confirmed; }
  /// Continues the confirmation of a process that stopped with the state from which this one started, unless
  /// a newer stamp is known. No other process may do so.
  void resume_confirmation(ConfirmationStamp stamp, const std::vector<ServerStamp>& known_stamps);

  /// Lets a recovery election proceed without `server`, until the group has a leader or `server` is heard.
  void declare_lost(ServerId server);
  [[nodiscard]] bool is_declared_lost(ServerId server) const;
  /// Revokes declare_lost, here and in the votes of others.
  void handle_server_heard(ServerId server);

  /// Returns whether the leader's snapshot at `position` must be installed. If not, tells the leader.
  [[nodiscard]] bool offer_snapshot(LogPosition position);
  /// Freezes the log until finish_snapshot_installation.
  void begin_snapshot_installation();
  /// As begin_snapshot_installation, for an empty snapshot on a server that is no member.
  void begin_log_removal();
  void finish_snapshot_installation(LogPosition position);
  [[nodiscard]] bool is_installing_snapshot() const { return installation_term_.has_value(); }

 private:
  /// The latest vote of this incarnation for another server.
  struct GrantedVote {
    ServerId candidate{};
    Incarnation incarnation{};
    Term term{};
    TimePoint request_time;  ///< Of the latest request for it.
    bool is_durable = false;
  };

  [[nodiscard]] TimePoint get_time() const { return context_.scheduler.get_time(); }
  void handle_append_request(ServerId server, AppendRequest request);
  void handle_append_response(ServerId server, Incarnation incarnation, const AppendResponse& response);
  void handle_transfer_request(ServerId server, const TransferRequest& request);
  void schedule_transfer();
  /// Ends the current role, and enters `term` with a vote for `voted_for`.
  void enter_term(Term term, std::optional<ServerId> voted_for);
  void end_role();

  // Defined in raft_group_elections.cc.
  void handle_vote_request(ServerId server, Incarnation incarnation, const VoteRequest& request);
  void handle_vote_response(ServerId server, Incarnation incarnation, const VoteResponse& response);
  [[nodiscard]] bool is_bound_by_promise(const VoteRequest& request) const;
  /// Returns whether `request` is from the process that has this incarnation's vote in the current term.
  [[nodiscard]] bool is_repeated(ServerId server, Incarnation incarnation, const VoteRequest& request) const;
  [[nodiscard]] VoteResponse make_vote_response(Incarnation candidate_incarnation, Term election_term,
                                                ElectionKind kind, TimePoint request_time,
                                                bool is_granted) const;
  /// Syncs the vote that was just written, and then runs `on_synced`.
  void sync_vote(Action on_synced);
  void yield_to_better_candidate(ServerId server, LogPosition last_position);
  void start_pre_vote();
  void start_election(ElectionKind kind, bool may_exclude_lost_voters,
                      std::vector<ServerId> restamped_voters = {});
  void request_votes(Term term, ElectionKind kind, bool may_exclude_lost_voters,
                     const std::vector<ServerId>& restamped_voters = {});
  /// Sends the requests of `election_`, and repeats them unless it is a pre-vote.
  void send_vote_requests();
  /// Gives `voters` the stamp of the recovery election of the current term.
  void restamp_voters(const std::vector<ServerId>& voters);
  [[nodiscard]] bool must_yield_to_slow_election() const;
  void conclude_election();
  [[nodiscard]] std::ptrdiff_t get_candidate_index() const;
  [[nodiscard]] Duration get_preference_delay() const;
  [[nodiscard]] Duration draw_retry_delay();
  void reset_election_timeout();
  void set_election_deadline(TimePoint deadline);

  RaftContext context_;
  RaftState state_;
  std::unique_ptr<Leader> leader_;
  std::optional<Follower> follower_;
  std::optional<Election> election_;  ///< Only a pre-vote coexists with another role, the follower.

  TimePoint start_wait_end_;
  TimePoint leader_contact_time_;
  std::optional<GrantedVote> granted_vote_;
  std::size_t unsynced_vote_count_ = 0;
  /// The shorter of the vote syncs in this server's last two elections, because one stall predicts nothing.
  Duration own_vote_sync_duration_{};
  Duration last_vote_sync_duration_{};  ///< Zero if the group has had a leader since.
  TimePoint pending_vote_deadline_;     ///< `election_` awaits pending votes until this time at most.
  /// Until this time, this server starts no further election soon after `voting_peer_time_`.
  TimePoint yield_deadline_ = TimePoint::min();
  TimePoint voting_peer_time_ = TimePoint::min();  ///< Of the latest response with `is_voting`.
  Timer vote_request_timer_;
  TimePoint election_deadline_;
  TimePoint election_timer_deadline_ = TimePoint::max();
  Timer election_timer_;
  Timer transfer_timer_;
  bool has_yielded_ = false;
  bool has_had_leader_ = false;
  std::vector<ServerId> lost_servers_;
  std::optional<Term> installation_term_;
};

}  // namespace fieldlock
