#pragma once

// What another process needs to know of the kernel's pages and `i_size` of one file. LeasedFile describes the
// fields, and docs/design/mount-replacement.md has the rules for changing them.

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "contents/file/file_types.h"
#include "fieldlock/types.h"
#include "mount/page_cache/range_set.h"

namespace fieldlock::page_cache {

struct SavedPageHandle {
  contents::HandleId id{};
  bool is_readable = false;
  bool is_writable = false;
  bool is_appending = false;
  std::optional<std::uint64_t> size_limit;
};

struct SavedRunningCall {
  std::uint8_t kind = 0;
  pid_t thread_id = 0;
  TimePoint time;
};

struct SavedFailedPreparation {
  pid_t thread_id = 0;
  contents::FileError error;
};

/// Of a file that has been opened or truncated.
struct SavedOpenedFile {
  std::vector<SavedPageHandle> handles;
  Credentials last_credentials;
  pid_t last_writer_thread_id = 0;
  std::optional<InodeId> creation_directory;
  contents::LeaseMode lease_mode = contents::LeaseMode::none;
  std::vector<Range> resident_pages;
  bool has_mapped_stores = false;
  std::uint64_t write_call_kernel_size = 0;
  std::optional<std::uint64_t> write_call_offset;
  bool has_last_page_writeback = false;
  bool is_write_call_interrupted = false;
  bool has_write_request = false;
  std::vector<SavedFailedPreparation> failed_preparations;
  bool has_sentinel = false;
  std::vector<std::uint64_t> append_positions;
  std::uint64_t max_distant_position = 0;
  std::optional<std::uint64_t> ambiguous_position;
};

struct SavedPages {
  std::uint64_t kernel_size = 0;
  std::optional<SavedRunningCall> running_call;
  std::vector<SavedOpenedFile> opened;  ///< At most one. Most files that the kernel knows have none.
};

}  // namespace fieldlock::page_cache
