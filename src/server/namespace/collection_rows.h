#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/codec.h"
#include "common/protocol/collection_calls.h"
#include "server/namespace/rows.h"

namespace fieldlock {

/// The second byte of the key of a RowKind::collection.
enum class CollectionRowKind : std::uint8_t {
  pin_clock = 'c',  ///< ShardNamespace::pin_clock
  lineage = 'l',    ///< Lineage, on the root's shard of a restored cluster
  pin = 'p',        ///< encoded backup id: Pin
  sweep = 's',      ///< SweepRow
  token = 't',      ///< TokenRow, on the root's shard
};

struct SweepRow {
  std::int64_t start_time_ns = 0;  ///< Of the latest periodic sweep.
  /// What that sweep has left to list. It continues in the last epoch.
  std::vector<NamespaceEpoch> remaining_epochs;
  std::string start_after;
};

/// The latest store token. It commits before the token is written to the store.
struct TokenRow {
  struct ServerLocation {
    ServerId server{};
    std::uint64_t location = 0;
    bool operator==(const ServerLocation&) const = default;
  };
  std::uint64_t sequence = 0;  ///< Zero means none.
  std::uint64_t nonce = 0;
  std::vector<ServerLocation> locations;
};

inline std::string make_key(CollectionRowKind kind) {
  return make_key(RowKind::collection) + static_cast<char>(kind);
}
inline std::string make_pin_key(BackupId backup) { return make_key(CollectionRowKind::pin) + encode(backup); }
inline CollectionRowKind parse_collection_row_kind(std::string_view key) {
  return static_cast<CollectionRowKind>(key.size() > 1 ? key[1] : '\0');
}

}  // namespace fieldlock
