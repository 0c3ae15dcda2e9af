#pragma once

#include <deque>
#include <mutex>
#include <thread>

#include "cli/maintenance/tree_scan.h"
#include "cli/maintenance_job.h"
#include "cli/tree_walker.h"

namespace fieldlock::cli {

/// Runs a TreeScan on a thread of its own, which keeps the cut open while the command blocks on its output or
/// its rate limit.
class ScanThread {
 public:
  /// It sets `scan.on_batch`.
  ScanThread(const JobArguments& arguments, const Invocation& invocation, TreeScan scan);

  /// Returns nothing at the end. Several tasks of `walker` may wait at once, and one gets the scan's error.
  Task<Result<std::optional<FoundBatch>>> take_batch(TreeWalker& walker);

 private:
  using Consumer = Callback<std::optional<FoundBatch>>;

  Task<OrError<>> add_batch(Scheduler& scheduler, std::stop_token stop_token, FoundBatch batch);
  /// Requires mutex_.
  void serve_consumers();

  std::mutex mutex_;
  std::deque<FoundBatch> batches_;
  std::deque<Consumer> consumers_;
  bool has_ended_ = false;
  std::optional<Error> error_;
  std::jthread thread_;  ///< Its destructor ends the scan, and so closes the cut.
};

}  // namespace fieldlock::cli
