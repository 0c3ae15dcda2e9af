#pragma once

#include <sys/statvfs.h>

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/net/descriptor.h"
#include "fieldlock/types.h"
#include "mount/directory_path/content_file.h"
#include "mount/directory_path/data_directory.h"

namespace fieldlock::mount {

/// Returns the path of a content file relative to the data directory.
[[nodiscard]] std::string get_content_path(ContentId content);

enum class ContentAccess : std::uint8_t { read, write, create };

/// The data directory that all mounts share: one file for each generation of an inode's contents.
/// Methods are thread-safe and throw std::system_error.
class ContentStore {
 public:
  /// A prime, so that every bit of an inode number affects its bucket.
  static constexpr std::uint32_t bucket_count = 4093;

  explicit ContentStore(DataDirectory directory) : directory_(std::move(directory)) {}

  [[nodiscard]] const DataDirectory& get_directory() const { return directory_; }

  /// The result is not open if the file is absent. It fails with EMFILE a little below the descriptor limit.
  [[nodiscard]] ContentFile open_file(ContentId content, ContentAccess access) const;
  /// Returns a new file without a name.
  [[nodiscard]] ContentFile create_anonymous_file(InodeId inode) const;
  /// Makes the name of the inode's content file durable.
  void sync_name(InodeId inode) const;

  /// Returns nothing if the file is absent.
  [[nodiscard]] std::optional<std::uint64_t> find_length(ContentId content) const;
  /// Durably makes the file `source`, of the same file system, that of `content`, unless `content` has one.
  void link_file(const std::filesystem::path& source, ContentId content) const;
  /// Tells the holders of descriptors, by the sticky bit, that the file does not have its inode's last bytes.
  /// It precedes remove_file. The file may be absent.
  void mark_outdated(ContentId content) const;
  /// The file may be absent.
  void remove_file(ContentId content) const;
  /// Makes the creations and removals in the inode's bucket durable. Returns false if it is absent.
  bool sync_bucket(InodeId inode) const;
  /// Returns whether this host knows that the file is absent.
  [[nodiscard]] bool is_deleted(ContentId content) const;
  /// Returns whether a sparse copy of the first `length` bytes of `file` is certain to fit at present.
  [[nodiscard]] bool has_space_for_copy(const ContentFile& file, std::uint64_t length) const;
  /// Throws EFBIG if `allocation` exceeds the largest size of a file, in the cluster or in this directory.
  void check_allocation(const Allocation& allocation) const;
  [[nodiscard]] std::vector<ContentId> list_bucket(std::uint32_t bucket) const;
  [[nodiscard]] struct statvfs get_usage() const;

 private:
  /// The result is not open if `path` does not exist.
  [[nodiscard]] Descriptor open_path(const std::string& path, int flags) const;
  [[nodiscard]] ContentFile open_named_file(ContentId content, ContentAccess access) const;
  /// Opens or creates `path` in the bucket of `inode`.
  [[nodiscard]] ContentFile create_path(InodeId inode, const std::string& path) const;
  /// Makes the client of a network file system forget the absent names that another host has since created.
  void revalidate_bucket(InodeId inode) const;

  DataDirectory directory_;
};

}  // namespace fieldlock::mount
