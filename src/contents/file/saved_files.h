#pragma once

// What another process needs to continue the open files of a session. docs/design/mount-replacement.md has
// the rules for changing these types.

#include <cstdint>
#include <optional>
#include <vector>

#include "contents/file/file_types.h"
#include "fieldlock/types.h"

namespace fieldlock::contents {

struct SavedHandle {
  HandleId id{};
  bool is_writable = false;
  std::optional<FileError> error;
};

/// A file without buffered changes. It has the write lock if `mode` is exclusive.
struct SavedFile {
  InodeId inode{};
  std::vector<SavedHandle> handles;
  std::uint64_t handle_count = 0;
  Credentials read_credentials;
  Credentials write_credentials;
  LeaseMode mode = LeaseMode::none;
  std::uint64_t generation = 0;
  std::uint64_t last_publication_number = 0;
  std::optional<SizeGroup> view;
  std::uint64_t allocated_bytes = 0;
};

}  // namespace fieldlock::contents
