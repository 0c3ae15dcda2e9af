#pragma once

// What another process needs of a StorePath. docs/design/mount-replacement.md has the rules for changing
// these types.

#include <sys/types.h>

#include <cstdint>
#include <vector>

#include "contents/file/saved_files.h"
#include "mount/page_cache/saved_pages.h"

namespace fieldlock::mount {

struct SavedStoreHandle {
  std::uint64_t number = 0;  ///< The kernel's `fh`.
  contents::HandleId id{};
  bool is_writable = false;
  pid_t thread_id = 0;
};

struct SavedStoreFile {
  InodeId inode{};
  bool is_forgotten = false;  ///< Only its handles keep it.
  page_cache::SavedPages pages;
  std::vector<SavedStoreHandle> handles;
  std::uint64_t closed_error_count = 0;
};

struct SavedStore {
  std::vector<contents::SavedFile> contents;
  std::vector<SavedStoreFile> files;
};

}  // namespace fieldlock::mount
