#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <map>
#include <string>

#include "cli/tree_walker.h"
#include "mount/directory_path/content_store.h"
#include "server/storage/worker_pool.h"

namespace fieldlock::cli {

/// Copies source files to the data directory on worker threads. A copy gets its name when it is complete and
/// durable, so no reader and no resumed import sees a part of one.
class ContentCopier {
 public:
  /// Throws std::system_error.
  ContentCopier(TreeWalker& walker, mount::DataDirectory directory);

  /// Gives `inode` the contents of `source`, which must still match `status`, unless it has contents.
  Task<Result<void>> copy_contents(std::filesystem::path source, struct stat status, InodeId inode);
  [[nodiscard]] Result<bool> has_contents(InodeId inode) const;

 private:
  [[nodiscard]] Result<void> copy_file(const std::filesystem::path& source, const struct stat& status,
                                       InodeId inode) const;

  TreeWalker& walker_;
  mount::ContentStore store_;
  std::filesystem::path staging_directory_;
  /// The partial copies of interrupted imports, by the text of their inode numbers.
  std::multimap<std::string, std::filesystem::path> partial_copies_;
  WorkerPool workers_;
};

}  // namespace fieldlock::cli
