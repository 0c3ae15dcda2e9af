#include "simulation/stale_journal.h"

#include <algorithm>

#include "server/replication/log_recovery.h"

namespace fieldlock::simulation {
namespace {

/// No leader has this term, so the entries continue no store with which a later fault combines the journal.
constexpr Term stale_term{0};

std::vector<ShardId> list_mismatched_shards(const SimulatedDisk& disk) {
  return recover_raft_states(disk.recover_journal(), disk.recover_store()).mismatched_shards;
}

}  // namespace

void append_stale_entries(SimulatedDisk& disk, Random& random) {
  for (const auto& [shard, position] : disk.recover_store()) {
    // Entries from index 1 would continue an empty store.
    if (position.index <= 1 || random.draw_percent(25)) continue;
    disk.records.emplace_back(ResetRecord{shard});
    const LogIndex last_index = position.index + random.draw_below(20);
    for (LogIndex index = position.index; index <= last_index; ++index)
      disk.records.emplace_back(EntryRecord{shard, index, stale_term, share_bytes({})});
  }
}

JournalMonitor::JournalMonitor(const SimulatedDisk& disk)
    : disk_(disk),
      first_new_sequence_(disk.first_sequence + disk.records.size()),
      initially_mismatched_shards_(list_mismatched_shards(disk)) {}

bool JournalMonitor::has_unrecoverable_entries() const {
  if (initially_mismatched_shards_.empty()) return false;
  const std::vector<ShardId> mismatched_shards = list_mismatched_shards(disk_);
  RecoveredStore positions = disk_.recover_store();
  JournalSequence sequence = disk_.first_sequence;
  for (const JournalRecord& record : disk_.records) {
    const auto* entry = std::get_if<EntryRecord>(&record);
    if (sequence++ < first_new_sequence_ || entry == nullptr) continue;
    const AppliedPosition& position = positions[entry->shard];
    // An installed snapshot replaces the entries up to its position, and those of earlier terms.
    if (entry->index > position.index && entry->term >= position.term &&
        std::ranges::count(initially_mismatched_shards_, entry->shard) != 0 &&
        std::ranges::count(mismatched_shards, entry->shard) != 0)
      return true;
  }
  return false;
}

}  // namespace fieldlock::simulation
