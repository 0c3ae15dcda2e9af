#pragma once

#include <array>
#include <cstdint>

#include "common/protocol/extents.h"

namespace fieldlock::contents {

/// Recognizes the sequential readers of one file, and tells how far ahead of each to fetch.
class ReadaheadPlanner {
 public:
  struct Plan {
    FileRange range;                ///< Follows the read. It is empty for a random one.
    std::uint64_t fetch_bytes = 0;  ///< The size of each GET. The range ends at a multiple of it.
  };

  [[nodiscard]] Plan record_read(FileRange read, std::uint64_t max_window_bytes);

 private:
  struct Stream {
    std::uint64_t next_offset = 0;
    std::uint64_t read_bytes = 0;
  };

  std::array<Stream, 8> streams_;  ///< The most recently used first.
};

}  // namespace fieldlock::contents
