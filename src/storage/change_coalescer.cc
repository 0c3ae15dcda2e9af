#include "storage/change_coalescer.h"

#include <absl/container/flat_hash_map.h>
#include <xxhash.h>

#include <algorithm>
#include <memory_resource>
#include <vector>

#include "base/key_prefix.h"

namespace fieldlock {
namespace {

struct NetChange {
  std::string_view value;
  bool was_absent = false;
  bool is_erased = false;
};

struct KeyHash {
  std::size_t operator()(std::string_view key) const { return XXH3_64bits(key.data(), key.size()); }
};

using NetChanges = absl::flat_hash_map<std::string_view, NetChange, KeyHash>;

struct SortKey {
  explicit SortKey(const NetChanges::value_type& source) : prefix(source.first), entry(&source) {}

  bool operator<(const SortKey& other) const {
    return prefix != other.prefix ? prefix < other.prefix : entry->first < other.entry->first;
  }

  KeyPrefix prefix;
  const NetChanges::value_type* entry;
};

/// Key order is random order in memory.
void prefetch_changes(std::span<const SortKey> keys) {
  constexpr std::size_t distance = 4;
  if (keys.size() <= 2 * distance) return;
  __builtin_prefetch(keys[2 * distance].entry);
  __builtin_prefetch(keys[distance].entry->first.data());
  __builtin_prefetch(keys[distance].entry->second.value.data());
}

class Coalescer {
 public:
  explicit Coalescer(std::size_t expected_key_count) { changes_.reserve(expected_key_count); }

  void apply(const Change& change) {
    const auto entry = changes_.lazy_emplace(change.key, [&](const auto& construct) {
      construct(copy_bytes(change.key), NetChange{.was_absent = change.kind == ChangeKind::insert});
    });
    NetChange& net_change = entry->second;
    net_change.is_erased = change.kind == ChangeKind::erase;
    if (net_change.is_erased && net_change.was_absent) {
      changes_.erase(entry);
    } else {
      net_change.value = copy_bytes(change.value);
    }
  }

  void visit_in_key_order(absl::FunctionRef<void(const Change&)> visit) const {
    std::vector<SortKey> keys(changes_.begin(), changes_.end());
    std::sort(keys.begin(), keys.end());
    for (std::size_t index = 0; index < keys.size(); ++index) {
      prefetch_changes(std::span{keys}.subspan(index));
      const auto& [key, change] = *keys[index].entry;
      visit({.kind = change.is_erased ? ChangeKind::erase : ChangeKind::put,
             .key = key,
             .value = change.value});
    }
  }

 private:
  std::string_view copy_bytes(std::string_view bytes) {
    auto* copy = static_cast<char*>(arena_.allocate(bytes.size(), 1));
    return {copy, bytes.copy(copy, bytes.size())};
  }

  std::pmr::monotonic_buffer_resource arena_;
  NetChanges changes_;
};

/// Payloads are small, scattered and long out of the cache. Each takes two dependent loads.
void prefetch_payloads(std::span<const SharedBytes> payloads) {
  constexpr std::size_t cache_line_bytes = 64;
  constexpr std::size_t max_prefetched_bytes = 1024;
  if (payloads.size() <= 4) return;
  __builtin_prefetch(payloads[4].get());
  if (!payloads[2]) return;
  const std::string_view bytes = std::string_view{*payloads[2]}.substr(0, max_prefetched_bytes);
  for (std::size_t offset = 0; offset < bytes.size(); offset += cache_line_bytes)
    __builtin_prefetch(&bytes[offset]);
}

}  // namespace

bool for_each_net_change(std::span<const SharedBytes> payloads,
                         absl::FunctionRef<void(const Change&)> visit) {
  // Growing the table would hash every key again, each with a cache miss.
  constexpr std::size_t typical_payload_bytes_per_key = 64;
  std::size_t byte_count = 0;
  for (const SharedBytes& payload : payloads) byte_count += payload ? payload->size() : 0;
  Coalescer coalescer{byte_count / typical_payload_bytes_per_key};
  for (std::size_t index = 0; index < payloads.size(); ++index) {
    prefetch_payloads(payloads.subspan(index));
    const SharedBytes& payload = payloads[index];
    if (payload && !for_each_change(*payload, [&](const Change& change) { coalescer.apply(change); }))
      return false;
  }
  coalescer.visit_in_key_order(visit);
  return true;
}

}  // namespace fieldlock
