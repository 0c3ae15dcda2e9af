#include "cli/maintenance/commit_evidence.h"

#include <algorithm>

#include "server/namespace/state/row_batch.h"

namespace fieldlock {

void CommitEvidence::add_prepared_row(ShardId shard, std::string_view key, std::string_view value) {
  const TransactionId id = parse_transaction_key(key);
  prepared_shares_.emplace(id, shard);
  if (id.coordinator != shard) return;
  auto [participants, inode] = decode_row<PreparedRow>(value).commit_condition;
  if (inode == InodeId{}) {
    staged_participants_[id] = std::move(participants);
  } else {
    staged_unlinks_[get_home_shard(inode)].push_back({id, inode});
  }
}

std::vector<TransactionId> CommitEvidence::list_committed() const {
  std::vector<TransactionId> committed = committed_;
  for (const auto& [id, participants] : staged_participants_) {
    if (std::ranges::all_of(participants,
                            [&](ShardId shard) { return prepared_shares_.contains({id, shard}); }))
      committed.push_back(id);
  }
  std::ranges::sort(committed);
  committed.erase(std::ranges::unique(committed).begin(), committed.end());
  return committed;
}

}  // namespace fieldlock
