#pragma once

#include <deque>
#include <functional>
#include <list>
#include <map>
#include <random>
#include <string>

#include "common/base/scheduler.h"
#include "common/protocol/membership.h"
#include "server/storage/journal.h"
#include "server/storage/store.h"

namespace fieldlock {

struct StoredShard {
  AppliedPosition position;
  std::map<std::string, std::string, std::less<>> pairs;
};

/// The complete segments of a snapshot that is not installed yet.
struct SimulatedSegments {
  std::uint64_t snapshot_id = 0;
  std::vector<std::string> segments;  ///< An empty one counts as corrupt.
};

/// The durable state of a server. Assign `{}` to wipe it, or an earlier copy to roll it back, while no
/// SimulatedJournal or SimulatedStore uses it.
struct SimulatedDisk {
  JournalSequence first_sequence = 1;
  std::deque<JournalRecord> records;
  std::map<ShardId, StoredShard> shards;
  std::map<ShardId, SimulatedSegments> received_segments;
  Membership membership;       ///< Version 0 if the server has learned none.
  DiskSpace space;             ///< What the store reports. It limits no write.
  std::string stop_record;     ///< See Storage.
  bool is_rebuilding = false;  ///< See Storage.

  /// Replaces the journal, the store or both with those of `image`, and possibly the membership. `seed`
  /// selects.
  void restore_parts(const SimulatedDisk& image, std::uint64_t seed);

  [[nodiscard]] RecoveredJournal recover_journal() const;
  [[nodiscard]] RecoveredStore recover_store() const;
};

/// Each operation takes between `min_latency` and `max_latency`; a checkpoint takes several times that.
struct SimulatedDiskOptions {
  Duration min_latency = 200us;
  Duration max_latency = 1500us;
  double needs_io_probability = 0.2;  ///< Of each Store::try_get.
};

/// Completes disk operations after seeded latencies. Destroying it drops the pending ones.
class SimulatedDevice {
 public:
  SimulatedDevice(Scheduler& scheduler, std::uint64_t seed, const SimulatedDiskOptions& options)
      : scheduler_(scheduler), random_(seed), options_(options) {}

  /// Runs `on_complete` after `latency_factor` times a random latency.
  void submit(Action on_complete, int latency_factor = 1);

  /// Completes no operation, pending ones included, for `duration`.
  void stall(Duration duration) { stall_end_ = scheduler_.get_time() + duration; }

  [[nodiscard]] std::mt19937_64& get_random() { return random_; }
  [[nodiscard]] SimulatedDiskOptions& get_options() { return options_; }

 private:
  void complete_at(TimePoint deadline, Action on_complete);

  Scheduler& scheduler_;
  std::mt19937_64 random_;
  SimulatedDiskOptions options_;
  TimePoint stall_end_ = TimePoint::min();
  std::list<Timer> timers_;
};

}  // namespace fieldlock
