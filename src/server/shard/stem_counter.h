#pragma once

#include <array>
#include <cstdint>

namespace fieldlock {

/// Finds, in constant memory, the stems that gain many temporary names. Each counter holds a majority vote
/// among the stems that map to it.
class StemCounter {
 public:
  /// Returns an estimate of the names that the stem has gained since its last reset.
  [[nodiscard]] std::uint64_t add_name(std::uint64_t stem_hash) {
    Counter& counter = get_counter(stem_hash);
    if (counter.name_count == 0) counter.stem_hash = stem_hash;
    if (counter.stem_hash == stem_hash) return ++counter.name_count;
    --counter.name_count;
    return 0;
  }

  void remove_name(std::uint64_t stem_hash) {
    Counter& counter = get_counter(stem_hash);
    if (counter.stem_hash == stem_hash && counter.name_count > 0) --counter.name_count;
  }

  void reset_count(std::uint64_t stem_hash) { get_counter(stem_hash) = {}; }

 private:
  struct Counter {
    std::uint64_t stem_hash = 0;
    std::uint64_t name_count = 0;
  };

  Counter& get_counter(std::uint64_t stem_hash) { return counters_.at(stem_hash % counters_.size()); }

  std::array<Counter, 128> counters_{};
};

}  // namespace fieldlock
