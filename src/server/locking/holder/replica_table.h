#pragma once

#include <array>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/base/intrusive_list.h"
#include "common/protocol/shard_reads.h"
#include "server/locking/holder/client_leases.h"
#include "server/locking/holder/holder_options.h"
#include "server/locking/holder/replica_index.h"

namespace fieldlock {

struct ReplicaSet;

/// The value of one key, held under a grant from its authority. The value never changes: a later one is
/// another Replica.
struct Replica {
  GrantKey key;
  std::string name;                ///< Of a name key.
  std::optional<Binding> binding;  ///< Of a name key whose name is present.
  InodeValue value;                ///< Of a group key, with that group only.
  /// Set while a recall forbids client grants.
  std::optional<TimePoint> retained_since;
  /// `value` is no version of the key, and serves only to permit access. See OwnershipReplicas.
  bool is_lower_bound = false;
  std::vector<ClientGrant> client_grants;  ///< Sorted by connection.
  ReplicaSet* set = nullptr;               ///< Null once the replica is erased.
  ListHook set_hook;
  ListHook eviction_hook;
};

/// In the order of simple_groups.
using GroupReplicas = std::array<ReplicaReference, simple_groups.size()>;

/// The replicas under one uninterrupted lease from a shard.
struct ReplicaSet {
  ShardId shard{};
  TimePoint expiry = TimePoint::min();
  TimePoint last_use_time;
  bool is_discarded = false;
  IntrusiveList<Replica, &Replica::set_hook> granted;  ///< Those with client grants.
  IntrusiveList<Replica, &Replica::set_hook> ungranted;

  [[nodiscard]] bool is_empty() const { return granted.empty() && ungranted.empty(); }
};

/// This server's replicas, and the client grants that were issued from them. Erasing a replica revokes them.
class ReplicaTable {
 public:
  ReplicaTable(ServerContext context, ClientLeases& leases, const HolderOptions& options);

  /// Returns the replica of `key` if its lease is valid.
  [[nodiscard]] ReplicaReference find(const GrantKey& key);
  [[nodiscard]] std::optional<OwnershipGroup> find_lower_bound(InodeId directory) const;
  [[nodiscard]] GroupReplicas find_groups(InodeId inode);
  /// Adds `replica` under the current lease of `shard`, in place of any other replica of its key.
  void insert(ShardId shard, const ReplicaReference& replica);
  /// Revokes the client grants on the key, and erases, retains or narrows its replica.
  void recall(ShardId shard, const Recall& recall);

  /// Grants `replica` to the client if possible. The value must be the next message to that client.
  [[nodiscard]] bool grant_to_client(LeasedClient& client, const ReplicaReference& replica);
  /// Returns the earliest end of a replica lease that has client grants.
  [[nodiscard]] TimePoint get_client_lease_limit() const;

  [[nodiscard]] ReplicaSet& get_set(ShardId shard) { return *sets_.at(std::to_underlying(shard)); }
  /// Invalidates the replicas of `shard` at once. The sweep erases them.
  void discard_set(ShardId shard);
  /// Discards the replicas of `shard` if none was used for a while, which ends their renewals. With
  /// `keeps_client_grants`, a grant to a client that has a lease counts as a use.
  void discard_set_if_idle(ShardId shard, bool keeps_client_grants);
  /// Appends the keys of the shard's valid replicas, and of discarded ones that still have client grants.
  void append_keys(ShardId shard, std::vector<GrantKey>& keys) const;

  /// Revokes the client grants under leases that are about to end, erases discarded replicas, and evicts. It
  /// does a bounded amount of work, and schedules itself for the rest.
  void sweep();

  [[nodiscard]] std::size_t get_replica_count() const { return replicas_.get_size(); }
  [[nodiscard]] std::size_t get_client_grant_count() const { return client_grant_count_; }

 private:
  [[nodiscard]] bool is_leased(const Replica& replica) const;
  [[nodiscard]] bool is_valid(const Replica& replica) const;
  [[nodiscard]] bool is_lease_ending(const ReplicaSet& set) const;
  void mark_used(Replica& replica);
  void add_client_grant(Replica& replica, ClientGrant grant);
  void revoke_client_grants(Replica& replica);
  void erase(Replica& replica);
  void schedule_sweep();

  ServerContext context_;
  ClientLeases& leases_;
  HolderOptions options_;
  ReplicaIndex replicas_;
  std::vector<std::unique_ptr<ReplicaSet>> sets_;  ///< By shard.
  std::deque<std::unique_ptr<ReplicaSet>> discarded_sets_;
  IntrusiveList<Replica, &Replica::eviction_hook> eviction_order_;
  std::size_t client_grant_count_ = 0;
  Timer sweep_timer_;
};

}  // namespace fieldlock
