#pragma once

#include <optional>
#include <vector>

#include "server/replication/shard_replica.h"
#include "server/storage/store.h"

namespace fieldlock {

/// Moves committed entries into the store, then trims the journal and the logs in memory.
class Checkpointer {
 public:
  Checkpointer(ReplicaEnvironment& environment, const ShardReplicas& replicas, Store& store);

  /// Starts a checkpoint if one is due.
  void flush();
  /// Runs `action` now, or when the checkpoint in flight has completed.
  void call_when_idle(Action action);
  /// Recomputes the environment's uncheckpointed_bytes.
  void recount_bytes();
  /// Returns whether the backlog is over half of the size at which the server proposes no entries.
  [[nodiscard]] bool is_lagging() const;
  /// Returns whether a checkpoint has taken so long that the server proposes no entries.
  [[nodiscard]] bool is_stalled() const;

 private:
  struct Target {
    ShardReplica* replica = nullptr;
    LogIndex index = 0;
  };

  /// Returns whether the load has stopped, so that a checkpoint would now delay no request.
  bool has_burst_ended(TimePoint now);
  /// Returns whether the journal has grown by a large part of the available space since the last checkpoint.
  [[nodiscard]] bool is_journal_filling_disk() const;
  void start_checkpoint();
  /// The journal is trimmed after `step_count` calls of trim_when_complete with the result. The next sync
  /// makes one.
  JournalSequence start_trim(int step_count);
  /// Appends again all that the checkpoint will not cover, and returns the first of those records.
  JournalSequence rewrite_uncovered_records();
  void finish_checkpoint();
  void trim_when_complete(JournalSequence sequence);
  void compact_logs();

  ReplicaEnvironment& environment_;
  const ShardReplicas& replicas_;
  Store& store_;
  std::size_t threshold_bytes_;
  TimePoint deadline_;
  TimePoint next_attempt_time_;
  std::size_t last_burst_bytes_ = 0;  ///< The uncheckpointed bytes at last_burst_time_.
  TimePoint last_burst_time_;
  std::uint64_t start_sync_number_ = 0;  ///< Of the journal, when the last trim started.
  std::optional<TimePoint> start_time_;  ///< Of the checkpoint in flight.
  std::vector<Target> targets_;
  /// Of the store write and the sync of the rewritten records; the journal is trimmed after both.
  int pending_step_count_ = 0;
  std::vector<Action> idle_actions_;
};

}  // namespace fieldlock
