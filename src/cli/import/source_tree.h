#pragma once

// Reads the local tree that an import copies.

#include <sys/stat.h>

#include <cstdint>
#include <string>
#include <vector>

#include "common/net/descriptor.h"
#include "fieldlock/client.h"

namespace fieldlock::cli {

[[nodiscard]] std::unexpected<Error> make_system_error(std::string_view action, int error_number);
[[nodiscard]] std::unexpected<Error> make_source_error(int error_number);
[[nodiscard]] std::unexpected<Error> make_changed_source_error();

/// A copy of contents mostly waits for its syncs or its commits.
inline constexpr unsigned copy_thread_count = 32;

/// Returns whether `file` still has the identity, the size and the mtime of `expected`.
[[nodiscard]] bool is_unchanged(const Descriptor& file, const struct stat& expected);

/// Two names have one inode if either text is equal. A ctime can change, and on FUSE each name can have its
/// own handle.
struct SourceIdentity {
  std::string with_handle;
  std::string with_ctime;
};

/// An inode of the source. Every access goes through its descriptor, so no later rename or symlink redirects
/// it.
class SourceInode {
 public:
  /// Opens `name` in the directory `parent`, or AT_FDCWD, and does not follow a symlink there.
  [[nodiscard]] static Result<SourceInode> open(int parent, const std::string& name);

  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  [[nodiscard]] const struct stat& get_status() const { return status_; }
  /// Returns a path that leads to this inode while the object exists.
  [[nodiscard]] std::string get_descriptor_path() const;

  /// Returns bytes that differ between two inodes, even if the later one reuses the number of the earlier
  /// one.
  [[nodiscard]] SourceIdentity read_identity() const;
  /// Returns the ImportRecord::source_tag of the present version. All names of an inode have the same, and a
  /// rename or a remount keeps it.
  [[nodiscard]] std::uint64_t get_tag() const;
  [[nodiscard]] Result<std::vector<Xattr>> read_xattrs() const;
  [[nodiscard]] Result<std::vector<std::string>> read_names() const;
  [[nodiscard]] Result<std::string> read_link_target() const;

 private:
  Descriptor descriptor_;
  struct stat status_{};
};

/// Returns whether convert_time is exact for `time`. Otherwise it returns the nearest time.
[[nodiscard]] bool is_time_representable(const timespec& time);
[[nodiscard]] TimeUpdate convert_time(const timespec& time);

}  // namespace fieldlock::cli
