#pragma once

#include <deque>
#include <set>
#include <vector>

#include "server/totals/ancestor_cache.h"

namespace fieldlock {

/// Runs rollups. A rollup covers all ancestors of the directories in the pending notices, and computes the
/// totals that their reports would reach level by level. Its results are only predictions: a directory that
/// reports one stays unreported, so its next regular report replaces a wrong one.
class RollupCoordinator {
 public:
  RollupCoordinator(ServerContext context, Router& router, ShardState& state, const TotalsOptions& options)
      : context_(context), router_(router), options_(options), ancestors_(context, router, state, options) {}

  Completion handle(const RollupNotice& notice);
  void restore_sample_row(InodeId directory) { ancestors_.restore_sample_row(directory); }
  [[nodiscard]] bool is_idle() const { return tasks_.get_task_count() == 0; }

 private:
  using Directories = std::vector<DirectoryTotals>;

  void request_rollup(InodeId directory);
  Task<> enqueue_with_ancestors(InodeId directory);
  Task<> run_rollups();
  /// Removes directories from the queue, and returns them with their cached ancestors below the root.
  std::set<InodeId> take_directories();
  Task<> run_rollup(const std::set<InodeId>& members);
  Task<Directories> run_step(RollupStep step, const Directories& directories);
  Task<> send_batches(RollupStep step, Directories directories, Future<Directories> results);

  ServerContext context_;
  Router& router_;
  TotalsOptions options_;
  AncestorCache ancestors_;
  std::set<InodeId> requested_;  ///< In queue_, or waiting for their ancestors.
  std::deque<InodeId> queue_;
  bool is_running_ = false;
  std::uint64_t rollup_id_ = 0;
  TaskScope tasks_;
};

}  // namespace fieldlock
