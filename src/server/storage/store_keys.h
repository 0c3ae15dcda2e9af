#pragma once

// The database's keys. Each starts with a big-endian shard number; the store's own keys use one that no shard
// has, and sort last.

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

#include "common/base/ids.h"

namespace fieldlock {

inline constexpr std::uint64_t store_format_version = 5;
inline constexpr std::size_t shard_prefix_size = 2;
inline constexpr std::string_view position_key_prefix = "\xFF\xFFP";
inline constexpr std::string_view format_version_key = "\xFF\xFFV";

/// Overwrites `output`, whose capacity a caller can reuse.
inline void assign_data_key(std::string& output, ShardId shard, std::string_view key) {
  const unsigned number = std::to_underlying(shard);
  output.assign({static_cast<char>(number >> 8U), static_cast<char>(number)}).append(key);
}

inline std::string make_data_key(ShardId shard, std::string_view key = {}) {
  std::string output;
  assign_data_key(output, shard, key);
  return output;
}

/// Returns the shard number at the start of `key`, whose missing bytes count as zeros.
inline ShardId get_key_shard(std::string_view key) {
  const auto get_byte = [&](std::size_t index) -> unsigned {
    return index < key.size() ? static_cast<unsigned char>(key[index]) : 0U;
  };
  return static_cast<ShardId>((get_byte(0) << 8U) | get_byte(1));
}

/// Returns the first key after those of `shard`.
inline std::string make_shard_end_key(ShardId shard) {
  return make_data_key(static_cast<ShardId>(std::to_underlying(shard) + 1));
}

/// Returns the first key after those that start with the data key `prefix`, whose first byte is never 0xFF.
inline std::string make_prefix_end_key(std::string_view prefix) {
  std::string end_key{prefix.substr(0, prefix.find_last_not_of('\xFF') + 1)};
  ++end_key.back();
  return end_key;
}

inline std::string make_position_key(ShardId shard) {
  return std::string{position_key_prefix} + make_data_key(shard);
}

}  // namespace fieldlock
