#include "support/simulated_disk.h"

namespace fieldlock {

void SimulatedDisk::restore_parts(const SimulatedDisk& image, std::uint64_t seed) {
  if (seed % 3 != 0) {
    first_sequence = image.first_sequence;
    records = image.records;
  }
  if (seed % 3 != 1) {
    shards = image.shards;
    received_segments = image.received_segments;
  }
  if (seed % 5 < 2) stop_record = image.stop_record;
  if (seed % 2 == 0) membership = image.membership;
}

RecoveredJournal SimulatedDisk::recover_journal() const {
  return {first_sequence, {records.begin(), records.end()}};
}

RecoveredStore SimulatedDisk::recover_store() const {
  RecoveredStore positions;
  for (const auto& [shard, state] : shards) positions.emplace(shard, state.position);
  return positions;
}

void SimulatedDevice::submit(Action on_complete, int latency_factor) {
  const Duration latency{std::uniform_int_distribution<Duration::rep>{options_.min_latency.count(),
                                                                      options_.max_latency.count()}(random_)};
  complete_at(scheduler_.get_time() + latency * latency_factor, std::move(on_complete));
}

void SimulatedDevice::complete_at(TimePoint deadline, Action on_complete) {
  const auto timer = timers_.emplace(timers_.end());
  *timer = {scheduler_, deadline, [this, timer, on_complete = std::move(on_complete)]() mutable {
              timers_.erase(timer);
              if (scheduler_.get_time() < stall_end_) {
                complete_at(stall_end_, std::move(on_complete));
              } else {
                on_complete();
              }
            }};
}

}  // namespace fieldlock
