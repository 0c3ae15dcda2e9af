#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "cli/row_sorter.h"
#include "cli/tree_walker.h"

namespace fieldlock::cli {

/// Prints one line per path: at once, or sorted by path after each operand. Sorting keeps a tree of names,
/// whose size does not depend on the lengths of the paths.
class RowPrinter {
 public:
  /// `data` is from add_row.
  using Formatter = std::function<std::string(const std::string& path, std::string_view data)>;

  RowPrinter(TreeWalker& walker, bool is_sorted, Formatter format_line)
      : walker_(&walker), is_sorted_(is_sorted), format_line_(std::move(format_line)) {}

  /// The parent of `entry` must have a row, unless it is the operand.
  void add_row(const TreeEntry& entry, std::string data);
  void print_sorted_rows(const std::string& operand_path);

 private:
  TreeWalker* walker_;
  bool is_sorted_;
  Formatter format_line_;
  std::optional<std::string> operand_data_;
  /// By TreeEntry::id of the directory. All rows below a subdirectory sort as one row "name/", so "name.txt"
  /// precedes them.
  RowSorter sorter_;
};

}  // namespace fieldlock::cli
