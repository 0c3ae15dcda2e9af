#pragma once

#include <array>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/base/intrusive_list.h"
#include "common/protocol/shard_reads.h"
#include "server/locking/holder/cache_index.h"
#include "server/locking/holder/client_leases.h"
#include "server/locking/holder/holder_options.h"

namespace fieldlock {

/// In the order of simple_groups.
using CachedGroups = std::array<CachedValueReference, simple_groups.size()>;

/// The cached values under one uninterrupted lease from a shard.
struct CachedValueSet {
  ShardId shard{};
  TimePoint expiry = TimePoint::min();
  TimePoint last_use_time;
  bool is_discarded = false;
  IntrusiveList<CachedValue, &CachedValue::set_hook> granted;  ///< Those with client grants.
  IntrusiveList<CachedValue, &CachedValue::set_hook> ungranted;

  [[nodiscard]] bool is_empty() const { return granted.empty() && ungranted.empty(); }
};

/// This server's cached values, and the client grants that were issued from them. Erasing a cached value
/// revokes them.
class ServerCache {
 public:
  ServerCache(ServerContext context, ClientLeases& leases, const HolderOptions& options);

  /// Returns the cached value of `key` if its lease is valid.
  [[nodiscard]] CachedValueReference find(const GrantKey& key);
  [[nodiscard]] std::optional<OwnershipGroup> find_lower_bound(InodeId directory) const;
  /// Adds `cached` under the current lease of `shard`, in place of any other cached value of its key.
  void insert(ShardId shard, const CachedValueReference& cached);
  /// Revokes the client grants on the key, and erases, retains or narrows its cached value.
  void recall(ShardId shard, const Recall& recall);

  /// Grants `cached` to the client if possible. The value must be the next message to that client.
  [[nodiscard]] bool grant_to_client(LeasedClient& client, const CachedValueReference& cached);
  /// Ends the grant of `client` on `key`. If no other client can use the key, erases its cached value and
  /// returns the shard that has granted that.
  [[nodiscard]] std::optional<ShardId> accept_return(const LeasedClient& client, const GrantKey& key);
  /// Returns the earliest end of a server lease that has client grants.
  [[nodiscard]] TimePoint get_client_lease_limit() const;

  [[nodiscard]] CachedValueSet& get_set(ShardId shard) { return *sets_.at(std::to_underlying(shard)); }
  /// Invalidates the cached values of `shard` at once. The sweep erases them.
  void discard_set(ShardId shard);
  /// Discards the cached values of `shard` if none was used for a while, which ends their renewals. With
  /// `keeps_client_grants`, a grant to a client that has a lease counts as a use.
  void discard_set_if_idle(ShardId shard, bool keeps_client_grants);
  /// Appends the keys of the shard's valid cached values, and of discarded ones that still have client
  /// grants.
  void append_keys(ShardId shard, std::vector<GrantKey>& keys) const;

  /// Revokes the client grants under leases that are about to end, erases discarded cached values, and
  /// evicts. It does a bounded amount of work, and schedules itself for the rest.
  void sweep();

  [[nodiscard]] std::size_t get_cached_value_count() const { return index_.get_size(); }
  [[nodiscard]] std::size_t get_client_grant_count() const { return client_grant_count_; }

 private:
  [[nodiscard]] bool is_leased(const CachedValue& cached) const;
  [[nodiscard]] bool is_valid(const CachedValue& cached) const;
  [[nodiscard]] bool is_lease_ending(const CachedValueSet& set) const;
  void mark_used(CachedValue& cached);
  void add_client_grant(CachedValue& cached, ClientGrant grant);
  void revoke_client_grants(CachedValue& cached);
  void erase(CachedValue& cached);
  void schedule_sweep();

  ServerContext context_;
  ClientLeases& leases_;
  HolderOptions options_;
  CacheIndex index_;
  std::vector<std::unique_ptr<CachedValueSet>> sets_;  ///< By shard.
  std::deque<std::unique_ptr<CachedValueSet>> discarded_sets_;
  IntrusiveList<CachedValue, &CachedValue::eviction_hook> eviction_order_;
  std::uint64_t last_eviction_sequence_ = 0;
  std::size_t client_grant_count_ = 0;
  Timer sweep_timer_;
};

}  // namespace fieldlock
