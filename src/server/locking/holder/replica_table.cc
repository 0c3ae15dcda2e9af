#include "server/locking/holder/replica_table.h"

#include <algorithm>

namespace fieldlock {
namespace {

/// Replicas and client grants that one sweep handles.
constexpr std::size_t max_sweep_item_count = 4096;
constexpr Duration sweep_interval = 200us;
/// A replica lease with less than 1 / ending_lease_divisor of lease_duration left supports no client grants.
constexpr int ending_lease_divisor = 3;
/// A set is idle after this many lease durations without a use.
constexpr int max_unused_lease_count = 2;

}  // namespace

ReplicaTable::ReplicaTable(ServerContext context, ClientLeases& leases, const HolderOptions& options)
    : context_(context), leases_(leases), options_(options) {
  for (std::uint32_t index = 0; index < context.cluster_map.shard_count; ++index) {
    sets_.push_back(std::make_unique<ReplicaSet>(ReplicaSet{static_cast<ShardId>(index)}));
  }
}

ReplicaReference ReplicaTable::find(const GrantKey& key) {
  ReplicaReference replica = replicas_.find(key);
  if (!replica || !is_valid(*replica)) return nullptr;
  mark_used(*replica);
  return replica;
}

GroupReplicas ReplicaTable::find_groups(InodeId inode) {
  GroupReplicas groups;
  for (std::size_t index = 0; index < groups.size(); ++index)
    groups.at(index) = find(GrantKey::for_group(inode, simple_groups.at(index)));
  return groups;
}

void ReplicaTable::insert(ShardId shard, const ReplicaReference& replica) {
  if (const ReplicaReference previous = replicas_.find(replica->key)) erase(*previous);
  replicas_.insert(replica->key, replica);
  replica->set = &get_set(shard);
  replica->set->ungranted.push_back(*replica);
  mark_used(*replica);
  if (replicas_.get_size() > options_.max_replica_count) erase(eviction_order_.front());
}

std::optional<OwnershipGroup> ReplicaTable::find_lower_bound(InodeId directory) const {
  const ReplicaReference replica = replicas_.find(GrantKey::for_group(directory, Groups::ownership));
  if (!replica || !replica->is_lower_bound || !is_leased(*replica)) return std::nullopt;
  return replica->value.attributes.ownership;
}

void ReplicaTable::recall(ShardId shard, const Recall& recall) {
  const ReplicaReference found = replicas_.find(recall.key);
  if (!found || found->set->shard != shard) return;
  Replica& replica = *found;
  if (recall.retains_replica) {
    revoke_client_grants(replica);
    replica.retained_since = context_.scheduler.get_time();
  } else if (recall.kept_permissions && is_leased(replica) && replica.value.attributes.ownership) {
    context_.counters.record("session.replica_narrowed");
    const auto bound =
        std::make_shared<Replica>(Replica{.key = recall.key, .value = replica.value, .is_lower_bound = true});
    bound->value.attributes.ownership->mode &=
        static_cast<std::uint16_t>(*recall.kept_permissions | ~access_bits);
    insert(shard, bound);
  } else {
    erase(replica);
  }
}

bool ReplicaTable::grant_to_client(LeasedClient& client, const ReplicaReference& replica) {
  if (!replica || !is_valid(*replica) || replica->retained_since || is_lease_ending(*replica->set))
    return false;
  if (client_grant_count_ >= options_.max_client_grant_count) {
    // Evicting here could revoke a key of the same reply before the client receives its grant.
    schedule_sweep();
    return false;
  }
  if (!leases_.prepare_grant(client, replica->set->expiry)) return false;
  add_client_grant(*replica, {client.connection, client.lease.epoch});
  return true;
}

TimePoint ReplicaTable::get_client_lease_limit() const {
  TimePoint limit = TimePoint::max();
  const auto apply_limit = [&](const std::unique_ptr<ReplicaSet>& set) {
    if (!set->granted.empty()) limit = std::min(limit, set->expiry);
  };
  std::ranges::for_each(sets_, apply_limit);
  std::ranges::for_each(discarded_sets_, apply_limit);
  return limit;
}

void ReplicaTable::discard_set(ShardId shard) {
  std::unique_ptr<ReplicaSet>& set = sets_.at(std::to_underlying(shard));
  if (set->is_empty()) return;
  context_.counters.record("session.replicas_discarded");
  set->is_discarded = true;
  discarded_sets_.push_back(std::exchange(set, std::make_unique<ReplicaSet>(ReplicaSet{shard})));
  schedule_sweep();
}

void ReplicaTable::discard_set_if_idle(ShardId shard, bool keeps_client_grants) {
  ReplicaSet& set = get_set(shard);
  const TimePoint time = context_.scheduler.get_time();
  if (set.is_empty() ||
      time < set.last_use_time + max_unused_lease_count * context_.cluster_map.lease_duration)
    return;
  const auto has_holder = [&](const Replica& replica) {
    return std::ranges::any_of(replica.client_grants, [&](const ClientGrant& grant) {
      return leases_.find_holder(grant) != nullptr;
    });
  };
  if (keeps_client_grants && std::ranges::any_of(set.granted, has_holder)) {
    set.last_use_time = time;
    return;
  }
  context_.counters.record("session.idle_replicas_discarded");
  discard_set(shard);
}

void ReplicaTable::append_keys(ShardId shard, std::vector<GrantKey>& keys) const {
  const auto append_list = [&](const auto& replicas) {
    for (const Replica& replica : replicas) keys.push_back(replica.key);
  };
  append_list(sets_.at(std::to_underlying(shard))->granted);
  append_list(sets_.at(std::to_underlying(shard))->ungranted);
  for (const auto& set : discarded_sets_) {
    if (set->shard == shard) append_list(set->granted);
  }
}

void ReplicaTable::sweep() {
  std::size_t item_count = 0;
  const auto take_item = [&](const Replica& replica) {
    if (item_count >= max_sweep_item_count) return false;
    item_count += 1 + replica.client_grants.size();
    return true;
  };
  const auto revoke_set = [&](ReplicaSet& set) {
    while (!set.granted.empty() && take_item(set.granted.front())) revoke_client_grants(set.granted.front());
  };
  for (const auto& set : discarded_sets_) revoke_set(*set);
  for (const auto& set : sets_) {
    if (set->granted.empty() || !is_lease_ending(*set)) continue;
    context_.counters.record("session.revoked_under_ending_lease");
    revoke_set(*set);
  }
  for (const auto& set : discarded_sets_) {
    while (!set->ungranted.empty() && take_item(set->ungranted.front())) erase(set->ungranted.front());
  }
  std::erase_if(discarded_sets_, [](const auto& set) { return set->is_empty(); });
  const std::size_t target_grant_count =
      options_.max_client_grant_count - (options_.max_client_grant_count / 16);
  while (client_grant_count_ >= target_grant_count && !eviction_order_.empty() &&
         take_item(eviction_order_.front())) {
    erase(eviction_order_.front());
  }
  if (item_count >= max_sweep_item_count) schedule_sweep();
}

bool ReplicaTable::is_valid(const Replica& replica) const {
  return !replica.is_lower_bound && is_leased(replica);
}

bool ReplicaTable::is_leased(const Replica& replica) const {
  return replica.set != nullptr && !replica.set->is_discarded &&
         context_.scheduler.get_time() < replica.set->expiry;
}

bool ReplicaTable::is_lease_ending(const ReplicaSet& set) const {
  return set.expiry <
         context_.scheduler.get_time() + context_.cluster_map.lease_duration / ending_lease_divisor;
}

void ReplicaTable::mark_used(Replica& replica) {
  replica.set->last_use_time = context_.scheduler.get_time();
  replica.eviction_hook.unlink();
  eviction_order_.push_back(replica);
}

void ReplicaTable::add_client_grant(Replica& replica, ClientGrant grant) {
  std::vector<ClientGrant>& grants = replica.client_grants;
  if (grants.size() == grants.capacity()) {
    // The records of expired sessions go here, so that an expiry need not find them.
    client_grant_count_ -= std::erase_if(
        grants, [&](const ClientGrant& other) { return leases_.find_holder(other) == nullptr; });
    grants.reserve(2 * grants.size());
  }
  const auto position = std::ranges::lower_bound(grants, grant.connection, {}, &ClientGrant::connection);
  if (position != grants.end() && position->connection == grant.connection) {
    *position = grant;
    return;
  }
  grants.insert(position, grant);
  ++client_grant_count_;
  replica.set_hook.unlink();
  replica.set->granted.push_back(replica);
}

void ReplicaTable::revoke_client_grants(Replica& replica) {
  const std::vector<ClientGrant> grants = std::exchange(replica.client_grants, {});
  client_grant_count_ -= grants.size();
  if (replica.key.group == Groups::ownership && replica.value.attributes.type == FileType::directory)
    context_.counters.get("session.revoked_directory_ownership_grants") += std::ranges::count_if(
        grants, [&](const ClientGrant& grant) { return leases_.find_holder(grant) != nullptr; });
  leases_.revoke({replica.set->shard, replica.key}, grants, replica.set->expiry);
  replica.set_hook.unlink();
  replica.set->ungranted.push_back(replica);
}

void ReplicaTable::erase(Replica& replica) {
  revoke_client_grants(replica);
  replica.set_hook.unlink();
  replica.eviction_hook.unlink();
  replica.set = nullptr;
  const GrantKey key = replica.key;
  replicas_.erase(key);
}

void ReplicaTable::schedule_sweep() {
  if (!sweep_timer_.is_pending()) sweep_timer_ = {context_.scheduler, sweep_interval, [this] { sweep(); }};
}

}  // namespace fieldlock
