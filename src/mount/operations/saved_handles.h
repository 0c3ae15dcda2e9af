#pragma once

// What another process needs of the open directories and the lock owners, whose classes describe the fields.
// docs/design/mount-replacement.md has the rules for changing these types.

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "fieldlock/file_lock_types.h"
#include "fieldlock/types.h"
#include "mount/caller/shared_descriptor.h"

namespace fieldlock::mount {

struct SavedDirectoryEntry {
  std::string name;
  InodeId inode{};
  FileType type = FileType::directory;
};

struct SavedDirectoryStream {
  InodeId directory{};
  Credentials credentials;
  std::vector<SavedDirectoryEntry> entries;
  std::optional<std::string> cursor;
};

struct SavedOwner {
  FileLock unlock;
  std::vector<std::uint64_t> handles;
  pid_t process_id = 0;
  bool is_description = false;
  std::optional<std::uint64_t> error_count;
  bool has_acquired = false;
  bool has_lost_locks = false;
  std::optional<LockFence> fence;
  std::optional<SharedDescriptor> shared_descriptor;
};

}  // namespace fieldlock::mount
