#pragma once

#include <span>

#include "server/namespace/rows.h"
#include "server/storage/store_view.h"

namespace fieldlock {

/// `index` is the first position of the key's inode. Returns false to end the scan.
using InodeRowVisitor =
    absl::FunctionRef<bool(std::size_t index, std::string_view key, std::string_view value)>;

enum class SparseRows : bool { seek, stop };

/// Visits the rows of `kind` whose keys start with one of `inodes`, which are sorted, from the key `begin`
/// on. It reads dense inodes sequentially. Returns the first position that SparseRows::stop has left
/// unvisited, or the size of `inodes`. Blocks.
std::size_t scan_inode_rows(const PairSource& rows, RowKind kind, std::span<const InodeId> inodes,
                            std::string_view begin, InodeRowVisitor visit,
                            SparseRows sparse_rows = SparseRows::seek);

}  // namespace fieldlock
