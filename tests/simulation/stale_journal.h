#pragma once

#include <vector>

#include "simulation/world.h"
#include "support/simulated_disk.h"

namespace fieldlock::simulation {

/// Gives shards of `disk` a journal whose entries contradict the store's position and extend beyond it, like
/// the uncommitted entries of a deposed leader in an old journal. The workload seldom leaves enough of those.
void append_stale_entries(SimulatedDisk& disk, Random& random);

/// Detects entries that a process has appended to a mismatched journal, and that its next start would drop.
class JournalMonitor {
 public:
  /// `disk` has the state with which the process starts.
  explicit JournalMonitor(const SimulatedDisk& disk);

  [[nodiscard]] bool has_unrecoverable_entries() const;

 private:
  const SimulatedDisk& disk_;
  JournalSequence first_new_sequence_;
  std::vector<ShardId> initially_mismatched_shards_;
};

}  // namespace fieldlock::simulation
