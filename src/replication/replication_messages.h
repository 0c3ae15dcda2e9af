#pragma once

#include <cstdint>
#include <variant>
#include <vector>

#include "raft/raft_messages.h"

namespace fieldlock {

struct GroupMessage {
  ShardId shard{};
  RaftMessage message;
};

struct LedShard {
  ShardId shard{};
  Term term{};
};

/// Sent to every server in each heartbeat interval, and when the sender's leaderships change.
struct ServerStatus {
  bool can_lead = false;  ///< The sender is confirmed, has a working disk and reaches a quorum.
  bool hears_receiver = false;
  std::vector<LedShard> led_shards;
};

struct SnapshotChunk {
  ShardId shard{};
  Term term{};
  std::uint64_t transfer_id = 0;
  LogPosition position;
  std::uint64_t chunk_index = 0;
  SharedBytes bytes;  ///< Empty in the last chunk.
};

struct SnapshotAcknowledgement {
  ShardId shard{};
  std::uint64_t transfer_id = 0;
  std::uint64_t written_chunk_count = 0;
  bool is_finished = false;  ///< The receiver has installed or discarded the snapshot.
};

/// A sender has at most this many chunks of one snapshot unacknowledged.
inline constexpr std::size_t snapshot_window_chunk_count = 2;

using ReplicationMessage = std::variant<GroupMessage, ServerStatus, SnapshotChunk, SnapshotAcknowledgement>;

}  // namespace fieldlock
