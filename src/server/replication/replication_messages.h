#pragma once

#include <cstdint>
#include <optional>
#include <variant>
#include <vector>

#include "common/protocol/degradation.h"
#include "common/protocol/membership.h"
#include "server/replication/raft/raft_messages.h"
#include "server/storage/disk_space.h"

namespace fieldlock {

struct GroupMessage {
  ShardId shard{};
  RaftMessage message;
};

struct LedShard {
  ShardId shard{};
  Term term{};
  bool is_settled = false;  ///< The group is ready for the version after the sender's membership.
};

/// The part of a ServerStatus that HealthMonitors exchange.
struct HealthReport {
  TimePoint send_time;
  /// The `send_time` of the receiver's most delayed report since the previous echo, plus the time for which
  /// the sender has held it.
  std::optional<TimePoint> echoed_time;
  Duration read_latency{};  ///< From Store::take_read_latency.
  Duration sync_age{};
  Degradation degradation = Degradation::none;
  bool is_awaiting_degradation = false;     ///< The sender is slow, but too many others are degraded.
  Degradation verdict = Degradation::none;  ///< The sender's opinion of the receiver.
  StoreAccess store_access = StoreAccess::unknown;
};

/// Sent to the StatusPeers in each heartbeat interval, and when the sender's leaderships change.
struct ServerStatus {
  bool can_lead = false;  ///< The sender is confirmed, has a working disk and reaches a quorum.
  bool hears_receiver = false;
  std::vector<LedShard> led_shards;
  std::uint64_t membership_version = 0;
  bool expects_reply =
      false;  ///< From a receiver that would not send its own status to the sender otherwise.
  bool is_store_lagging = false;
  std::uint64_t proposal_load = 0;  ///< From FollowerRanking::get_load.
  DiskState disk_state = DiskState::normal;
  bool has_deferred_damage = false;  ///< See DamageRestartPolicy.
  /// From SyncBatcher::get_recent_sync_duration. Absent if more than slow syncs keep the sender from leading.
  std::optional<Duration> sync_duration;
  HealthReport health;
};

/// Answered with the receiver's Membership.
struct MembershipRequest {};

/// Answered with a MembershipProof, but only by a server that has the read lease of a group.
struct MembershipProofRequest {};

/// No membership after `version` had changed a quorum when the request arrived.
struct MembershipProof {
  Incarnation incarnation{};  ///< Of the requester.
  std::uint64_t version = 0;
};

struct SnapshotChunk {
  ShardId shard{};
  Term term{};
  std::uint64_t snapshot_id = 0;
  std::uint64_t transfer_id = 0;  ///< Changes when the snapshot is resumed.
  LogPosition position;
  std::uint64_t first_segment_index = 0;  ///< Where this transfer starts.
  std::uint64_t chunk_index = 0;          ///< Within this transfer.
  SharedBytes bytes;                      ///< Empty in the last chunk.
  std::uint64_t segment_count = 0;        ///< Of the whole snapshot; valid in the last chunk.
};

struct SnapshotAcknowledgement {
  ShardId shard{};
  std::uint64_t transfer_id = 0;
  std::uint64_t written_chunk_count = 0;
  bool is_finished = false;  ///< The receiver has installed or discarded the snapshot.
  /// Asks for a new transfer of the same snapshot, which starts at this segment.
  std::optional<std::uint64_t> resume_segment_index;
};

/// The sender is about to stop. See CleanRestart.
struct StopNotice {};

struct StopReceipt {
  Incarnation incarnation{};  ///< Of the stopping process.
  std::uint64_t token = 0;
};

/// The sender has found `token`, from the receiver's StopReceipt, on its disk.
struct TokenClaim {
  std::uint64_t token = 0;
};

/// The sender will grant no other process a TokenClaim with that token.
struct TokenGrant {
  Incarnation incarnation{};  ///< Of the requester.
};

/// A sender has at most this many chunks of one snapshot unacknowledged.
inline constexpr std::size_t snapshot_window_chunk_count = 4;

using ReplicationMessage = std::variant<GroupMessage, ServerStatus, SnapshotChunk, SnapshotAcknowledgement,
                                        MembershipRequest, Membership, MembershipProofRequest,
                                        MembershipProof, StopNotice, StopReceipt, TokenClaim, TokenGrant>;

}  // namespace fieldlock
