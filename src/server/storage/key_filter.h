#pragma once

#include <xxhash.h>

#include <atomic>
#include <cstdint>
#include <string_view>
#include <vector>

namespace fieldlock {

/// A Bloom filter that keeps the bits of a key in one word, so that a test costs one cache miss. Threads may
/// add and test keys concurrently. At one key per byte, about 3% of absent keys pass.
class KeyFilter {
 public:
  explicit KeyFilter(std::size_t byte_count) : words_((byte_count / sizeof(Word)) + 1) {}

  void add_key(std::string_view key) {
    const std::uint64_t hash = XXH3_64bits(key.data(), key.size());
    words_[get_word_index(hash)].fetch_or(get_mask(hash), std::memory_order_relaxed);
    key_count_.fetch_add(1, std::memory_order_relaxed);
  }

  [[nodiscard]] bool may_contain(std::string_view key) const {
    const std::uint64_t hash = XXH3_64bits(key.data(), key.size());
    return (get_mask(hash) & ~words_[get_word_index(hash)].load(std::memory_order_relaxed)) == 0;
  }

  [[nodiscard]] std::size_t get_byte_count() const { return words_.size() * sizeof(Word); }
  [[nodiscard]] bool is_full() const { return key_count_.load(std::memory_order_relaxed) > get_byte_count(); }
  /// Returns whether about a sixth of absent keys pass.
  [[nodiscard]] bool is_saturated() const {
    return key_count_.load(std::memory_order_relaxed) > 2 * get_byte_count();
  }

 private:
  using Word = std::uint64_t;

  /// Uses the high bits of `hash`, and get_mask the low ones.
  [[nodiscard]] std::size_t get_word_index(std::uint64_t hash) const {
    return static_cast<std::size_t>((__uint128_t{hash} * words_.size()) >> 64U);
  }

  static Word get_mask(std::uint64_t hash) {
    Word mask = 0;
    for (const unsigned shift : {0U, 6U, 12U, 18U}) mask |= Word{1} << ((hash >> shift) % 64);
    return mask;
  }

  std::vector<std::atomic<Word>> words_;
  /// On its own cache line, because readers of words_ do not need it.
  alignas(64) std::atomic<std::size_t> key_count_ = 0;
};

}  // namespace fieldlock
