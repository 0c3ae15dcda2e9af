#pragma once

#include "common/protocol/inspection_messages.h"
#include "server/locking/issuer/write_barrier.h"
#include "server/totals/gatherer.h"

namespace fieldlock {

/// Reads the locks and rows of one authority for monitoring. It never waits, so it reports uncommitted state.
class ShardInspector {
 public:
  ShardInspector(ServerContext context, ShardNamespace& space, GrantTable& grants,
                 const WriteBarrier& barrier, const Gatherer& gatherer)
      : context_(context), space_(space), grants_(grants), barrier_(barrier), gatherer_(gatherer) {}

  /// Adds this shard's share. `answer.locks` has one element for each key.
  void answer_query(const PeerQuery& query, PeerAnswer& answer);

 private:
  void describe_lock(Workspace& rows, const GrantKey& key, LockReport& report);
  void add_grants(const GrantKey& key, LockReport& report);
  void add_transaction_locks(const GrantKey& key, LockReport& report) const;
  /// `report` has the cached values.
  void add_barrier_waiters(const GrantKey& key, const std::vector<ExplicitHold>& holds,
                           LockReport& report) const;
  void add_waits(ClientId client, std::vector<KeyWait>& waits) const;
  [[nodiscard]] LockHolder make_holder(HolderKind kind, ClientId client, bool is_exclusive) const;
  [[nodiscard]] std::uint64_t get_age_ms(TimePoint start_time) const;

  ServerContext context_;
  ShardNamespace& space_;
  GrantTable& grants_;
  const WriteBarrier& barrier_;
  const Gatherer& gatherer_;
  TaskScope row_loads_;
};

}  // namespace fieldlock
