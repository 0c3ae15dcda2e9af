#pragma once

// The names of objects in the content store:
//
//   objects/EPOCH/SHARD/BUCKET/INODE.GENERATION.PUBLICATION.INDEX    a block
//   objects/EPOCH/SHARD/BUCKET/pack.TERM.INDEX                       a pack
//   BUCKET/INODE[.GENERATION]                                        a base, which release 0.4 or earlier
//   wrote
//
// EPOCH has 16 hexadecimal digits. The other numbers are decimal.

#include <compare>
#include <optional>
#include <string>
#include <string_view>

#include "common/base/ids.h"
#include "common/protocol/extents.h"

namespace fieldlock {

/// Identifies an object among those of one shard.
struct ObjectKey {
  InodeId inode{};  ///< Zero for a pack.
  ObjectId id;
  auto operator<=>(const ObjectKey&) const = default;
};

/// Returns the key of an object that an extent of `inode` refers to.
[[nodiscard]] inline ObjectKey get_object_key(InodeId inode, const ObjectId& object) {
  return {object.is_pack() ? InodeId{} : inode, object};
}

/// Returns the common start of the names of the shard's objects of one epoch. It ends with a slash.
[[nodiscard]] std::string make_shard_prefix(NamespaceEpoch epoch, ShardId shard);
[[nodiscard]] std::string make_object_name(ShardId shard, const ObjectKey& object);
/// For an object that an extent of `inode` refers to, or a new block of it.
[[nodiscard]] inline std::string make_object_name(InodeId inode, const ObjectId& object) {
  return make_object_name(get_home_shard(inode), get_object_key(inode, object));
}
/// Returns nothing unless make_object_name yields `name` for `shard`.
[[nodiscard]] std::optional<ObjectKey> parse_object_name(ShardId shard, std::string_view name);

[[nodiscard]] std::string make_base_name(InodeId inode, std::uint64_t generation);

}  // namespace fieldlock
