#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "common/protocol/cluster_map.h"

namespace fieldlock {

/// The hashes of the latest names. A call needs the hash of a name for its lock, its lookup and its step, and
/// a rename has two names.
class NameHashCache {
 public:
  explicit NameHashCache(std::uint64_t name_hash_seed) : name_hash_seed_(name_hash_seed) {
    entries_.fill({.hash = hash_name(name_hash_seed, {}, {})});
  }

  [[nodiscard]] std::uint64_t get_hash(InodeId directory, std::string_view name) {
    for (const Entry& entry : entries_) {
      if (entry.directory == directory && entry.name == name) return entry.hash;
    }
    Entry& entry = entries_.at(miss_count_++ % entries_.size());
    entry.directory = directory;
    entry.name = name;
    entry.hash = hash_name(name_hash_seed_, directory, name);
    return entry.hash;
  }

 private:
  struct Entry {
    InodeId directory{};
    std::string name;
    std::uint64_t hash = 0;
  };

  std::uint64_t name_hash_seed_;
  std::size_t miss_count_ = 0;
  std::array<Entry, 2> entries_;
};

}  // namespace fieldlock
