#pragma once

#include <optional>
#include <vector>

#include "server/replication/raft/catch_up_throttle.h"
#include "server/replication/raft/election.h"
#include "server/replication/raft/follower_progress.h"
#include "server/replication/raft/raft_host.h"

namespace fieldlock {

/// Replicates and commits the log during one term.
class Leader {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  /// Appends the term's no-op. The caller then calls flush.
  Leader(const RaftContext& context, RaftState& state, const Election& election);
  Leader(const Leader&) = delete;
  Leader& operator=(const Leader&) = delete;

  /// Returns whether the no-op is committed.
  [[nodiscard]] bool is_established() const { return is_established_; }
  /// Returns the highest index that should be proposed now; 0 while proposals are held back.
  [[nodiscard]] LogIndex get_proposal_limit() const;
  [[nodiscard]] bool is_ready_for_proposal() const {
    return state_.log.get_last_index() < get_proposal_limit();
  }
  [[nodiscard]] TimePoint get_read_lease_end() const;
  [[nodiscard]] bool has_read_lease() const { return get_time() < get_read_lease_end(); }
  [[nodiscard]] TimePoint get_quorum_contact_time() const;
  [[nodiscard]] TimePoint get_predecessor_contact_bound() const { return predecessor_contact_bound_; }
  /// Returns whether the voters that respond, and are or can become confirmed, form a quorum.
  [[nodiscard]] bool has_responsive_quorum() const;
  [[nodiscard]] const std::vector<FollowerProgress>& get_followers() const { return followers_; }
  /// Returns whether `follower` has responded within the silence timeout.
  [[nodiscard]] bool is_responsive(const FollowerProgress& follower) const;
  /// Returns whether `server` is a confirmed follower that is at most a heartbeat interval behind.
  [[nodiscard]] bool is_caught_up(ServerId server) const;
  /// Returns the most preferred voter that is caught up, and has a newer configuration than this leader.
  [[nodiscard]] std::optional<ServerId> find_voter_with_newer_configuration() const;

  /// Returns whether the next configuration may follow: a quorum has this one and every entry that an earlier
  /// one may have committed, all learners are confirmed, and a majority of the target voters keeps up.
  [[nodiscard]] bool is_configuration_settled() const;
  /// Replaces the state's configuration. This server can vote in `configuration`.
  void reconfigure(RaftConfiguration configuration);

  void propose(SharedBytes payload);
  /// Sends the proposed entries.
  void flush();
  void send_heartbeats();
  /// See RaftHost::read_retained_entries.
  void send_retained_entries(ServerId server, LogIndex first_index, std::vector<LogEntry> entries);
  /// Returns the lowest index from which a follower can continue without a snapshot.
  [[nodiscard]] LogIndex get_oldest_index() const;
  /// The caller ends this role if the response has ended the leader's own confirmation.
  void handle_response(ServerId server, Incarnation incarnation, const AppendResponse& response);
  /// Recomputes the commit index and the quorum contact time, and reports progress to the host.
  void update_quorum();

  /// Holds back proposals until `target` has the whole log, or until a timeout after its commit. Does nothing
  /// during a transfer or soon after the election or a failed transfer.
  void prepare_transfer(ServerId target);
  /// Returns the target of the transfer, if it holds the whole log and that is committed.
  [[nodiscard]] std::optional<ServerId> find_ready_transfer_target() const;

 private:
  /// The entries whose commit is being timed.
  struct CommitWatch {
    LogIndex index = 0;
    TimePoint send_time;
    bool is_hedged = false;
    Timer timer;
  };

  [[nodiscard]] TimePoint get_time() const { return context_.scheduler.get_time(); }
  [[nodiscard]] bool is_caught_up(const FollowerProgress& follower) const;
  /// Returns whether a commit that needed `follower` would wait only briefly.
  [[nodiscard]] bool is_keeping_up(const FollowerProgress& follower) const;
  [[nodiscard]] const FollowerProgress* find_follower(ServerId server) const;
  /// Returns the greatest value that a quorum has reached; only confirmed followers count.
  template <class Value>
  [[nodiscard]] std::optional<Value> find_quorum_value(Value own_value,
                                                       Value FollowerProgress::* field) const;
  /// Returns the index that a confirmed and responsive majority of the target voters holds, or the lower one
  /// of an unconfirmed learner that receives the log.
  [[nodiscard]] std::optional<LogIndex> find_awaited_match_index() const;
  /// Makes `followers_` match the configuration.
  void update_followers();
  void select_eager_followers();
  void extend_transfer();
  void send_entries(FollowerProgress& follower);
  void send_append(FollowerProgress& follower, AppendMode mode, std::vector<LogEntry> entries = {});
  void reset_incarnation(FollowerProgress& follower, Incarnation incarnation);
  /// Merges the stamps of `response`, and issues one for an unconfirmed `follower`.
  void update_stamps(FollowerProgress& follower, const AppendResponse& response);
  void restart_confirmation(FollowerProgress& follower);
  void update_phase(FollowerProgress& follower, const AppendResponse& response);
  bool update_commit_index();
  bool update_contact_time();
  void watch_commit();
  void hedge_commit();
  void finish_commit_watch();

  const RaftContext& context_;
  RaftState& state_;
  std::vector<FollowerProgress> followers_;  ///< In the order of the ranking at `ranking_version_`.
  std::uint64_t ranking_version_ = 0;
  std::uint64_t stamp_version_ = 1;  ///< Rises with each change of the known stamps.
  LogIndex no_op_index_;
  LogIndex configuration_index_;  ///< The last index when this leader began to use the configuration.
  TimePoint configuration_time_ = TimePoint::min();  ///< Of the latest call of reconfigure.
  bool is_eager_ = true;                             ///< Whether this server syncs its own entries at once.
  bool is_established_ = false;
  TimePoint predecessor_contact_bound_;
  TimePoint quorum_contact_time_ = TimePoint::min();
  TimePoint last_flush_time_;
  LogIndex heartbeat_commit_index_ = 0;  ///< The commit index at the latest heartbeat.
  LogIndex caught_up_index_ = 0;         ///< The commit index at the heartbeat before that.
  CommitWatch watch_;
  CatchUpThrottle throttle_;
  std::optional<ServerId> transfer_target_;
  TimePoint transfer_start_time_;
  TimePoint transfer_deadline_;
  TimePoint next_transfer_time_;
};

}  // namespace fieldlock
