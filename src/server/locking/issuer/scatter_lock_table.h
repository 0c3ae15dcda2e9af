#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "common/base/future.h"
#include "common/base/task.h"
#include "fieldlock/types.h"
#include "server/locking/issuer/scatter_lock.h"

namespace fieldlock {

/// The scatter locks of one shard. The concurrent readers of a directory's statistics share one gather.
/// Slow gathers overlap, so that a reader waits for little more than one of them.
class ScatterLockTable {
 public:
  using Gather = std::function<Task<std::optional<DirstatGroup>>(InodeId directory)>;

  /// With n gathers in flight, the next one starts n times this long after the latest.
  static constexpr Duration overlap_delay = 2ms;
  static constexpr int max_gather_count = 8;

  ScatterLockTable(Scheduler& scheduler, Gather gather) : scheduler_(scheduler), gather_(std::move(gather)) {}

  /// Yields the result of a gather that starts after this call.
  [[nodiscard]] Future<std::optional<DirstatGroup>> read_statistics(InodeId directory);
  [[nodiscard]] bool is_gathering(InodeId directory) const { return locks_.contains(directory); }

 private:
  struct ScatterLock {
    ScatterLockState state = ScatterLockState::scattered;
    std::vector<Future<std::optional<DirstatGroup>>> next_readers;
    int gather_count = 0;  ///< In flight.
    Timer overlap_timer;
  };

  void apply_event(InodeId directory, ScatterLockEvent event);
  Task<> run_gather(InodeId directory);

  Scheduler& scheduler_;
  Gather gather_;
  std::map<InodeId, ScatterLock> locks_;  ///< Those with a gather in flight.
  TaskScope tasks_;
};

}  // namespace fieldlock
