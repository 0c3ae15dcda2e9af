#pragma once

#include <array>
#include <boost/endian/conversion.hpp>
#include <compare>
#include <cstdint>
#include <string_view>

namespace fieldlock {

/// The first 16 bytes of a key as integers, which sort like the key and decide most comparisons without a
/// cache miss on its bytes.
struct KeyPrefix {
  explicit KeyPrefix(std::string_view key) {
    std::array<unsigned char, 2 * sizeof(std::uint64_t)> bytes{};
    key.copy(reinterpret_cast<char*>(bytes.data()), bytes.size());
    high = boost::endian::load_big_u64(bytes.data());
    low = boost::endian::load_big_u64(&bytes[sizeof(high)]);
  }
  auto operator<=>(const KeyPrefix&) const = default;

  std::uint64_t high = 0;
  std::uint64_t low = 0;
};

}  // namespace fieldlock
