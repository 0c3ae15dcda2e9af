#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <variant>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/clock.h"
#include "common/base/ids.h"
#include "server/replication/raft/stamp_table.h"

namespace fieldlock {

/// Identifies a log entry. Of two logs, the one with the greater last position is the more up to date.
struct LogPosition {
  Term term{};
  LogIndex index = 0;
  auto operator<=>(const LogPosition&) const = default;
};

struct LogEntry {
  Term term{};
  SharedBytes payload;
};

enum class ElectionKind : std::uint8_t {
  pre_vote,
  vote,
  transfer,  ///< The previous leader has given up its lease, so voters disregard their promise to it.
  last = transfer,
};

struct VoteRequest {
  Term term{};  ///< The term of the election; for a pre-vote, the candidate's term + 1.
  ElectionKind kind = ElectionKind::pre_vote;
  LogPosition last_position;
  std::uint64_t configuration_version = 0;
  /// In a recovery election, the voters that get a new stamp. The winner confirms them.
  std::vector<ServerId> restamped_voters;
  TimePoint send_time;  ///< On the candidate's clock. It repeats the request until the election ends.
};

struct VoteResponse {
  Term term{};  ///< The voter's term.
  Term election_term{};
  ElectionKind kind = ElectionKind::pre_vote;
  bool is_granted = false;
  bool is_confirmed = false;
  /// The time since the voter last accepted a message from a leader, had a quorum as leader, or started.
  Duration leader_contact_age{};
  std::vector<ServerId> lost_servers;   ///< Those that an operator has declared lost at the voter.
  bool is_rebuilding = false;           ///< See RaftState.
  Incarnation candidate_incarnation{};  ///< Two processes with one id may both be candidates.
  ConfirmationStamp stamp;              ///< The voter's own.
  std::vector<ServerStamp> known_stamps;
  TimePoint request_time;   ///< The `send_time` of the latest request that the voter has received.
  bool is_pending = false;  ///< The voter will grant its vote once that is durable.
  bool is_voting = false;   ///< The voter has a vote, for any server or itself, that is not durable yet.
};

enum class AppendMode : std::uint8_t {
  heartbeat,  ///< Answered at once, without a sync.
  eager,      ///< Synced and answered as soon as possible.
  lazy,       ///< Synced and answered together with other work.
  last = lazy,
};

/// Confirms one incarnation of a voter, once it durably holds the leader's log up to `index`.
struct Confirmation {
  Incarnation incarnation{};
  LogIndex index = 0;
  ConfirmationStamp stamp;
};

struct AppendRequest {
  Term term{};
  AppendMode mode = AppendMode::heartbeat;
  TimePoint send_time;           ///< On the leader's clock.
  std::uint64_t generation = 0;  ///< Changes when the leader repositions, which outdates earlier rejections.
  LogPosition previous;
  std::vector<LogEntry> entries;
  LogIndex commit_index = 0;
  LogIndex last_index = 0;
  LogIndex replicated_index = 0;  ///< Every voter holds the log up to here.
  std::optional<Confirmation> confirmation;
  std::uint64_t configuration_version = 0;
  std::uint64_t stamp_version = 0;  ///< Of the leader's stamps; it begins at 1 in each term.
  std::optional<std::vector<ServerStamp>> known_stamps;  ///< Absent if the follower has `stamp_version`.
  /// A process that started before a confirmed one with its id, and must exit.
  std::optional<Incarnation> superseded_incarnation;
};

enum class AppendOutcome : std::uint8_t {
  accepted,
  mismatch,  ///< The leader should probe at `probe_index`.
  paused,    ///< As mismatch, but not before the next heartbeat.
  diverged,  ///< The follower's committed state is not a prefix of the leader's log.
  last = diverged,
};

/// The follower's state after the latest AppendRequest, whose `send_time` and `generation` it repeats.
struct AppendResponse {
  Term term{};
  TimePoint send_time;
  std::uint64_t generation = 0;
  AppendOutcome outcome = AppendOutcome::accepted;
  LogIndex probe_index = 0;
  LogIndex match_index = 0;  ///< The follower durably holds the leader's log up to here.
  bool is_confirmed = false;
  std::uint64_t configuration_version = 0;  ///< The follower's.
  ConfirmationStamp stamp;                  ///< The follower's own.
  std::uint64_t stamp_version = 0;          ///< That of the request, or 0 if the follower lacks those stamps.
  std::vector<ServerStamp> newer_stamps;    ///< Those that the follower knows and the leader lacked.
  std::optional<Duration> uptime;  ///< Absent if the follower is confirmed and the request had no stamps.
};

/// The leader of `term` has stepped down, and asks the receiver to start an election at once.
struct TransferRequest {
  Term term{};
};

/// Answers an AppendRequest of an earlier term.
struct TermNotice {
  Term term{};
};

using RaftMessage =
    std::variant<AppendRequest, AppendResponse, VoteRequest, VoteResponse, TransferRequest, TermNotice>;

}  // namespace fieldlock
