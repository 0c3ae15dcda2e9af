#pragma once

// The small objects by which the clusters of one content store coordinate. Their names start with
// marker_prefix, and numbers have 16 hexadecimal digits.
//
//   EPOCH/token.SEQUENCE         holds the token's nonce
//   EPOCH/heartbeat.LEADER.N     a cluster with this epoch runs
//   EPOCH/successor              holds the epoch that has adopted this one
//   EPOCH/backup.ID              the backup's objects are pinned
//   EPOCH/release.ID.NONCE       a command may be erasing the backup's pins
//   EPOCH/verdict.ID.NONCE       holds whether that command may erase them, or was withdrawn
//   dependents/ID.cluster.EPOCH  a restored cluster needs the backup
//   dependents/ID.backup.OTHER   a backup of such a cluster needs it
//   bases/EPOCH.NAMESPACE        the store is the frozen data directory of that cluster
//   probe.SERVER                 a server with this id tests whether it can write the store

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "common/protocol/collection_calls.h"
#include "contents/store/object_store.h"

namespace fieldlock {

inline constexpr std::string_view marker_prefix = "objects/markers/";

[[nodiscard]] std::string format_id(std::uint64_t id);
[[nodiscard]] inline std::string format_id(BackupId id) { return format_id(std::to_underlying(id)); }
[[nodiscard]] inline std::string format_id(NamespaceEpoch id) { return format_id(std::to_underlying(id)); }

[[nodiscard]] std::string make_token_name(NamespaceEpoch epoch, std::uint64_t sequence);
[[nodiscard]] std::string make_heartbeat_name(NamespaceEpoch epoch, std::uint64_t leader,
                                              std::uint64_t number);
[[nodiscard]] std::string make_probe_name(ServerId server);
[[nodiscard]] std::string make_successor_name(NamespaceEpoch epoch);
[[nodiscard]] std::string make_backup_marker_name(NamespaceEpoch epoch, BackupId backup);
[[nodiscard]] std::string make_release_marker_name(NamespaceEpoch epoch, BackupId backup,
                                                   std::uint64_t nonce);
/// Returns the name of the verdict on the release marker `release_name`.
[[nodiscard]] std::string make_verdict_name(std::string release_name);

struct EpochMarkers {
  std::set<std::uint64_t> token_sequences;
  std::multimap<std::uint64_t, std::string> heartbeat_names;  ///< By leader.
  bool has_successor = false;
  std::set<BackupId> backups;
  std::multimap<BackupId, std::string> release_names;
  std::multimap<BackupId, std::string> verdict_names;

  [[nodiscard]] std::uint64_t get_latest_token_sequence() const {
    return token_sequences.empty() ? 0 : *token_sequences.rbegin();
  }
};
Task<StoreResult<EpochMarkers>> list_markers(ObjectStore& store, NamespaceEpoch epoch);

/// A dependent is named `cluster.EPOCH` or `backup.ID`.
[[nodiscard]] std::string name_dependent(NamespaceEpoch cluster);
[[nodiscard]] std::string name_dependent(BackupId backup);
[[nodiscard]] std::string make_dependent_marker_name(BackupId backup, std::string_view dependent);
Task<StoreResult<std::multimap<BackupId, std::string>>> list_dependents(ObjectStore& store);

/// The cluster whose data directory has become the content store.
struct BaseOwner {
  NamespaceEpoch epoch{};
  NamespaceId namespace_id{};
};
[[nodiscard]] std::string make_base_marker_name(const BaseOwner& owner);
Task<StoreResult<std::optional<BaseOwner>>> find_base_owner(ObjectStore& store);

/// Writes a marker whose content does not matter. It succeeds if the marker exists.
Task<StoreResult<>> write_marker(ObjectStore& store, std::string name);
/// Creates the marker `name` with `value` unless it exists. Returns the value that it then holds, or zero if
/// that is malformed.
Task<StoreResult<std::uint64_t>> claim_marker(ObjectStore& store, std::string name, std::uint64_t value);

/// Deletes `names` in order, `concurrency` at a time, and stops after as many failures. Returns the results
/// of the leading names that it has tried.
Task<std::vector<StoreResult<>>> try_deletions(ObjectStore& store, std::vector<std::string> names,
                                               std::size_t concurrency);
/// Like try_deletions, but returns the first failure.
Task<StoreResult<>> delete_objects(ObjectStore& store, std::vector<std::string> names,
                                   std::size_t concurrency = 16);

}  // namespace fieldlock
