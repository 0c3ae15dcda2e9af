#pragma once

#include <map>
#include <set>
#include <string_view>
#include <vector>

#include "server/namespace/rows.h"

namespace fieldlock {

/// Decides from the rows of all shards which prepared transactions are committed.
class CommitEvidence {
 public:
  /// The transaction is committed unless `inode` still has its first link.
  struct StagedUnlink {
    TransactionId transaction;
    InodeId inode{};
  };

  void add_committed(const TransactionId& transaction) { committed_.push_back(transaction); }
  void add_prepared_row(ShardId shard, std::string_view key, std::string_view value);

  /// Returns them by the shard of their inodes.
  [[nodiscard]] const std::map<ShardId, std::vector<StagedUnlink>>& get_staged_unlinks() const {
    return staged_unlinks_;
  }
  /// Returns them sorted.
  [[nodiscard]] std::vector<TransactionId> list_committed() const;

 private:
  std::vector<TransactionId> committed_;
  std::set<std::pair<TransactionId, ShardId>> prepared_shares_;
  std::map<TransactionId, std::vector<ShardId>> staged_participants_;
  std::map<ShardId, std::vector<StagedUnlink>> staged_unlinks_;
};

}  // namespace fieldlock
