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
  bool with_xattrs =
      false;  ///< With Groups::xattr: also the value of `xattr_name`, or all names if it is empty.
  std::string xattr_name;
  /// The session server has reserved memory for a large value or list of names, which is otherwise omitted.
  bool accepts_large_xattrs = false;
  bool is_prefetch = false;  ///< See Stat.
};

struct XattrLookup {
  std::string name;
  std::optional<std::string> value;  ///< Absent if the inode has no such xattr.
};

/// What has been read of an inode whose xattrs are too large to send together.
struct PartialXattrs {
  std::optional<std::vector<std::string>> names;
  std::vector<XattrLookup> lookups;  ///< Sorted by name.
};

struct InodeValue {
  Attributes attributes;
  std::string link_target;                   ///< Of a symlink. It never changes.
  std::optional<std::vector<Xattr>> xattrs;  ///< Sorted by name; covered by the grant on Groups::xattr.
  Groups granted = Groups::none;             ///< Groups that the receiver may cache until they are revoked.
  PartialXattrs partial_xattrs;              ///< Used without `xattrs`, and covered by the same grant.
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

/// About the memory of a DirectoryEntry with the longest name.
inline constexpr std::size_t max_list_entry_bytes = 512;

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
