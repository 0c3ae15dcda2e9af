#pragma once

#include <semaphore>

#include "cli/maintenance/backup_tree.h"
#include "cli/tree_walker.h"
#include "client/content_calls.h"
#include "contents/library/file_transfer.h"
#include "contents/store/backends/store_backend.h"
#include "server/storage/worker_pool.h"

namespace fieldlock::cli {

/// Copies files from the objects that a backup pins, on worker threads. An object belongs to one inode's
/// shard, and its checksums to that inode, so a new file cannot share it.
class ContentRestorer {
 public:
  /// The cluster must have a content store. Throws CommandError.
  explicit ContentRestorer(TreeWalker& walker);

  /// The file gets its name when it has all its bytes. `source` must outlive the task.
  Task<Result<InodeReply>> restore_file(const BackupInode& source, std::uint64_t source_tag,
                                        Location destination, bool should_replace);

 private:
  class ExtentReader;
  /// Of all threads together, beyond the one GET that each can always have.
  static constexpr std::ptrdiff_t max_prefetch_count = 64;

  // The first takes two commits, and leaves the file pending in between. The second takes four.
  [[nodiscard]] Result<InodeReply> publish_file(const BackupInode& source, std::uint64_t source_tag,
                                                const Location& destination, bool should_replace);
  [[nodiscard]] Result<InodeReply> copy_file(const BackupInode& source, std::uint64_t source_tag,
                                             const Location& destination, bool should_replace);

  TreeWalker& walker_;
  Client& client_ = walker_.get_client();
  CallOptions options_ = walker_.get_call_options();
  std::unique_ptr<ContentCalls> calls_ = make_content_calls(client_);
  std::unique_ptr<contents::ContentService> service_;
  StoreLocation location_;
  std::shared_ptr<StoreBackend> store_;
  std::counting_semaphore<max_prefetch_count> prefetch_permits_{max_prefetch_count};
  WorkerPool workers_;
};

}  // namespace fieldlock::cli
