#pragma once

// The calls that control the deletion of objects from the content store. Each is idempotent.
// docs/design/collection.md describes the protocol.

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/base/clock.h"
#include "common/base/ids.h"
#include "common/protocol/content_rows.h"

namespace fieldlock {

/// Random. Zero means none.
enum class BackupId : std::uint64_t {};
/// Stands for all backups from before the data directory was frozen. It has a marker and no pins: no base is
/// deleted while the marker exists.
inline constexpr BackupId migration_backup{2};

/// A cluster that has written no heartbeat for this long may be adopted.
inline constexpr Duration adoption_silence = 45s;

struct BackupDescription {
  BackupId id{};
  NamespaceEpoch epoch{};  ///< Of the cluster that wrote it.
  std::int64_t time_ns = 0;
  std::uint32_t shard_count = 0;  ///< Of that cluster.
};

/// Keeps the objects of one shard that were live at any time between two values of its pin clock.
struct Pin {
  BackupDescription backup;
  std::uint64_t begin = 0;
  std::optional<std::uint64_t> end;  ///< Absent until the backup has taken its cut.

  [[nodiscard]] bool keeps_object(std::uint64_t birth, std::uint64_t death) const {
    return (!end || birth < *end) && death >= begin;
  }
};

/// An epoch whose objects this cluster may refer to, because it descends from it by restores.
struct InheritedEpoch {
  NamespaceEpoch epoch{};
  /// The backup of that epoch which keeps the objects. None if a later epoch had adopted them by its backup.
  BackupId backup{};
  bool is_adopted = false;
};

/// Oldest first.
using Lineage = std::vector<InheritedEpoch>;

/// Whether a cluster is the one that may delete the objects of its epoch.
enum class StoreOwnership : std::uint8_t {
  unverified,  ///< The leader has not reached the store yet.
  owner,
  moved,       ///< No server's data directory is where it was. So this may be a copy of the cluster.
  superseded,  ///< The store has a token that this cluster did not write.
  adopted,     ///< A restored cluster has adopted the epoch.
  last = adopted,
};

struct StoreStatus {
  NamespaceEpoch epoch{};
  Lineage lineage;
  StoreOwnership ownership = StoreOwnership::unverified;
  Duration silence{};                 ///< Since the last heartbeat of another cluster with this epoch.
  bool has_seen_copy = false;         ///< There was such a heartbeat in the leader's term.
  std::vector<std::string> warnings;  ///< Why objects are kept that could be deleted.
};

// The root's shard answers these four.

/// What the shards may delete now.
struct DeletionPermit {
  std::vector<NamespaceEpoch>
      epochs;  ///< The own one, and the adopted ones whose sources are silent. Empty: nothing.
  bool includes_bases = false;

  [[nodiscard]] bool includes(NamespaceEpoch epoch) const { return std::ranges::count(epochs, epoch) != 0; }
  bool operator==(const DeletionPermit&) const = default;
};
struct PermitRequest {
  using Reply = DeletionPermit;
  ServerId server{};
  std::uint64_t server_location = 0;  ///< See CollectionOptions.
};
struct StoreStatusRequest {
  using Reply = StoreStatus;
};
/// Records that this cluster has created the successor marker of an inherited `epoch`.
struct AdoptionRequest {
  using Reply = std::monostate;
  NamespaceEpoch epoch{};
};
/// Makes a moved or superseded cluster the owner. It fails before a silence of adoption_silence.
struct OwnershipRequest {
  using Reply = std::monostate;
};

// Every shard answers these.

struct BeginPinRequest {
  using Reply = Pin;
  BackupDescription backup;
};
/// It fails if the shard has no pin of `backup`.
struct EndPinRequest {
  using Reply = Pin;
  BackupId backup{};
};
struct ErasePinRequest {
  using Reply = std::monostate;
  BackupId backup{};
};
struct PinListRequest {
  using Reply = std::vector<Pin>;
};

struct SweepPage {
  std::uint64_t listed_object_count = 0;
  std::uint64_t deleted_object_count = 0;
  std::uint64_t deleted_byte_count = 0;
  std::optional<std::string> last_name;  ///< Absent at the end.
};
/// Lists one page of the shard's objects of `epoch`, and deletes the closed ones without a row.
struct SweepRequest {
  using Reply = SweepPage;
  NamespaceEpoch epoch{};
  std::string start_after;
};

struct ObjectProblem {
  std::string name;
  InodeId inode{};  ///< One whose bytes it holds, or zero if that is unknown.
  bool is_missing = false;
  std::string message;
};
struct VerificationPage {
  std::uint64_t object_count = 0;
  std::uint64_t byte_count = 0;
  std::vector<ObjectProblem> problems;
  std::optional<std::string> last_key;  ///< Absent at the end.
};
/// Reads some of the shard's objects that are live, or that a backup of `owned_epochs` keeps, and checks
/// their sizes and checksums.
struct VerificationRequest {
  using Reply = VerificationPage;
  std::vector<NamespaceEpoch> owned_epochs;
  std::string last_key;  ///< Of the previous page.
};

struct CollectionResult {
  std::string error;          ///< Empty on success.
  bool is_retryable = false;  ///< The error may pass.
  std::variant<std::monostate, DeletionPermit, StoreStatus, Pin, std::vector<Pin>, SweepPage,
               VerificationPage>
      reply;
};

struct CollectionCall {
  using Result = CollectionResult;
  std::variant<PermitRequest, StoreStatusRequest, AdoptionRequest, OwnershipRequest, BeginPinRequest,
               EndPinRequest, ErasePinRequest, PinListRequest, SweepRequest, VerificationRequest>
      request;
};

}  // namespace fieldlock
