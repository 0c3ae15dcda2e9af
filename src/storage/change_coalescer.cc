#include "storage/change_coalescer.h"

#include <absl/container/flat_hash_set.h>
#include <xxhash.h>

#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <memory_resource>
#include <vector>

#include "base/key_prefix.h"

namespace fieldlock {
namespace {

struct NetChange {
  std::string_view key;
  std::span<char> value;
  bool was_absent = false;
  bool is_erased = false;
};

/// Eight bytes, so that the table stays in the cache, and grows without reading a key.
struct Slot {
  std::uint32_t key_hash = 0;
  std::uint32_t change_index = 0;
};

struct HashedKey {
  std::uint32_t key_hash = 0;
  std::string_view key;
};

struct SlotHash {
  using is_transparent = void;  // NOLINT(readability-identifier-naming)
  std::size_t operator()(const auto& item) const { return item.key_hash; }
};

struct SlotEqual {
  using is_transparent = void;  // NOLINT(readability-identifier-naming)
  bool operator()(Slot left, Slot right) const { return left.change_index == right.change_index; }
  bool operator()(Slot slot, const HashedKey& key) const {
    return slot.key_hash == key.key_hash && (*changes)[slot.change_index].key == key.key;
  }
  const std::vector<NetChange>* changes = nullptr;
};

struct SortKey {
  KeyPrefix prefix;
  const NetChange* change;
};

/// Comparing only the prefixes needs no branch, and few of them are equal.
void sort_keys(std::vector<SortKey>& keys) {
  boost::sort::pdqsort_branchless(keys.begin(), keys.end(), [](const SortKey& left, const SortKey& right) {
    return (__uint128_t{left.prefix.high} << 64U | left.prefix.low) <
           (__uint128_t{right.prefix.high} << 64U | right.prefix.low);
  });
  for (auto first = keys.begin(); first != keys.end();) {
    const auto last =
        std::find_if(first + 1, keys.end(), [&](const SortKey& key) { return key.prefix != first->prefix; });
    if (last - first > 1)
      std::sort(first, last, [](const SortKey& left, const SortKey& right) {
        return left.change->key < right.change->key;
      });
    first = last;
  }
}

/// Key order is random order in memory.
void prefetch_changes(std::span<const SortKey> keys) {
  constexpr std::size_t distance = 4;
  if (keys.size() <= 2 * distance) return;
  __builtin_prefetch(keys[2 * distance].change);
  __builtin_prefetch(keys[distance].change->key.data());
  __builtin_prefetch(keys[distance].change->value.data());
}

class Coalescer {
 public:
  explicit Coalescer(std::size_t expected_key_count) : slots_(expected_key_count, {}, SlotEqual{&changes_}) {
    changes_.reserve(expected_key_count);
  }

  void apply(const Change& change) {
    const HashedKey key{static_cast<std::uint32_t>(XXH3_64bits(change.key.data(), change.key.size())),
                        change.key};
    const std::size_t known_key_count = changes_.size();
    const auto slot = slots_.lazy_emplace(key, [&](const auto& construct) {
      const std::span<char> key_copy = copy_bytes(change.key, {});
      changes_.push_back(
          {.key = {key_copy.data(), key_copy.size()}, .was_absent = change.kind == ChangeKind::insert});
      construct(Slot{key.key_hash, static_cast<std::uint32_t>(changes_.size() - 1)});
    });
    // Reading a new slot would wait for its cache line.
    NetChange& net_change =
        changes_.size() > known_key_count ? changes_.back() : changes_[slot->change_index];
    net_change.is_erased = change.kind == ChangeKind::erase;
    net_change.value = copy_bytes(change.value, net_change.value);
    if (net_change.is_erased && net_change.was_absent) slots_.erase(slot);
  }

  void visit_in_key_order(absl::FunctionRef<void(const Change&)> visit) const {
    std::vector<SortKey> keys;
    keys.reserve(slots_.size());
    for (const NetChange& change : changes_) {
      if (!change.is_erased || !change.was_absent) keys.push_back({KeyPrefix{change.key}, &change});
    }
    sort_keys(keys);
    for (std::size_t index = 0; index < keys.size(); ++index) {
      prefetch_changes(std::span{keys}.subspan(index));
      const NetChange& change = *keys[index].change;
      visit({.kind = change.is_erased ? ChangeKind::erase : ChangeKind::put,
             .key = change.key,
             .value = {change.value.data(), change.value.size()}});
    }
  }

 private:
  /// Overwrites `buffer` if it is large enough.
  std::span<char> copy_bytes(std::string_view bytes, std::span<char> buffer) {
    char* copy =
        bytes.size() <= buffer.size() ? buffer.data() : static_cast<char*>(arena_.allocate(bytes.size(), 1));
    return {copy, bytes.copy(copy, bytes.size())};
  }

  std::pmr::monotonic_buffer_resource arena_;
  std::vector<NetChange> changes_;
  absl::flat_hash_set<Slot, SlotHash, SlotEqual> slots_;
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
  constexpr std::size_t typical_payload_bytes_per_key = 256;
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
