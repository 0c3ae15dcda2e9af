#pragma once

#include <optional>

#include "server/replication/raft/raft_host.h"

namespace fieldlock {

/// Appends the entries of one leader, in one term, and acknowledges them.
class Follower {
 public:
  Follower(const RaftContext& context, RaftState& state, ServerId leader)
      : context_(context), state_(state), leader_(leader) {}

  [[nodiscard]] ServerId get_leader() const { return leader_; }
  /// Returns a time at which the leader had committed no entry that this follower now lacks durably.
  [[nodiscard]] TimePoint get_caught_up_time() const { return caught_up_time_; }

  /// While `is_paused`, the log and the commit index stay as they are.
  void handle_append(AppendRequest request, bool is_paused);
  /// Acknowledges the entries that became durable.
  void handle_sync();

  /// Returns whether the leader's snapshot at `position` is needed to continue from there.
  [[nodiscard]] bool needs_snapshot(LogPosition position) const;
  /// Reports that the log matches the leader's up to `index`, the position of a snapshot.
  void resume_after_snapshot(LogIndex index);

 private:
  /// The leader's commit index in a request, and the time of its arrival.
  struct CommitSample {
    LogIndex index = 0;
    TimePoint time;
  };

  /// Sets the outcome, and the index to probe, by comparing the log with `request`.
  void compare_log(const AppendRequest& request);
  void append_entries(AppendRequest& request);
  /// Handles a request that contradicts the committed entries.
  void handle_commit_conflict();
  [[nodiscard]] LogIndex get_match_index() const;
  void respond(bool is_urgent);

  const RaftContext& context_;
  RaftState& state_;
  ServerId leader_;
  AppendResponse response_;
  LogIndex verified_index_ = 0;  ///< The log is known to equal the leader's up to here.
  LogIndex eager_index_ = 0;     ///< The leader awaits the acknowledgement of the entries up to here.
  std::optional<Confirmation> confirmation_;
  std::uint64_t stamp_version_ = 0;       ///< Of the latest stamps that the leader has sent.
  bool has_request_with_stamps_ = false;  ///< Refers to the latest request.
  bool is_diverged_ = false;
  std::optional<CommitSample> awaited_commit_;
  TimePoint caught_up_time_ = TimePoint::min();
};

}  // namespace fieldlock
