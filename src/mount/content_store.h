#pragma once

#include <sys/statvfs.h>

#include <cstdint>
#include <filesystem>
#include <string_view>
#include <vector>

#include "common/net/descriptor.h"
#include "common/net/or_error.h"
#include "fieldlock/types.h"
#include "mount/content_file.h"

namespace fieldlock::mount {

/// The data directory that all mounts share: one file BUCKET/INODE for each inode that was ever written.
/// Methods are thread-safe and throw std::system_error.
class ContentStore {
 public:
  /// A prime, so that every bit of an inode number affects its bucket.
  static constexpr std::uint32_t bucket_count = 4093;

  /// Creates `directory` if needed. Refuses one that was first used with another `cluster_identity`, because
  /// its files would all look unreferenced.
  [[nodiscard]] static OrError<ContentStore> open_directory(const std::filesystem::path& directory,
                                                            std::string_view cluster_identity);

  /// The result is not open if the inode has no content file.
  [[nodiscard]] ContentFile open_file(InodeId inode) const;
  [[nodiscard]] ContentFile open_or_create_file(InodeId inode) const;
  [[nodiscard]] bool has_file(InodeId inode) const;
  void remove_file_unless_open(InodeId inode) const;
  /// Makes the name of the inode's content file durable.
  void sync_name(InodeId inode) const;

  /// Returns the descriptor that holds the lock, which is not open if another mount holds it.
  [[nodiscard]] Descriptor try_lock_sweeping() const;
  [[nodiscard]] std::vector<InodeId> list_bucket(std::uint32_t bucket) const;
  [[nodiscard]] struct statvfs get_usage() const;

 private:
  explicit ContentStore(Descriptor directory) : directory_(std::move(directory)) {}

  /// The result is not open if `path` does not exist.
  [[nodiscard]] Descriptor open_path(const std::string& path, int flags) const;

  Descriptor directory_;
};

}  // namespace fieldlock::mount
