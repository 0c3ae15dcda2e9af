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
class ScatterLockTable {
 public:
  using Gather = std::function<Task<std::optional<DirstatGroup>>(InodeId directory)>;

  ScatterLockTable(Scheduler& scheduler, Gather gather) : scheduler_(scheduler), gather_(std::move(gather)) {}

  /// Yields the result of a gather that starts after this call.
  [[nodiscard]] Future<std::optional<DirstatGroup>> read_statistics(InodeId directory);
  [[nodiscard]] bool is_gathering(InodeId directory) const { return locks_.contains(directory); }

 private:
  struct ScatterLock {
    ScatterLockState state = ScatterLockState::scattered;
    std::vector<Future<std::optional<DirstatGroup>>> next_readers;
  };

  /// Applies `event`, and returns whether a gather must start.
  static bool apply_event(ScatterLock& lock, ScatterLockEvent event);
  Task<> run_gathers(InodeId directory);

  Scheduler& scheduler_;
  Gather gather_;
  std::map<InodeId, ScatterLock> locks_;  ///< Those that are not scattered.
  TaskScope tasks_;
};

}  // namespace fieldlock
