#pragma once

#include "server/totals/reporter.h"

namespace fieldlock {

/// Runs the steps of rollups for the directories whose home is this shard.
class RollupParticipant {
 public:
  RollupParticipant(Scheduler& scheduler, ShardNamespace& space, Reporter& reporter)
      : scheduler_(scheduler), space_(space), reporter_(reporter) {}

  Task<RollupResult> handle(RollupRequest request);

 private:
  Task<> read_totals(InodeId directory, bool sends_report, Future<DirectoryTotals> result);
  Task<> report_prediction(std::uint64_t rollup_id, DirectoryTotals prediction,
                           Future<DirectoryTotals> result);
  Task<> store_skip_pointer(InodeId directory, InodeId skip_pointer);
  Task<RollupResult> scan_directories(InodeId position, std::int64_t min_subdirectory_count);

  Scheduler& scheduler_;
  ShardNamespace& space_;
  Reporter& reporter_;
  TaskScope tasks_;
};

}  // namespace fieldlock
