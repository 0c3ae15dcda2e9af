#include "server/maintenance/inode_row_scan.h"

#include <algorithm>

namespace fieldlock {
namespace {

/// A seek costs about as much as this many steps.
constexpr std::size_t max_skipped_row_count = 48;

}  // namespace

void scan_inode_rows(const PairSource& rows, RowKind kind, std::span<const InodeId> inodes,
                     std::string_view begin, InodeRowVisitor visit) {
  if (inodes.empty()) return;
  const std::string end = make_key(kind, InodeId{std::to_underlying(inodes.back()) + 1});
  std::size_t index = 0;
  for (bool needs_seek = true; std::exchange(needs_seek, false);) {
    const std::string first_key = make_key(kind, inodes[index]);
    std::size_t skipped_count = 0;
    rows.scan(std::max<std::string_view>(first_key, begin), end,
              [&](std::string_view key, std::string_view value) {
                const InodeId inode = parse_inode_key(key);
                while (index + 1 < inodes.size() && inodes[index] < inode) ++index;
                if (inodes[index] == inode) {
                  skipped_count = 0;
                  return visit(index, key, value);
                }
                needs_seek = ++skipped_count > max_skipped_row_count;
                return !needs_seek;
              });
  }
}

}  // namespace fieldlock
