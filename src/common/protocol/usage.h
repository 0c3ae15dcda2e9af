#pragma once

// The quantities of quotas and of the usage by owner. docs/design/quotas.md describes the protocol.

#include <compare>
#include <cstdint>
#include <functional>
#include <vector>

#include "common/protocol/totals.h"

namespace fieldlock {

/// Never reused, so that the tag of a removed quota can stay in a part.
enum class QuotaId : std::uint64_t {};
/// Ascending.
using QuotaIds = std::vector<QuotaId>;

struct Owner {
  std::uint32_t uid = 0;
  std::uint32_t gid = 0;
  auto operator<=>(const Owner&) const = default;
};

/// Files and bytes, or a difference of them. One shard's share of a quota's usage can be negative.
struct Usage {
  std::int64_t file_count = 0;
  ByteCount bytes;

  [[nodiscard]] static Usage make(__int128 file_count, __int128 byte_count) {
    Usage usage{.file_count = static_cast<std::int64_t>(file_count)};
    usage.bytes.add(byte_count);
    return usage;
  }
  [[nodiscard]] static Usage make(const Counts& counts) {
    return {counts.file_count + counts.subdirectory_count, counts.bytes};
  }
  /// Applies `function` to the file counts of `operands`, and to their bytes.
  template <class... Operands>
  [[nodiscard]] static Usage combine(auto function, const Operands&... operands) {
    return make(function(__int128{operands.file_count}...), function(operands.bytes.get()...));
  }

  [[nodiscard]] Usage operator+(const Usage& other) const { return combine(std::plus{}, *this, other); }
  [[nodiscard]] Usage operator-(const Usage& other) const { return combine(std::minus{}, *this, other); }
  [[nodiscard]] Usage operator-() const { return Usage{} - *this; }
  Usage& operator+=(const Usage& other) { return *this = *this + other; }
  Usage& operator-=(const Usage& other) { return *this = *this - other; }
  [[nodiscard]] Usage operator/(std::int64_t divisor) const {
    return make(file_count / divisor, bytes.get() / divisor);
  }
  [[nodiscard]] bool covers(const Usage& other) const {
    return file_count >= other.file_count && bytes.get() >= other.bytes.get();
  }
  bool operator==(const Usage&) const = default;
};

}  // namespace fieldlock
