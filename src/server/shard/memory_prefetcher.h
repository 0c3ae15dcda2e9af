#pragma once

#include <span>
#include <vector>

#include "common/protocol/shard_messages.h"
#include "server/locking/issuer/simple_lock_table.h"
#include "server/namespace/shard_namespace.h"

namespace fieldlock {

/// Loads into the CPU cache the rows, simple locks and stored results that a batch of requests will use. One
/// request has a chain of up to six dependent cache misses. Each stage here takes one link of the chain for
/// all requests, so that their misses overlap. It changes no state.
class MemoryPrefetcher {
 public:
  MemoryPrefetcher(const ShardNamespace& space, const SimpleLockTable& grants)
      : space_(space), rows_(space.state.get_row_cache()), grants_(grants) {}

  /// Runs the first stage for `request`.
  void add_request(const ShardRequestBody& request);
  /// Runs the other stages for the requests since the last call.
  void finish_batch();

 private:
  struct Access {
    GrantKey key;                  ///< The name, or a group of the inode.
    Groups groups = Groups::none;  ///< Of the inode: those whose simple locks the request uses.
    bool is_read = false;
    std::uint64_t row_hash = 0;  ///< Of the row of the next stage.
    const CachedRow* row = nullptr;
  };

  void add_name(InodeId directory, std::string_view name, Groups groups, bool is_read = false);
  void add_inode(InodeId inode, Groups groups);
  void add_mutation(const Mutation& mutation);

  const ShardNamespace& space_;
  const RowCache& rows_;
  const SimpleLockTable& grants_;
  std::vector<Access> names_;
  std::vector<std::uint64_t> inode_row_hashes_;
  std::vector<ClientId> clients_;
};

}  // namespace fieldlock
