#pragma once

// Values that both tiers of reads share: client to session server, and session server to authority.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/protocol/cluster_map.h"
#include "fieldlock/status.h"
#include "fieldlock/types.h"

namespace fieldlock {

/// What a read needs from an inode.
struct Selection {
  Groups groups = Groups::none;
  bool with_xattrs = false;  ///< With Groups::xattr: also the names and values.
};

struct InodeValue {
  Attributes attributes;
  std::string link_target;                   ///< Of a symlink. It never changes.
  std::optional<std::vector<Xattr>> xattrs;  ///< Sorted by name; covered by the grant on Groups::xattr.
  Groups granted = Groups::none;             ///< Groups that the receiver may cache until they are revoked.
};

/// The inode that a name is bound to.
struct Binding {
  InodeId inode{};
  FileType type = FileType::file;
  bool operator==(const Binding&) const = default;
};

/// The entries whose (hash, name) is greater than this, and whose hash is below `end_hash`. The default is
/// the whole directory.
struct ListPosition {
  std::uint64_t name_hash = 0;
  std::string name;
  std::uint64_t end_hash = name_hash_end;
};

/// What remains of a listing. Its ranges can be read in parallel.
using ListCursor = std::vector<ListPosition>;
inline constexpr std::size_t max_list_range_count = 16;

struct ListPage {
  Status status = Status::ok;
  std::vector<DirectoryEntry> entries;
  ListCursor next;  ///< Empty at the end of the directory.
};

struct TotalsResult {
  Status status = Status::ok;
  RecursiveTotals totals;
};

}  // namespace fieldlock
