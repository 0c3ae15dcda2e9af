#include "support/simulated_journal.h"

#include <algorithm>

#include "common/base/check.h"

namespace fieldlock {

SimulatedJournal::SimulatedJournal(Scheduler& scheduler, SimulatedDisk& disk, std::uint64_t seed,
                                   const SimulatedDiskOptions& options)
    : disk_(disk),
      device_(scheduler, seed, options),
      next_sequence_(disk.first_sequence + disk.records.size()) {}

SimulatedJournal::~SimulatedJournal() { persist_batch_prefix(device_.get_random()() % (batch_.size() + 1)); }

JournalSequence SimulatedJournal::append(JournalRecord record) {
  buffered_records_.push_back(std::move(record));
  return next_sequence_++;
}

void SimulatedJournal::sync(Action on_synced) {
  check(!is_syncing_, "at most one journal sync is in flight");
  is_syncing_ = true;
  ++sync_count_;
  batch_.swap(buffered_records_);
  device_.submit([this, on_synced = std::move(on_synced)]() mutable {
    persist_batch_prefix(batch_.size());
    is_syncing_ = false;
    on_synced();
  });
}

void SimulatedJournal::trim(JournalSequence sequence) {
  if (sequence <= disk_.first_sequence) return;
  // A real journal trims whole segments, so it may keep some records below `sequence`.
  const std::size_t allowed_count =
      std::min<std::size_t>(sequence - disk_.first_sequence, disk_.records.size());
  const std::size_t kept_count =
      device_.get_random()() % 2 == 0 ? 0 : device_.get_random()() % (allowed_count + 1);
  for (std::size_t count = kept_count; count < allowed_count; ++count) {
    disk_.records.pop_front();
    ++disk_.first_sequence;
  }
}

void SimulatedJournal::persist_batch_prefix(std::size_t record_count) {
  for (std::size_t index = 0; index < record_count; ++index)
    disk_.records.push_back(std::move(batch_[index]));
  batch_.clear();
}

}  // namespace fieldlock
