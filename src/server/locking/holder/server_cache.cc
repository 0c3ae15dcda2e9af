#include "server/locking/holder/server_cache.h"

#include <algorithm>

namespace fieldlock {
namespace {

/// Cached values and client grants that one sweep handles.
constexpr std::size_t max_sweep_item_count = 4096;
constexpr Duration sweep_interval = 200us;
/// A server lease with less than 1 / ending_lease_divisor of lease_duration left supports no client grants.
constexpr int ending_lease_divisor = 3;
/// A set is idle after this many lease durations without a use.
constexpr int max_unused_lease_count = 2;
/// A use does not move a cached value that is in the newest 1 / recent_use_divisor of the eviction order,
/// because a move writes to three other cached values.
constexpr std::size_t recent_use_divisor = 4;

bool is_directory_ownership(const CachedValue& cached) {
  return cached.key.group == Groups::ownership && cached.value.attributes.type == FileType::directory;
}

}  // namespace

ServerCache::ServerCache(ServerContext context, ClientLeases& leases, const HolderOptions& options)
    : context_(context), leases_(leases), options_(options) {
  for (std::uint32_t index = 0; index < context.cluster_map.shard_count; ++index) {
    sets_.push_back(std::make_unique<CachedValueSet>(CachedValueSet{static_cast<ShardId>(index)}));
  }
}

CachedValueReference ServerCache::find(const GrantKey& key) {
  CachedValueReference cached = index_.find(key);
  if (!cached || !is_valid(*cached)) return nullptr;
  mark_used(*cached);
  return cached;
}

void ServerCache::insert(ShardId shard, const CachedValueReference& cached) {
  if (const CachedValueReference previous = index_.find(cached->key)) erase(*previous);
  index_.insert(cached->key, cached);
  cached->set = &get_set(shard);
  cached->set->ungranted.push_back(*cached);
  mark_used(*cached);
  if (index_.get_size() > options_.max_cached_value_count) erase(eviction_order_.front());
}

std::optional<OwnershipGroup> ServerCache::find_lower_bound(InodeId directory) const {
  const CachedValueReference cached = index_.find(GrantKey::for_group(directory, Groups::ownership));
  if (!cached || !cached->is_lower_bound || !is_leased(*cached)) return std::nullopt;
  return cached->value.attributes.ownership;
}

void ServerCache::recall(ShardId shard, const Recall& recall) {
  const CachedValueReference found = index_.find(recall.key);
  if (!found || found->set->shard != shard) return;
  CachedValue& cached = *found;
  if (recall.retains_value) {
    revoke_client_grants(cached);
    cached.retained_since = context_.scheduler.get_time();
  } else if (recall.kept_permissions && is_leased(cached) && cached.value.attributes.ownership) {
    context_.counters.record("session.replica_narrowed");
    const CachedValueReference bound = make_cached_value(recall.key);
    bound->is_lower_bound = true;
    bound->value = cached.value;
    bound->value.attributes.ownership->mode &=
        static_cast<std::uint16_t>(*recall.kept_permissions | ~access_bits);
    insert(shard, bound);
  } else {
    erase(cached);
  }
}

bool ServerCache::grant_to_client(LeasedClient& client, const CachedValueReference& cached) {
  if (!cached || !is_valid(*cached) || cached->retained_since || is_lease_ending(*cached->set)) return false;
  if (client_grant_count_ >= options_.max_client_grant_count) {
    // Evicting here could revoke a key of the same reply before the client receives its grant.
    schedule_sweep();
    return false;
  }
  if (!leases_.prepare_grant(client, cached->set->expiry)) return false;
  add_client_grant(*cached, {client.connection, client.lease.epoch});
  return true;
}

std::optional<ShardId> ServerCache::accept_return(const LeasedClient& client, const GrantKey& key) {
  const CachedValueReference cached = index_.find(key);
  if (!cached) return std::nullopt;
  std::vector<ClientGrant>& grants = cached->client_grants;
  const auto grant = std::ranges::lower_bound(grants, client.connection, {}, &ClientGrant::connection);
  if (grant == grants.end() || grant->connection != client.connection) return std::nullopt;
  grants.erase(grant);
  --client_grant_count_;
  if (!grants.empty()) return std::nullopt;
  cached->set_hook.unlink();
  cached->set->ungranted.push_back(*cached);
  const ShardId shard = cached->set->shard;
  // The creates in a directory need its ownership until the end of the recall.
  if (!is_valid(*cached) || is_directory_ownership(*cached) || leases_.is_revoking({shard, key}))
    return std::nullopt;
  erase(*cached);
  return shard;
}

TimePoint ServerCache::get_client_lease_limit() const {
  TimePoint limit = TimePoint::max();
  const auto apply_limit = [&](const std::unique_ptr<CachedValueSet>& set) {
    if (!set->granted.empty()) limit = std::min(limit, set->expiry);
  };
  std::ranges::for_each(sets_, apply_limit);
  std::ranges::for_each(discarded_sets_, apply_limit);
  return limit;
}

void ServerCache::discard_set(ShardId shard) {
  std::unique_ptr<CachedValueSet>& set = sets_.at(std::to_underlying(shard));
  if (set->is_empty()) return;
  context_.counters.record("session.replicas_discarded");
  set->is_discarded = true;
  discarded_sets_.push_back(std::exchange(set, std::make_unique<CachedValueSet>(CachedValueSet{shard})));
  schedule_sweep();
}

void ServerCache::discard_set_if_idle(ShardId shard, bool keeps_client_grants) {
  CachedValueSet& set = get_set(shard);
  const TimePoint time = context_.scheduler.get_time();
  if (set.is_empty() ||
      time < set.last_use_time + max_unused_lease_count * context_.cluster_map.lease_duration)
    return;
  const auto has_holder = [&](const CachedValue& cached) {
    return std::ranges::any_of(cached.client_grants, [&](const ClientGrant& grant) {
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

void ServerCache::append_keys(ShardId shard, std::vector<GrantKey>& keys) const {
  const auto append_list = [&](const auto& values) {
    for (const CachedValue& cached : values) keys.push_back(cached.key);
  };
  append_list(sets_.at(std::to_underlying(shard))->granted);
  append_list(sets_.at(std::to_underlying(shard))->ungranted);
  for (const auto& set : discarded_sets_) {
    if (set->shard == shard) append_list(set->granted);
  }
}

void ServerCache::sweep() {
  std::size_t item_count = 0;
  const auto take_item = [&](const CachedValue& cached) {
    if (item_count >= max_sweep_item_count) return false;
    item_count += 1 + cached.client_grants.size();
    return true;
  };
  const auto revoke_set = [&](CachedValueSet& set) {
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

bool ServerCache::is_valid(const CachedValue& cached) const {
  return !cached.is_lower_bound && is_leased(cached);
}

bool ServerCache::is_leased(const CachedValue& cached) const {
  return cached.set != nullptr && !cached.set->is_discarded &&
         context_.scheduler.get_time() < cached.set->expiry;
}

bool ServerCache::is_lease_ending(const CachedValueSet& set) const {
  return set.expiry <
         context_.scheduler.get_time() + context_.cluster_map.lease_duration / ending_lease_divisor;
}

void ServerCache::mark_used(CachedValue& cached) {
  cached.set->last_use_time = context_.scheduler.get_time();
  if (cached.eviction_hook.is_linked() &&
      last_eviction_sequence_ - cached.eviction_sequence < index_.get_size() / recent_use_divisor) {
    return;
  }
  cached.eviction_sequence = ++last_eviction_sequence_;
  cached.eviction_hook.unlink();
  eviction_order_.push_back(cached);
}

void ServerCache::add_client_grant(CachedValue& cached, ClientGrant grant) {
  std::vector<ClientGrant>& grants = cached.client_grants;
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
  cached.set_hook.unlink();
  cached.set->granted.push_back(cached);
}

void ServerCache::revoke_client_grants(CachedValue& cached) {
  const std::vector<ClientGrant> grants = std::exchange(cached.client_grants, {});
  client_grant_count_ -= grants.size();
  if (is_directory_ownership(cached))
    context_.counters.get("session.revoked_directory_ownership_grants") += std::ranges::count_if(
        grants, [&](const ClientGrant& grant) { return leases_.find_holder(grant) != nullptr; });
  leases_.revoke({cached.set->shard, cached.key}, grants, cached.set->expiry);
  cached.set_hook.unlink();
  cached.set->ungranted.push_back(cached);
}

void ServerCache::erase(CachedValue& cached) {
  revoke_client_grants(cached);
  cached.set_hook.unlink();
  cached.eviction_hook.unlink();
  cached.set = nullptr;
  const GrantKey key = cached.key;
  index_.erase(key);
}

void ServerCache::schedule_sweep() {
  if (!sweep_timer_.is_pending()) sweep_timer_ = {context_.scheduler, sweep_interval, [this] { sweep(); }};
}

}  // namespace fieldlock
