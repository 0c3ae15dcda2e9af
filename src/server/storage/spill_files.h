#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "server/storage/journal.h"

namespace fieldlock {

/// The payloads of consecutive log entries.
using SpillBlock = std::vector<SharedBytes>;

/// Files that extend the memory of one process. They are not durable, and a failure only loses their blocks.
/// Methods and callbacks run on the event loop, and never block. Operations take effect in order.
class SpillFiles {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  virtual ~SpillFiles() = default;

  /// `file_id` was never used. Calls `on_written` when the memory of `blocks` is free, also after a failure.
  virtual void write_file(std::uint64_t file_id, std::vector<SpillBlock> blocks, Action on_written) = 0;
  /// Yields nothing if the block could not be written or read, or is corrupt.
  virtual void read_block(std::uint64_t file_id, std::size_t block_index,
                          std::move_only_function<void(std::optional<SpillBlock>)> on_read) = 0;
  virtual void remove_file(std::uint64_t file_id) = 0;
};

}  // namespace fieldlock
