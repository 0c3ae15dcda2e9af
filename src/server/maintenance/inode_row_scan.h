#pragma once

#include <span>

#include "server/namespace/rows.h"
#include "server/storage/store_view.h"

namespace fieldlock {

/// `index` is the first position of the key's inode. Returns false to end the scan.
using InodeRowVisitor =
    absl::FunctionRef<bool(std::size_t index, std::string_view key, std::string_view value)>;

/// Visits the rows of `kind` whose keys start with one of `inodes`, which are sorted, from the key `begin`
/// on. It reads dense inodes sequentially, and seeks to sparse ones. Blocks.
void scan_inode_rows(const PairSource& rows, RowKind kind, std::span<const InodeId> inodes,
                     std::string_view begin, InodeRowVisitor visit);

}  // namespace fieldlock
