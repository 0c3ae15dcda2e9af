#pragma once

#include <optional>
#include <vector>

#include "server/mesh/server_context.h"
#include "server/replication/raft/raft_group.h"
#include "server/storage/journal.h"

namespace fieldlock {

/// Batches the writes of all groups into journal syncs.
class SyncBatcher {
 public:
  SyncBatcher(ServerContext context, Journal& journal);

  /// Buffers `record`, which is synced soon even without request_sync.
  JournalSequence append(JournalRecord record);
  /// Tells `group` when the next sync begins and finishes. Called once for each sync.
  void watch_next_sync(RaftGroup& group) { next_batch_.groups.push_back(&group); }
  /// Returns a number that identifies the next sync.
  [[nodiscard]] std::uint64_t get_next_sync_number() const { return started_sync_count_ + 1; }
  void request_sync() { is_sync_due_ = true; }
  /// Runs `on_synced` after the sync that includes the record appended last, which must still be buffered.
  void call_when_synced(Action on_synced);
  void trim(JournalSequence sequence) { journal_.trim(sequence); }

  /// Starts a sync if one is due.
  void flush();

  /// Returns whether every appended record is durable.
  [[nodiscard]] bool is_synced() const { return !first_append_time_ && !sync_start_time_; }
  /// Returns whether the sync in flight has taken too long.
  [[nodiscard]] bool is_stalled() const;
  /// Returns whether any recent sync has taken too long.
  [[nodiscard]] bool is_slow() const;
  /// Returns the greater of get_sync_age and the duration of the latest slow sync, if that is recent.
  [[nodiscard]] Duration get_recent_sync_duration() const;
  /// Returns how long the sync in flight has taken; 0 without one.
  [[nodiscard]] Duration get_sync_age() const {
    return scheduler_.get_time() - sync_start_time_.value_or(scheduler_.get_time());
  }

 private:
  struct Batch {
    std::vector<RaftGroup*> groups;
    std::vector<Action> callbacks;
  };

  void finish_sync();

  Scheduler& scheduler_;
  Counters& counters_;
  Journal& journal_;
  std::uint64_t& sync_counter_;
  LatencyHistogram& sync_durations_ = counters_.get_histogram("journal_sync");
  std::uint64_t started_sync_count_ = 0;
  Batch next_batch_;
  Batch syncing_batch_;
  std::optional<TimePoint> first_append_time_;  ///< Of the buffered records.
  std::optional<TimePoint> sync_start_time_;
  TimePoint slow_period_end_ = TimePoint::min();
  Duration slow_sync_duration_{};  ///< Of the latest slow sync.
  bool is_sync_due_ = false;
  bool is_lazy_timer_set_ = false;
  Timer lazy_timer_;
};

}  // namespace fieldlock
