#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "common/net/descriptor.h"

namespace fieldlock::cli {

/// Sorts the rows of each directory by name. Beyond its memory limit, it moves sorted runs to an unnamed
/// file in the temporary directory. They stay in memory if that fails.
class RowSorter {
  struct BlockLocation {
    std::uint64_t offset = 0;
    std::size_t byte_count = 0;
  };

 public:
  struct Row {
    std::string name;
    std::string data;
    std::uint64_t entry_id = 0;
  };

  /// Merges the runs of one directory.
  class Cursor {
   public:
    /// Returns nothing at the end. It skips the rows of a block that it cannot read.
    [[nodiscard]] std::optional<Row> read_row();

   private:
    friend class RowSorter;

    /// Both vectors are in descending order.
    struct Run {
      std::vector<Row> rows;
      std::vector<BlockLocation> blocks;
    };

    /// Adds `run` to the heap, unless it has no more rows.
    void push_run(Run run);

    RowSorter* sorter_ = nullptr;
    std::vector<Run> heap_;
  };

  explicit RowSorter(std::size_t max_memory_bytes = std::size_t{64} << 20U)
      : max_memory_bytes_(max_memory_bytes) {}

  void add_row(std::uint64_t directory_id, Row row);
  /// Removes the rows of a directory.
  [[nodiscard]] Cursor take_rows(std::uint64_t directory_id);

  [[nodiscard]] std::size_t get_memory_bytes() const { return memory_bytes_; }
  /// Returns whether a Cursor has skipped rows since the previous call.
  [[nodiscard]] bool take_read_failure() { return std::exchange(has_read_failed_, false); }

 private:
  void spill_rows();
  /// Writes `rows`, which are in descending order.
  [[nodiscard]] std::optional<std::vector<BlockLocation>> write_run(const std::vector<Row>& rows);
  [[nodiscard]] std::vector<Row> read_block(BlockLocation block);

  std::size_t max_memory_bytes_;
  std::size_t memory_bytes_ = 0;
  std::map<std::uint64_t, std::vector<Row>> rows_;                 ///< By directory.
  std::multimap<std::uint64_t, std::vector<BlockLocation>> runs_;  ///< Likewise.
  Descriptor file_;
  std::uint64_t file_bytes_ = 0;
  bool has_read_failed_ = false;
};

}  // namespace fieldlock::cli
