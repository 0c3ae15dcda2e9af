#include "server/replication/log_recovery.h"

#include "common/base/overloaded.h"
#include "common/protocol/cluster_map.h"

namespace fieldlock {
namespace {

/// Consecutive entries of one shard, as the journal's records leave them.
struct EntryRun {
  LogIndex first_index = 0;
  std::vector<LogEntry> entries;

  [[nodiscard]] LogIndex get_end_index() const { return first_index + entries.size(); }

  void apply(EntryRecord record) {
    if (record.index < first_index || record.index > get_end_index()) {
      first_index = record.index;
      entries.clear();
    }
    const std::size_t offset = record.index - first_index;
    // A checkpoint appends copies of the later entries, and a crash may keep only some of the copies.
    if (offset < entries.size() && entries[offset].term == record.term) return;
    entries.resize(offset);
    entries.push_back({record.term, record.payload ? std::move(record.payload) : share_bytes({})});
  }

  /// Returns whether the entries contain `base`, or begin right after it.
  [[nodiscard]] bool continues(LogPosition base) const {
    if (first_index > base.index + 1 || get_end_index() <= base.index) return false;
    return first_index > base.index ? entries.front().term >= base.term
                                    : entries[base.index - first_index].term == base.term;
  }
};

}  // namespace

RecoveredLogs recover_raft_states(RecoveredJournal journal, const RecoveredStore& store) {
  std::map<ShardId, RaftState> states;
  std::vector<ShardId> mismatched_shards;
  std::map<ShardId, EntryRun> runs;
  for (JournalRecord& record : journal.records) {
    std::visit(Overloaded{[&](EntryRecord& entry) { runs[entry.shard].apply(entry); },
                          [&](VoteRecord& vote) {
                            states[vote.shard].term = vote.term;
                            states[vote.shard].voted_for = vote.voted_for;
                          },
                          [&](ResetRecord& reset) { runs.erase(reset.shard); }},
               record);
  }
  for (const auto& [shard, position] : store) states[shard].log = RaftLog{{position.term, position.index}};
  for (auto& [shard, run] : runs) {
    RaftLog& log = states[shard].log;
    if (!run.continues(log.get_base())) {
      mismatched_shards.push_back(shard);
      continue;
    }
    for (LogIndex index = log.get_base().index + 1; index < run.get_end_index(); ++index)
      log.append(std::move(run.entries[index - run.first_index]));
  }
  for (auto& [shard, state] : states) state.term = std::max(state.term, state.log.get_last_position().term);
  return {std::move(states), std::move(mismatched_shards)};
}

void drop_unsendable_entries(RaftLog& log, const RaftConfiguration& configuration) {
  if (configuration.voters.size() == 1 || configuration.outgoing_voters.size() == 1) return;
  for (LogIndex index = log.get_base().index + 1; index <= log.get_last_index(); ++index) {
    if (log.get_entry(index).payload->size() >= max_server_frame_bytes) log.truncate_after(index - 1);
  }
}

}  // namespace fieldlock
