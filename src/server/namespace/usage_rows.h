#pragma once

#include <cstdint>
#include <limits>
#include <string>
#include <string_view>

#include "common/base/codec.h"
#include "common/protocol/usage.h"
#include "server/namespace/rows.h"

namespace fieldlock {

/// The second byte of the key of a RowKind::usage.
enum class UsageRowKind : std::uint8_t {
  /// InodeId: the `owner` rows count the inodes below it. While it is zero or absent, they are void.
  counted_end = 'c',
  definition = 'd',  ///< encoded QuotaId: QuotaDefinition, on the quota manager's shard
  change = 'h',      ///< encoded slot: QuotaChangeRow, on the quota manager's shard
  owner = 'o',       ///< encoded Owner: Usage; absent if it is zero
  quota = 'q',       ///< encoded QuotaId: Usage; present on every shard while the quota has tags
};

/// One of the latest changes of quotas, which a resent copy must not repeat.
struct QuotaChangeRow {
  std::uint64_t number = 0;  ///< Counts the changes.
  std::uint64_t change_id = 0;
};

inline constexpr InodeId all_inodes_end{std::numeric_limits<std::uint64_t>::max()};

inline std::string make_key(UsageRowKind kind) { return make_key(RowKind::usage) + static_cast<char>(kind); }
template <class Id>
std::string make_key(UsageRowKind kind, const Id& id) {
  std::string key = make_key(kind);
  append_encoded(key, id);
  return key;
}
inline UsageRowKind parse_usage_row_kind(std::string_view key) {
  return static_cast<UsageRowKind>(key.size() > 1 ? key[1] : '\0');
}
/// Returns the encoded QuotaId or Owner.
inline std::string_view get_usage_row_id(std::string_view key) { return key.substr(2); }

/// What one inode adds to the usage of its owner.
struct InodeUsage {
  Owner owner;
  std::int64_t file_count = 0;  ///< 0 for an inode without a name.
  std::int64_t byte_count = 0;

  [[nodiscard]] static InodeUsage make(const InodeRow& row) {
    if (row.link.link_count == 0) return {};
    const std::uint64_t byte_count = row.type == FileType::file ? row.size.size : 0;
    return {{row.ownership.uid, row.ownership.gid}, 1, static_cast<std::int64_t>(byte_count)};
  }
  [[nodiscard]] Usage get_amount() const { return Usage::make(file_count, byte_count); }
  bool operator==(const InodeUsage&) const = default;
};

}  // namespace fieldlock
