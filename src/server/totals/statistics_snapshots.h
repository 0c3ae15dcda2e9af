#pragma once

#include <deque>
#include <map>
#include <optional>
#include <span>

#include "common/protocol/gather_messages.h"
#include "server/namespace/workspace.h"

namespace fieldlock {

/// One shard's share of the statistics of a directory.
struct StatisticsShare {
  Contribution contribution;
  std::optional<DirectoryRow> row;  ///< On the home shard of an existing directory: from read_contributions.
  LogIndex index = 0;               ///< The entry that must commit before it is revealed.
  ChangeCursor cursor;              ///< The Gatherer sets all but its part_change_count.
};

/// Lets a gather answer without waiting for a commit. The counters of a hot directory always have an
/// uncommitted change, which nobody has seen, so their value at the last committed entry is fresh enough.
class StatisticsSnapshots {
 public:
  /// Registers itself as the observer of `space`, which must not change after this object is destroyed.
  StatisticsSnapshots(Scheduler& scheduler, ShardNamespace& space);

  /// Returns the oldest snapshot with every change that this shard has applied and that may be visible.
  [[nodiscard]] std::optional<StatisticsShare> find_snapshot(InodeId directory);
  /// Reads the latest state. If that is uncommitted, later entries get snapshots of `directory`.
  Task<StatisticsShare> read_latest(InodeId directory);
  /// Precedes the commit of `workspace`, and makes every later share include its changes.
  void drop_snapshots(const Workspace& workspace);

 private:
  struct History {
    std::deque<StatisticsShare> snapshots;  ///< At the ends of consecutive entries.
    TimePoint last_read_time;
  };

  void take_snapshots();
  void drop_outdated_snapshots(History& history) const;
  /// Adds what `steps` have changed in `workspace` to the existing snapshots, or drops those.
  void account_committed_steps(Workspace& workspace, std::span<const Step> steps, std::int64_t time_ns);

  Scheduler& scheduler_;
  ShardNamespace& space_;
  std::map<InodeId, History> histories_;
};

}  // namespace fieldlock
