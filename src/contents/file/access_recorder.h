#pragma once

#include <absl/container/flat_hash_set.h>

#include "contents/file/file_context.h"

namespace fieldlock::contents {

/// Advances the atime of the files that one client reads, in the background.
class AccessRecorder {
 public:
  explicit AccessRecorder(FileContext& context) : context_(context) {}

  /// Sends nothing unless the atime in `size` is outdated.
  void record_read(InodeId inode, const SizeGroup& size, const Credentials& credentials);
  /// Ends when the servers have decided the step.
  Task<> send_step(InodeId inode, RecordAccess step, Credentials credentials);
  /// Ends when no step is in flight.
  Task<> wait_until_idle();

 private:
  FileContext& context_;
  absl::flat_hash_set<InodeId> pending_inodes_;
  WaitQueue idle_waiters_;
  TaskScope tasks_;
};

}  // namespace fieldlock::contents
