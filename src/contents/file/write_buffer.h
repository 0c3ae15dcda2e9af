#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/bytes.h"
#include "contents/file/range_map.h"
#include "contents/file/unit_pool.h"

namespace fieldlock::contents {

/// The written bytes of one publication. They are stored by checksum unit, so that the same buffers become
/// the parts of a PUT, and a byte is copied once on its way to the store.
class WriteBuffer {
 public:
  /// Contiguous bytes within one unit.
  struct Run {
    std::shared_ptr<std::string> buffer;
    std::uint64_t buffer_offset = 0;  ///< The file offset of its first byte, which may precede the run.

    [[nodiscard]] std::string_view get_bytes(FileRange range) const {
      return std::string_view{*buffer}.substr(range.offset - buffer_offset, range.length);
    }
  };
  /// One unit of a piece, followed by its checksum.
  struct EncodedUnit {
    FileRange range;
    SharedBytes buffer;
  };

  void write(std::uint64_t offset, std::string_view bytes, UnitPool& pool);
  /// Returns the units in order. No write may follow; the runs stay readable.
  [[nodiscard]] std::vector<EncodedUnit> encode_units(InodeId inode);
  /// Leaves it empty.
  [[nodiscard]] std::vector<UnitPool::Buffer> take_buffers();

  [[nodiscard]] const RangeMap<Run>& get_runs() const { return runs_; }
  /// Returns the maximal contiguous ranges, in order.
  [[nodiscard]] std::vector<FileRange> list_pieces() const;
  [[nodiscard]] std::uint64_t get_byte_count() const { return byte_count_; }
  /// Includes an estimate for the bookkeeping.
  [[nodiscard]] std::size_t get_memory_bytes() const;

 private:
  void write_within_unit(std::uint64_t offset, std::string_view bytes, UnitPool& pool);

  RangeMap<Run> runs_;  ///< No two share a buffer.
  std::uint64_t byte_count_ = 0;
};

/// Adds `range` to sorted ranges that precede it, and merges it with the last if they are adjacent.
void append_range(std::vector<FileRange>& ranges, FileRange range);

}  // namespace fieldlock::contents
