#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace fieldlock::bench {

/// Returns `length` bytes from `offset` of a file that repeats `pattern`, which is not empty.
inline std::string repeat_pattern(std::string_view pattern, std::uint64_t offset, std::size_t length) {
  std::string bytes;
  bytes.reserve(length + pattern.size());
  bytes += pattern.substr(offset % pattern.size());
  while (bytes.size() < length) bytes += pattern;
  bytes.resize(length);
  return bytes;
}

}  // namespace fieldlock::bench
