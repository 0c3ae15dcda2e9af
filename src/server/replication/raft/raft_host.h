#pragma once

#include <optional>
#include <random>
#include <vector>

#include "common/base/check.h"
#include "common/base/counters.h"
#include "common/base/scheduler.h"
#include "server/replication/raft/follower_ranking.h"
#include "server/replication/raft/raft_log.h"
#include "server/replication/raft/raft_options.h"

namespace fieldlock {

/// How far a server's checkpoints are behind. Leaders stop first, so that under overload a lagging follower
/// can still apply entries faster than they are proposed.
enum class Backlog : std::uint8_t { none, blocks_proposals, blocks_appends };

/// Performs the effects of one group. No method calls a non-const method of the group.
class RaftHost {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  virtual ~RaftHost() = default;

  /// Messages may be lost, but those of one incarnation are never duplicated or reordered.
  virtual void send(ServerId server, RaftMessage message, bool is_urgent) = 0;

  /// Writes become durable in order. The host brackets each sync with RaftGroup::begin_sync and finish_sync.
  virtual void write_entry(LogIndex index, const LogEntry& entry) = 0;
  virtual void write_vote(Term term, std::optional<ServerId> voted_for) = 0;
  /// Asks for a sync as soon as possible; without that, writes are synced lazily.
  virtual void request_sync() = 0;
  /// Runs `on_synced` when all earlier writes are durable.
  virtual void call_when_synced(Action on_synced) = 0;

  /// The host may retain consecutive entries up to the base of the log. Returns the position before the
  /// first.
  [[nodiscard]] virtual std::optional<LogPosition> find_retained_base() const = 0;
  /// Requires that `index` is that base or a retained entry.
  [[nodiscard]] virtual LogPosition get_retained_position(LogIndex index) const = 0;
  /// Reads some retained entries from `index` on. It later passes them, or none after a failure, to
  /// Leader::send_retained_entries for `server`, if the term and the role are the same.
  virtual void read_retained_entries(ServerId server, LogIndex index) = 0;

  [[nodiscard]] virtual Backlog get_backlog() const = 0;
  /// Returns whether the other voters should precede this one as candidates.
  [[nodiscard]] virtual bool is_slow() const = 0;

  /// The commit index advanced over entries of `byte_count` bytes.
  virtual void on_commit(std::size_t byte_count) = 0;
  /// The leader has committed its no-op.
  virtual void on_leadership_acquired() = 0;
  virtual void on_leadership_lost() = 0;
  /// Between those two events, the commit index or the quorum contact time advanced.
  virtual void on_progress() = 0;
  /// Another process with this server's id was confirmed after this one.
  virtual void on_superseded() = 0;
};

struct RaftContext {
  RaftHost& host;
  Scheduler& scheduler;
  Counters& counters;
  std::mt19937_64& random;
  FollowerRanking& ranking;
  RaftTiming timing;
  PipelineOptions pipeline;
};

/// The servers of a group. All servers see the same sequence of configurations, possibly with gaps. One that
/// changes the quorums follows only a configuration that a leader has reported as settled.
struct RaftConfiguration {
  std::uint64_t version = 0;
  std::vector<ServerId> voters;           ///< In order of preference as leader.
  std::vector<ServerId> outgoing_voters;  ///< If there are any, a quorum also needs a majority of them.
  std::vector<ServerId> learners;         ///< They receive the log, and count toward no quorum.
  std::vector<ServerId> target_voters;    ///< The voters of the next phase, while the membership is learning.

  /// Returns the voters, followed by the other outgoing voters.
  [[nodiscard]] std::vector<ServerId> get_all_voters() const {
    std::vector<ServerId> servers = voters;
    for (const ServerId server : outgoing_voters) {
      if (!contains_server(voters, server)) servers.push_back(server);
    }
    return servers;
  }

  [[nodiscard]] bool can_vote(ServerId server) const {
    return contains_server(voters, server) || contains_server(outgoing_voters, server);
  }

  [[nodiscard]] bool is_member(ServerId server) const {
    return can_vote(server) || contains_server(learners, server);
  }

  /// Returns whether the servers that satisfy `is_counted` form a quorum.
  template <class Predicate>
  [[nodiscard]] bool has_quorum(Predicate is_counted) const {
    return has_majority(voters, is_counted) &&
           (outgoing_voters.empty() || has_majority(outgoing_voters, is_counted));
  }

  template <class Predicate>
  static bool has_majority(const std::vector<ServerId>& servers, Predicate is_counted) {
    return std::cmp_greater(std::ranges::count_if(servers, is_counted), servers.size() / 2);
  }

  static bool contains_server(const std::vector<ServerId>& servers, ServerId server) {
    return std::ranges::find(servers, server) != servers.end();
  }
};

/// The state that all roles of a voter share.
struct RaftState {
  ServerId self{};
  Incarnation incarnation{};
  TimePoint start_time;
  RaftConfiguration configuration;
  Term term{};
  std::optional<ServerId> voted_for;
  RaftLog log;
  LogIndex commit_index = 0;
  LogIndex replicated_index = 0;  ///< Every voter is known to hold the log up to here.
  /// Whether this incarnation is known to hold everything that an earlier one may have acknowledged.
  bool is_confirmed = false;
  /// Whether an earlier incarnation's log is known to be lost, and this one has not been confirmed yet.
  bool is_rebuilding = false;
  /// Whether the confirmation is that of a stopped process, and no leader has sent its stamps since.
  bool is_resumed = false;
  ConfirmationStamp stamp;  ///< Of this incarnation's latest confirmation.
  StampTable known_stamps;

  /// Confirms this incarnation with the newest stamp of its server.
  void accept_confirmation() {
    is_confirmed = true;
    is_rebuilding = false;
    is_resumed = false;
    stamp = known_stamps.get_stamp(self);
    known_stamps.merge_entry({self, stamp, true});
  }

  /// Returns whether any of `entries` was new. A newer stamp of this server ends its confirmation.
  bool merge_stamps(const std::vector<ServerStamp>& entries, RaftHost& host) {
    bool has_changed = false;
    for (const ServerStamp& entry : entries) {
      has_changed |= known_stamps.merge_entry(entry);
      if (entry.server != self || entry.stamp <= stamp) continue;
      is_confirmed = false;
      // The process with the newer stamp may have come and gone while the disk of this one was an image.
      if (std::exchange(is_resumed, false)) stamp = {};
      // A stamp that nobody accepted may have been issued for the delayed message of a dead process.
      if (entry.is_accepted && stamp != ConfirmationStamp{}) host.on_superseded();
    }
    return has_changed;
  }

  [[nodiscard]] std::size_t get_quorum_size() const { return (configuration.voters.size() / 2) + 1; }

  /// Returns whether this server is a quorum by itself.
  [[nodiscard]] bool is_sole_voter() const {
    return configuration.voters.size() == 1 &&
           configuration.has_quorum([&](ServerId server) { return server == self; });
  }

  /// Returns the index of `server` among the voters, or their count if it is none of them.
  [[nodiscard]] std::size_t get_preference_index(ServerId server) const {
    const std::vector<ServerId>& voters = configuration.voters;
    return static_cast<std::size_t>(std::ranges::find(voters, server) - voters.begin());
  }

  void append_entry(LogEntry entry, RaftHost& host) {
    check(entry.term <= term, "no entry has a later term than its server");
    host.write_entry(log.get_last_index() + 1, entry);
    log.append(std::move(entry));
  }

  void raise_commit_index(LogIndex index, RaftHost& host) {
    check(index <= log.get_last_index(), "the commit index is within the log");
    if (index > commit_index) host.on_commit(log.get_byte_count(std::exchange(commit_index, index), index));
  }
};

}  // namespace fieldlock
