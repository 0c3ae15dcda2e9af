#pragma once

// The requests behind scrub, backup and restore. Each travels in a MaintenanceCall, and is idempotent. Most
// concern only the server that receives them. docs/guide/maintenance.md describes the protocol.

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/base/codec.h"
#include "common/protocol/cluster_map.h"
#include "common/protocol/collection_calls.h"
#include "common/protocol/transaction_messages.h"
#include "contents/store/store_request.h"
#include "server/maintenance/image_queries.h"

namespace fieldlock {

/// Chosen by the client.
enum class CutId : std::uint64_t {};

/// A server closes a cut that no request has named for this long.
inline constexpr Duration cut_idle_timeout = 30s;
inline constexpr Duration max_write_pause = 1s;

/// The last entry of a shard's log in a cut.
struct CutPosition {
  ShardId shard{};
  Term term{};
  LogIndex index = 0;
  bool operator==(const CutPosition&) const = default;
};

struct ClusterMapRequest {
  using Result = ClusterMap;
};

/// Pins the stored state of every replica, and retains the log entries that follow it. It replaces an open
/// cut with the same id.
struct OpenCutRequest {
  using Result = Completion;
  CutId cut{};
};

/// The ends of the logs of the shards that a server leads under a read lease.
struct LeaderPositions {
  std::vector<CutPosition> positions;
  Duration pause_duration{};  ///< How long the server paused, in a reply to ResumeRequest.
};

/// Stops proposals until ResumeRequest, or for `timeout`.
struct PauseRequest {
  using Result = LeaderPositions;
  CutId cut{};
  Duration timeout{};
};

struct ResumeRequest {
  using Result = LeaderPositions;
  CutId cut{};
};

/// Fixes each replica's image at its position, once that has committed there.
struct SealCutRequest {
  using Result = std::vector<ShardId>;  ///< The shards whose images the server can read.
  CutId cut{};
  std::vector<CutPosition> positions;  ///< Indexed by shard.
};

/// Replaces the notes of a cut.
struct AnnotateCutRequest {
  using Result = Completion;
  CutId cut{};
  CutNotes notes;
};

struct RenewCutRequest {
  using Result = Completion;
  CutId cut{};
};

struct CloseCutRequest {
  using Result = Completion;
  CutId cut{};
};

/// Answered with the Result of `query`.
struct ImageRequest {
  CutId cut{};
  ShardId shard{};
  /// Whether the image includes the steps of the committed transactions that the shard has only prepared.
  bool is_resolved = false;
  ImageQuery query;
};

/// The value of RowKind::restore.
struct RestoreMarker {
  std::uint64_t backup_id = 0;
  bool is_loaded = false;  ///< On the root's shard: all shards hold their rows.
};

/// Stores `marker` and stops serving the shard, if its log still ends at `position`.
struct BeginRestoreRequest {
  using Result = Completion;
  CutPosition position;
  RestoreMarker marker;
};

/// Commits a change batch of puts on a shard that has a marker.
struct LoadRowsRequest {
  using Result = Completion;
  ShardId shard{};
  SharedBytes change_batch;
};

/// Starts to erase the marker. The answer is Status::retry until the shard serves.
struct FinishRestoreRequest {
  using Result = Completion;
  ShardId shard{};
};

/// The server forwards `call` to the authority of `shard`. It answers with Status::retry after `timeout`.
struct CollectionRequest {
  using Result = CollectionResult;
  ShardId shard{};
  CollectionCall call;
  Duration timeout{};
};

/// The server sends `request` to the content store. It must concern only markers.
struct MarkerRequest {
  struct Result {
    std::optional<StoreError> error;
    StoreReply reply;
  };
  StoreRequest request;
};

/// Answered with whether the cluster has a content store.
struct StorePresenceRequest {
  using Result = bool;
};

using MaintenanceRequest =
    std::variant<ClusterMapRequest, OpenCutRequest, PauseRequest, ResumeRequest, SealCutRequest,
                 AnnotateCutRequest, RenewCutRequest, CloseCutRequest, ImageRequest, BeginRestoreRequest,
                 LoadRowsRequest, FinishRestoreRequest, CollectionRequest, MarkerRequest,
                 StorePresenceRequest>;

}  // namespace fieldlock
