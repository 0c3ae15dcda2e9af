#pragma once

#include <vector>

#include "server/storage/journal.h"
#include "support/simulated_disk.h"

namespace fieldlock {

/// A Journal on a SimulatedDisk. Destroying it is a crash: of the batch in flight a random prefix survives,
/// and no callback runs. `scheduler` and `disk` must outlive it.
class SimulatedJournal final : public Journal {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  SimulatedJournal(Scheduler& scheduler, SimulatedDisk& disk, std::uint64_t seed,
                   const SimulatedDiskOptions& options = {});
  ~SimulatedJournal() override;

  JournalSequence append(JournalRecord record) override;
  void sync(Action on_synced) override;
  void trim(JournalSequence sequence) override;

  [[nodiscard]] SimulatedDevice& get_device() { return device_; }
  [[nodiscard]] std::uint64_t get_sync_count() const { return sync_count_; }

 private:
  void persist_batch_prefix(std::size_t record_count);

  SimulatedDisk& disk_;
  SimulatedDevice device_;
  JournalSequence next_sequence_;
  std::vector<JournalRecord> buffered_records_;
  std::vector<JournalRecord> batch_;
  bool is_syncing_ = false;
  std::uint64_t sync_count_ = 0;
};

}  // namespace fieldlock
