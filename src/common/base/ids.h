#pragma once

#include <cstdint>
#include <utility>

#include "fieldlock/types.h"

namespace fieldlock {

enum class ServerId : std::uint16_t {};
enum class ShardId : std::uint16_t {};
enum class Term : std::uint64_t {};
/// Random and non-zero; chosen by the library for each session.
enum class ClientId : std::uint64_t {};
/// Random and non-zero; chosen at each start of a server.
enum class Incarnation : std::uint64_t {};
/// A client connection. Never reused within a server process.
enum class ConnectionId : std::uint64_t {};
using LogIndex = std::uint64_t;

/// How a directory hashes its names. It is part of the inode number, so that routing needs no lookup.
enum class NameHashVersion : std::uint8_t {
  whole_name,  ///< The root, the directories of release 0.1, and all other types of inode.
  stem,
};

// An inode number is [12 bits: home shard][12 bits: shard that allocated it][1 bit: NameHashVersion][39 bits:
// counter]. The allocating shard differs from the home shard for a directory, whose number is chosen where
// its name is stored.
inline constexpr unsigned shard_id_bit_count = 12;
inline constexpr unsigned inode_counter_bit_count = 39;
inline constexpr unsigned inode_shards_bit_offset = inode_counter_bit_count + 1;
inline constexpr std::uint32_t max_shard_count = 1U << shard_id_bit_count;

constexpr InodeId make_inode_id(ShardId home, ShardId allocator, std::uint64_t counter,
                                NameHashVersion version = NameHashVersion::whole_name) {
  const std::uint64_t shards =
      (std::uint64_t{std::to_underlying(home)} << shard_id_bit_count) | std::to_underlying(allocator);
  return InodeId{(shards << inode_shards_bit_offset) |
                 (std::uint64_t{std::to_underlying(version)} << inode_counter_bit_count) | counter};
}

constexpr ShardId get_allocator_shard(InodeId inode) {
  return static_cast<ShardId>((std::to_underlying(inode) >> inode_shards_bit_offset) % max_shard_count);
}

constexpr std::uint64_t get_inode_counter(InodeId inode) {
  return std::to_underlying(inode) % (std::uint64_t{1} << inode_counter_bit_count);
}

constexpr NameHashVersion get_name_hash_version(InodeId directory) {
  return static_cast<NameHashVersion>((std::to_underlying(directory) >> inode_counter_bit_count) % 2);
}

constexpr ShardId get_home_shard(InodeId inode) {
  return static_cast<ShardId>(std::to_underlying(inode) >> (shard_id_bit_count + inode_shards_bit_offset));
}

}  // namespace fieldlock
