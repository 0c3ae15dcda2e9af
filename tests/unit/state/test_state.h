#pragma once

#include "server/namespace/state/shard_state.h"
#include "support/simulated_store.h"
#include "unit/state/fake_shard_log.h"
#include "unit/state/manual_scheduler.h"

namespace fieldlock {

/// A ShardState on a simulated store and a fake log. Keys that start with 'E' or 'R' can be scanned.
struct TestState {
  explicit TestState(ManualScheduler& test_scheduler, std::size_t max_cached_bytes = 100'000)
      : scheduler(test_scheduler), state(scheduler, store, ShardId{}, log, {max_cached_bytes, "ER", "u"}) {}

  /// Proposes the pending writes and commits the whole log.
  void commit() {
    static_cast<void>(state.wait_for_commit(state.get_latest_index()));
    state.flush();
    log.commit_index = log.get_last_index();
    state.handle_progress();
    scheduler.advance();
  }

  /// Commits, and writes the log to the store.
  void write_checkpoint() {
    commit();
    const LogIndex index = log.commit_index;
    store.write_checkpoint({{ShardId{}, {index, log.term}, log.get_payloads_after_checkpoint()}},
                           [this, index] { log.checkpoint_index = index; });
    while (log.checkpoint_index != index) scheduler.advance(1ms);
  }

  void set_needs_io(bool needs_io) {
    store.get_device().get_options().needs_io_probability = needs_io ? 1 : 0;
  }

  ManualScheduler& scheduler;
  SimulatedDisk disk;
  SimulatedStore store{scheduler, disk, 1, {.needs_io_probability = 0}};
  FakeShardLog log{scheduler};
  ShardState state;
};

}  // namespace fieldlock
