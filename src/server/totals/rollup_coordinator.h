#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>
#include <vector>

#include "server/totals/ancestor_cache.h"

namespace fieldlock {

/// Runs rollups. A rollup covers all ancestors of the directories in the pending notices, and computes the
/// totals that their reports would reach level by level. Its results are only predictions: a directory that
/// reports one stays unreported, so its next regular report replaces a wrong one.
class RollupCoordinator {
 public:
  RollupCoordinator(ServerContext context, Router& router, const TotalsOptions& options)
      : context_(context), router_(router), options_(options), ancestors_(context, router, options) {}

  Completion handle(const RollupNotice& notice);
  [[nodiscard]] bool is_idle() const { return tasks_.get_task_count() == 0; }

 private:
  using Directories = std::vector<DirectoryTotals>;

  /// The requested directories and their cached ancestors below the root. Rollups cover them from the bottom
  /// up, so each directory takes part once, however many requests lie below it.
  struct Pass {
    Directories directories;  ///< Each follows its parent.
    /// With the nearest sampled directory at or above each, or zero.
    absl::flat_hash_map<InodeId, InodeId> members;
  };

  void request_rollup(InodeId directory);
  Task<> enqueue_with_ancestors(InodeId directory);
  Task<> run_rollups();
  /// Takes the oldest request, and about one rollup's directories of those that were served least. The others
  /// stay in the queue.
  Pass take_requests();
  void add_with_ancestors(Pass& pass, InodeId directory);
  void decay_pass_counts();
  Task<> run_rollup(const Pass& pass, Directories directories);
  Task<Directories> run_step(RollupStep step, const Directories& directories);
  Task<> send_batches(RollupStep step, Directories directories, Future<Directories> results);

  ServerContext context_;
  Router& router_;
  TotalsOptions options_;
  AncestorCache ancestors_;
  std::set<InodeId> requested_;  ///< In queue_, or waiting for their ancestors.
  std::vector<InodeId> queue_;
  absl::flat_hash_map<InodeId, std::uint32_t> pass_counts_;  ///< Of the recently requested directories.
  TimePoint next_decay_time_;
  bool is_running_ = false;
  std::uint64_t rollup_id_ = 0;
  TaskScope tasks_;
};

}  // namespace fieldlock
