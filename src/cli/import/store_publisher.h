#pragma once

#include "cli/import/source_tree.h"
#include "cli/tree_walker.h"
#include "fieldlock/file_contents.h"
#include "server/storage/worker_pool.h"

namespace fieldlock::cli {

/// Copies source files to the cluster's content store on worker threads. A file gets its name when it has all
/// its contents, so no late call of an interrupted import can change them.
class StorePublisher {
 public:
  StorePublisher(TreeWalker& walker, const Invocation& invocation);

  /// Throws CommandError.
  [[nodiscard]] static bool has_store(const Invocation& invocation);

  /// Creates the pending copy of `source`, exclusively. The arguments must outlive the task.
  Task<Result<InodeReply>> publish_file(const SourceInode& source, const Location& destination);

 private:
  [[nodiscard]] Result<InodeReply> copy_file(const SourceInode& source, const Location& destination);

  TreeWalker& walker_;
  CallOptions options_;
  Client client_;
  FileContents contents_{client_};
  WorkerPool workers_;
};

}  // namespace fieldlock::cli
