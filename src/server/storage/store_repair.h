#pragma once

// Repairs a damaged store in place, which needs no room for a copy. The functions block.

#include <expected>
#include <filesystem>
#include <set>

#include "common/base/ids.h"
#include "server/storage/open_error.h"

namespace fieldlock {

/// Makes the tables and the manifest of the closed store `directory` readable. Returns the shards that lost
/// rows, which the first open after finish_store_repair erases. Fails if it finds no damage that it can
/// remove, if other damage remains, if the disk has no room to replace those shards, or if a shard would lose
/// rows without `may_lose_shards`.
[[nodiscard]] std::expected<std::set<ShardId>, OpenError> repair_store(const std::filesystem::path& directory,
                                                                       bool may_lose_shards);

/// Lets the store open again. The caller must have durably recorded the result of repair_store.
[[nodiscard]] std::expected<void, OpenError> finish_store_repair(const std::filesystem::path& directory);

/// Lets the next open compute the page checksums of all tables, if the store has none, as in release 0.1.0.
[[nodiscard]] std::expected<void, OpenError> accept_store_without_checksums(
    const std::filesystem::path& directory);

/// Returns the shards that a repair has left incomplete, and that are not erased yet. Throws.
[[nodiscard]] std::set<ShardId> read_incomplete_shards(const std::filesystem::path& directory);

/// Durably records that the incomplete shards are erased. Throws.
void clear_incomplete_shards(const std::filesystem::path& directory);

}  // namespace fieldlock
