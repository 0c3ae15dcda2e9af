#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <utility>

#include "common/protocol/grant_key.h"

namespace fieldlock {

/// The keys that a cache has listed in a GrantReturn. The issuer may have granted one of them to an earlier
/// request, and then have erased that grant for the return. So the cache must ignore such a grant.
class ReturnedKeys {
 public:
  /// The count of keys that were returned before a request was sent.
  enum class Position : std::uint64_t {};

  /// A request is too old for any grant once over `generation_size` keys, or at most twice as many, have been
  /// returned after it.
  explicit ReturnedKeys(std::size_t generation_size = 8192) : generation_size_(generation_size) {}

  [[nodiscard]] Position get_position() const { return Position{return_count_}; }

  void record_return(const GrantKey& key) {
    if (return_count_ - recent_start_ == generation_size_) {
      earlier_ = std::exchange(recent_, {});
      earlier_start_ = std::exchange(recent_start_, return_count_);
    }
    recent_[key] = return_count_++;
  }

  /// Returns whether a grant on `key` is valid in the reply to a request that was sent at `position`.
  [[nodiscard]] bool permits_grant(const GrantKey& key, Position position) const {
    const std::uint64_t start = std::to_underlying(position);
    const auto has_later_return = [&](const Returns& returns) {
      const auto entry = returns.find(key);
      return entry != returns.end() && entry->second >= start;
    };
    return start == return_count_ || (start >= earlier_start_ && !has_later_return(recent_) &&
                                      (start >= recent_start_ || !has_later_return(earlier_)));
  }

  /// Frees the memory of the keys. All earlier requests become too old for grants.
  void forget_keys() {
    if (earlier_start_ == return_count_) return;
    earlier_.clear();
    recent_.clear();
    earlier_start_ = recent_start_ = return_count_;
  }

 private:
  using Returns = absl::flat_hash_map<GrantKey, std::uint64_t>;  ///< The index of each key's latest return.

  std::size_t generation_size_;
  std::uint64_t return_count_ = 0;
  // The index of the first return in each generation.
  std::uint64_t earlier_start_ = 0;
  std::uint64_t recent_start_ = 0;
  Returns earlier_;
  Returns recent_;
};

}  // namespace fieldlock
