#pragma once

#include <expected>
#include <filesystem>
#include <set>

#include "common/base/ids.h"
#include "server/storage/open_error.h"

namespace fieldlock {

/// Returns whether a read or an open has found damage in the store `directory`.
[[nodiscard]] bool is_damage_recorded(const std::filesystem::path& directory);

/// Copies each shard that is wholly readable from the damaged store `source` into the new store
/// `destination`, and returns the other shards. Fails if the manifest or the positions are damaged, or if the
/// disk has no room for the copy. Blocks.
[[nodiscard]] std::expected<std::set<ShardId>, OpenError> salvage_store(
    const std::filesystem::path& source, const std::filesystem::path& destination);

}  // namespace fieldlock
