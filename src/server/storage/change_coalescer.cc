#include "server/storage/change_coalescer.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <bit>
#include <boost/align/align_up.hpp>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <memory_resource>
#include <new>
#include <utility>
#include <vector>

#include "common/base/key_prefix.h"

namespace fieldlock {
namespace {

constexpr std::size_t cache_line_bytes = 64;

/// The net effect of consecutive changes to one key. The bytes of its key and value follow it.
struct NetChange {
  std::uint32_t byte_count = 0;  ///< Allocated, including this header.
  std::uint32_t order = 0;       ///< Its index in Coalescer::changes_.
  std::uint32_t key_size = 0;
  std::uint32_t value_size : 30 = 0;
  bool was_absent : 1 = false;
  bool is_erased : 1 = false;

  [[nodiscard]] char* get_bytes() { return reinterpret_cast<char*>(this + 1); }
  [[nodiscard]] std::string_view get_key() { return {get_bytes(), key_size}; }
  [[nodiscard]] std::string_view get_value() { return {get_bytes() + key_size, value_size}; }
};

/// Reuses the memory of short-lived keys, such as temporary names, while it is still in the CPU's cache.
class NetChangePool {
 public:
  NetChange* allocate(std::size_t min_byte_count) {
    const std::size_t byte_count = boost::alignment::align_up(min_byte_count, size_step);
    void* memory = nullptr;
    if (std::vector<NetChange*>* list = find_free_list(byte_count); list != nullptr && !list->empty()) {
      memory = list->back();
      list->pop_back();
    } else {
      memory = arena_.allocate(byte_count, size_step);
      // The arena's next bytes are not in the CPU's cache.
      __builtin_prefetch(static_cast<char*>(memory) + (8 * cache_line_bytes), 1);
      __builtin_prefetch(static_cast<char*>(memory) + (9 * cache_line_bytes), 1);
    }
    return new (memory) NetChange{.byte_count = static_cast<std::uint32_t>(byte_count)};
  }

  void release(NetChange* change) {
    if (std::vector<NetChange*>* list = find_free_list(change->byte_count)) list->push_back(change);
  }

 private:
  static constexpr std::size_t size_step = 32;

  std::vector<NetChange*>* find_free_list(std::size_t byte_count) {
    return byte_count / size_step < free_lists_.size() ? &free_lists_.at(byte_count / size_step) : nullptr;
  }

  std::pmr::monotonic_buffer_resource arena_;
  std::array<std::vector<NetChange*>, 32> free_lists_;
};

struct SortKey {
  KeyPrefix prefix;
  NetChange* change;
};

void prefetch_change(NetChange& change) {
  __builtin_prefetch(&change);
  __builtin_prefetch(change.get_bytes() + cache_line_bytes);
}

/// Calls `visit` with the combined effect of each key's changes, among `keys` with equal prefixes.
void visit_equal_prefixes(std::span<SortKey> keys, absl::FunctionRef<void(const Change&)> visit) {
  if (keys.size() > 1)
    std::ranges::sort(keys, {},
                      [](SortKey& key) { return std::pair{key.change->get_key(), key.change->order}; });
  for (auto first = keys.begin(); first != keys.end();) {
    const std::string_view key = first->change->get_key();
    const auto end =
        std::find_if(first + 1, keys.end(), [&](SortKey& other) { return other.change->get_key() != key; });
    NetChange& last = *std::prev(end)->change;
    if (!last.is_erased || !first->change->was_absent)
      visit({last.is_erased ? ChangeKind::erase : ChangeKind::put, key, last.get_value()});
    first = end;
  }
}

/// Changes to one key are mostly close in time, so a small direct-mapped table merges nearly all of them,
/// and stays in the CPU's cache at any checkpoint size. The final sort merges the others.
class Coalescer {
 public:
  explicit Coalescer(std::size_t payload_count)
      : slots_(std::bit_ceil(std::clamp<std::size_t>(payload_count * slots_per_payload, 1, max_slot_count))) {
  }

  void apply_group(std::span<const Change> group) {
    std::array<std::uint64_t, ChangeBatchReader::max_group_size> hashes;
    for (std::size_t index = 0; index < group.size(); ++index) {
      hashes.at(index) = XXH3_64bits(group[index].key.data(), group[index].key.size());
      __builtin_prefetch(&get_slot(hashes.at(index)));
    }
    for (std::size_t index = 0; index < group.size(); ++index) {
      const Slot& slot = get_slot(hashes.at(index));
      if (slot.key_hash == hashes.at(index) && slot.change != nullptr) prefetch_change(*slot.change);
    }
    for (std::size_t index = 0; index < group.size(); ++index) apply_change(group[index], hashes.at(index));
  }

  /// Call it once, after the last change.
  void visit_in_key_order(absl::FunctionRef<void(const Change&)> visit) {
    constexpr std::ptrdiff_t prefetch_distance = 16;
    sort_by_prefix();
    auto prefetched_end = changes_.begin();
    for (auto first = changes_.begin(); first != changes_.end();) {
      const auto end = std::find_if(first + 1, changes_.end(),
                                    [&](const SortKey& key) { return key.prefix != first->prefix; });
      // Key order is random order in memory.
      for (; prefetched_end != changes_.end() && prefetched_end - end < prefetch_distance; ++prefetched_end)
        prefetch_change(*prefetched_end->change);
      visit_equal_prefixes({first, end}, visit);
      first = end;
    }
  }

 private:
  struct Slot {
    std::uint64_t key_hash = 0;
    NetChange* change = nullptr;
  };
  static constexpr std::size_t slots_per_payload = 256;
  static constexpr std::size_t max_slot_count = 16384;

  Slot& get_slot(std::uint64_t key_hash) { return slots_[key_hash & (slots_.size() - 1)]; }

  void apply_change(const Change& change, std::uint64_t key_hash) {
    Slot& slot = get_slot(key_hash);
    const bool is_erased = change.kind == ChangeKind::erase;
    const std::size_t byte_count = sizeof(NetChange) + change.key.size() + change.value.size();
    if (slot.key_hash != key_hash || slot.change == nullptr || slot.change->get_key() != change.key) {
      slot = {key_hash, add_change(change.key, byte_count, change.kind == ChangeKind::insert)};
    } else if (is_erased && slot.change->was_absent) {
      remove_change(std::exchange(slot.change, nullptr));
      return;
    } else if (byte_count > slot.change->byte_count) {
      remove_change(std::exchange(slot.change, add_change(change.key, byte_count, slot.change->was_absent)));
    }
    slot.change->is_erased = is_erased;
    slot.change->value_size =
        change.value.copy(slot.change->get_bytes() + change.key.size(), change.value.size());
  }

  NetChange* add_change(std::string_view key, std::size_t byte_count, bool was_absent) {
    NetChange* change = pool_.allocate(byte_count);
    change->order = changes_.size();
    change->key_size = key.copy(change->get_bytes(), key.size());
    change->was_absent = was_absent;
    return changes_.emplace_back(KeyPrefix{key}, change).change;
  }

  void remove_change(NetChange* change) {
    changes_[change->order].change = nullptr;
    pool_.release(change);
  }

  /// Comparing only the prefixes needs no branch, and few of them are equal.
  void sort_by_prefix() {
    std::erase_if(changes_, [](const SortKey& key) { return key.change == nullptr; });
    boost::sort::pdqsort_branchless(changes_.begin(), changes_.end(),
                                    [](const SortKey& left, const SortKey& right) {
                                      return (__uint128_t{left.prefix.high} << 64U | left.prefix.low) <
                                             (__uint128_t{right.prefix.high} << 64U | right.prefix.low);
                                    });
  }

  NetChangePool pool_;
  std::vector<SortKey> changes_;  ///< In the order of their creation; with a null change if removed.
  std::vector<Slot> slots_;
};

/// Payloads are small, scattered and long out of the cache. Each takes two dependent loads.
void prefetch_payloads(std::span<const SharedBytes> payloads) {
  constexpr std::size_t max_prefetched_bytes = 2048;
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
  Coalescer coalescer{payloads.size()};
  ChangeBatchReader reader;
  const auto apply_group = [&](std::span<const Change> group) { coalescer.apply_group(group); };
  for (std::size_t index = 0; index < payloads.size(); ++index) {
    prefetch_payloads(payloads.subspan(index));
    if (payloads[index] && !reader.for_each_group(*payloads[index], apply_group)) return false;
  }
  coalescer.visit_in_key_order(visit);
  return true;
}

}  // namespace fieldlock
