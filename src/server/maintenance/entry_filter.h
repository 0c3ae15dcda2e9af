#pragma once

// The conditions of `fieldlock find` and `fieldlock purge`.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "fieldlock/types.h"

namespace fieldlock {

/// What a scan reports of an inode. The size and the times of a directory are 0.
struct FoundAttributes {
  std::uint32_t uid = 0;
  std::uint32_t gid = 0;
  std::uint16_t mode = 0;
  std::uint64_t size = 0;
  std::int64_t mtime_ns = 0;
  std::int64_t atime_ns = 0;
  std::int64_t ctime_ns = 0;
  bool has_writer = false;
  UnlinkCondition condition;  ///< Only a server sets it.
};

/// `attributes` must have all simple groups.
[[nodiscard]] FoundAttributes make_found_attributes(const Attributes& attributes);

/// An entry matches if it meets all conditions that are set. No directory meets one on a size or a time.
struct EntryFilter {
  std::vector<FileType> types;
  std::optional<std::string> name_pattern;  ///< As in fnmatch(3).
  std::optional<std::uint32_t> uid;
  std::optional<std::uint32_t> gid;
  std::optional<std::uint64_t> min_size;
  std::optional<std::uint64_t> max_size;
  std::optional<std::int64_t> mtime_before_ns;
  std::optional<std::int64_t> ctime_before_ns;
  std::optional<std::int64_t>
      atime_before_ns;  ///< Only a regular file meets it: reads advance no other atime.

  [[nodiscard]] bool has_size_or_time() const {
    return min_size || max_size || mtime_before_ns || ctime_before_ns || atime_before_ns;
  }
  [[nodiscard]] bool needs_attributes() const { return uid || gid || has_size_or_time(); }
  /// Checks the conditions that need no inode.
  [[nodiscard]] bool matches_entry(const std::string& name, FileType type) const;
  /// Checks the other conditions.
  [[nodiscard]] bool matches_attributes(const FoundAttributes& attributes) const;
};

}  // namespace fieldlock
