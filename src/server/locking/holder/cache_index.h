#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

#include "server/locking/holder/cached_value.h"

namespace fieldlock {

/// A hash map in partitions, so that a rehash pauses the event loop only for one partition's entries.
class CacheIndex {
 public:
  /// Returns null if `key` is absent.
  [[nodiscard]] CachedValueReference find(const GrantKey& key) const {
    const Partition& partition = partitions_.at(get_partition_index(key));
    const auto position = partition.find(key);
    return position != partition.end() ? position->second : nullptr;
  }
  void insert(const GrantKey& key, const CachedValueReference& cached) {
    size_ += partitions_.at(get_partition_index(key)).emplace(key, cached).second ? 1 : 0;
  }
  void erase(const GrantKey& key) { size_ -= partitions_.at(get_partition_index(key)).erase(key); }
  [[nodiscard]] std::size_t get_size() const { return size_; }

 private:
  /// It omits the group, so that the lookups of an inode's groups read the same cache lines.
  struct Hash {
    std::size_t operator()(const GrantKey& key) const { return absl::HashOf(key.inode, key.name_hash); }
  };
  using Partition = absl::flat_hash_map<GrantKey, CachedValueReference, Hash>;
  static constexpr std::size_t partition_count = 128;

  /// A partition's table uses the low bits.
  static std::size_t get_partition_index(const GrantKey& key) {
    return (Hash{}(key) >> 48U) % partition_count;
  }

  std::array<Partition, partition_count> partitions_;
  std::size_t size_ = 0;
};

}  // namespace fieldlock
