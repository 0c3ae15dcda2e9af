#include "server/maintenance/inode_row_scan.h"

#include <algorithm>

namespace fieldlock {
namespace {

/// A seek costs about as much as this many steps.
constexpr std::size_t seek_step_count = 48;
/// Rows are sparse once the steps and seeks between them exceed these.
constexpr std::size_t initial_step_budget = 1024;
constexpr std::size_t step_budget_per_row = 3;

}  // namespace

std::size_t scan_inode_rows(const PairSource& rows, RowKind kind, std::span<const InodeId> inodes,
                            std::string_view begin, InodeRowVisitor visit, SparseRows sparse_rows) {
  if (inodes.empty()) return 0;
  const std::string end = make_key(kind, InodeId{std::to_underlying(inodes.back()) + 1});
  std::size_t index = 0;
  std::size_t step_count = 0;
  bool is_sparse = false;
  for (bool needs_seek = true; std::exchange(needs_seek, false) && !is_sparse;
       step_count += seek_step_count) {
    const std::string first_key = make_key(kind, inodes[index]);
    std::size_t skipped_count = 0;
    const auto visit_row = [&](std::string_view key, std::string_view value) {
      const InodeId inode = parse_inode_key(key);
      while (index + 1 < inodes.size() && inodes[index] < inode) ++index;
      if (inodes[index] == inode) {
        skipped_count = 0;
        return visit(index, key, value);
      }
      is_sparse = sparse_rows == SparseRows::stop &&
                  ++step_count > initial_step_budget + (step_budget_per_row * index);
      needs_seek = ++skipped_count > seek_step_count;
      return !needs_seek && !is_sparse;
    };
    rows.scan(std::max<std::string_view>(first_key, begin), end, visit_row);
  }
  return is_sparse ? index : inodes.size();
}

}  // namespace fieldlock
