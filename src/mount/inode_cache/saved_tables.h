#pragma once

// What another process needs of the tables in this directory, which describe the fields.
// docs/design/mount-replacement.md has the rules for changing these types.

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/base/clock.h"
#include "mount/inode_cache/directory_table.h"
#include "mount/inode_cache/forced_reply.h"

namespace fieldlock::mount {

struct SavedForcedReply {
  ForcedReply::Kind kind = ForcedReply::Kind::truncation;
  pid_t caller_thread_id = 0;
};

struct SavedNode {
  Attributes attributes;
  std::uint64_t reference_count = 0;
  std::uint64_t device_number = 0;
  std::string link_target;
  std::optional<std::vector<Xattr>> xattrs;
  std::optional<SavedForcedReply> forced_reply;
  std::uint64_t ownership_version = 0;
  std::uint64_t confirmed_ownership_version = 0;
  bool has_had_access_acl = false;
};

struct SavedNodeTable {
  std::vector<SavedNode> nodes;
  std::vector<std::uint32_t> gids;
};

struct SavedDirectory {
  InodeId directory{};
  std::optional<DirectoryTable::Names> names;
  std::uint64_t reference_count = 0;
  bool is_dropped = false;
  bool has_latest_name = false;  ///< No other directory has taken it.
};

struct SavedFileName {
  EntryName name;
  TimePoint request_time;
};

struct SavedFileNames {
  InodeId file{};
  std::uint64_t reference_count = 0;
  std::vector<SavedFileName> names;
};

struct SavedAlias {
  InodeId alias{};
  InodeId directory{};
  unsigned index = 0;
  std::uint64_t reference_count = 0;
};

struct SavedLookup {
  EntryName name;
  std::optional<InodeId> inode;
  bool has_later_request = false;
};

struct SavedRenameSource {
  pid_t thread_id = 0;
  SavedLookup previous;
  SavedLookup latest;
  int refusal_count = 0;
};

/// An inode that the kernel's next step for a thread concerns.
struct SavedThreadInode {
  pid_t thread_id = 0;
  InodeId inode{};
};

}  // namespace fieldlock::mount
