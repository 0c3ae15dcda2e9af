#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "cli/tree_walker.h"

namespace fieldlock::cli {

/// Prints one line per path: at once, or sorted by path after each operand. Sorting keeps a tree of names,
/// whose size does not depend on the lengths of the paths.
class RowPrinter {
 public:
  using Formatter = std::function<std::string(const std::string& path)>;

  RowPrinter(TreeWalker& walker, bool is_sorted) : walker_(&walker), is_sorted_(is_sorted) {}

  /// The parent of `entry` must have a row, unless it is the operand.
  void add_row(const TreeEntry& entry, Formatter format_line);
  void print_sorted_rows(std::string operand_path);

 private:
  /// A row, or all rows below a directory. The latter sort as "name/", so "name.txt" precedes them.
  struct Item {
    std::string name;
    Formatter format_line;  ///< Empty for the rows below a directory.
    std::uint64_t entry_id = 0;
  };

  /// Removes the items of a directory, and returns them in descending order.
  std::vector<Item> take_items(std::uint64_t directory_id);

  TreeWalker* walker_;
  bool is_sorted_;
  Formatter format_operand_;
  std::map<std::uint64_t, std::vector<Item>> items_;  ///< By TreeEntry::id of their directory.
};

}  // namespace fieldlock::cli
