#include "storage/change_coalescer.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>
#include <cstring>
#include <memory_resource>
#include <tuple>
#include <vector>

namespace fieldlock {
namespace {

struct NetChange {
  std::string_view value;
  bool was_absent = false;
  bool is_erased = false;
};

using NetChanges = absl::flat_hash_map<std::string_view, NetChange>;

/// Holds the first 16 bytes of a key as integers, which decide most comparisons without a cache miss.
struct SortKey {
  explicit SortKey(const NetChanges::value_type& source) : entry(&source) {
    std::array<unsigned char, 2 * sizeof(std::uint64_t)> prefix{};
    std::memcpy(prefix.data(), source.first.data(), std::min(source.first.size(), prefix.size()));
    high = boost::endian::load_big_u64(prefix.data());
    low = boost::endian::load_big_u64(&prefix[sizeof(high)]);
  }

  bool operator<(const SortKey& other) const {
    return std::tie(high, low, entry->first) < std::tie(other.high, other.low, other.entry->first);
  }

  std::uint64_t high = 0;
  std::uint64_t low = 0;
  const NetChanges::value_type* entry;
};

class Coalescer {
 public:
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
    for (const SortKey& sort_key : keys) {
      const auto& [key, change] = *sort_key.entry;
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

}  // namespace

bool for_each_net_change(std::span<const SharedBytes> payloads,
                         absl::FunctionRef<void(const Change&)> visit) {
  Coalescer coalescer;
  for (const SharedBytes& payload : payloads) {
    if (payload && !for_each_change(*payload, [&](const Change& change) { coalescer.apply(change); }))
      return false;
  }
  coalescer.visit_in_key_order(visit);
  return true;
}

}  // namespace fieldlock
