#pragma once

#include <map>

#include "server/mesh/server_context.h"
#include "server/namespace/workspace.h"

namespace fieldlock {

/// Erases the chunks that truncations and erasures have left behind.
class Trimmer {
 public:
  Trimmer(ServerContext context, ShardNamespace& space);

  /// Resumes the trims of earlier terms.
  void start() { tasks_.spawn(resume_trims()); }
  /// `inode` has MapState::first_trimmed_chunk. The result is set when that trim has ended.
  [[nodiscard]] Future<> wait_for_trim(InodeId inode);
  [[nodiscard]] bool is_idle() const { return trims_.empty(); }

 private:
  Task<> resume_trims();
  WaitQueue& start_trim(InodeId inode);
  Task<> run_trim(InodeId inode);
  /// Erases some chunks. Yields whether the trim has ended, without a suspension after it found that.
  Task<bool> trim_chunks(InodeId inode);

  ServerContext context_;
  ShardNamespace& space_;
  std::map<InodeId, WaitQueue> trims_;
  TaskScope tasks_;
};

}  // namespace fieldlock
