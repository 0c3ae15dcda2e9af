#include "server/locking/holder/grant_holder.h"

#include <algorithm>

#include "common/base/overloaded.h"

namespace fieldlock {
namespace {

constexpr int renewal_count_per_lease = 10;
constexpr int large_cluster_renewal_count_per_lease = 5;
/// With leases from more shards than this, client grants keep no unused cached values. That bounds the
/// renewals.
constexpr std::size_t max_idle_leased_shard_count = 256;
/// Larger xattrs are read from the authority each time, which bounds the size of a cached value.
constexpr std::size_t max_cached_xattr_bytes = 2048;

bool are_xattrs_cacheable(const std::vector<Xattr>& xattrs) {
  std::size_t byte_count = 0;
  for (const Xattr& xattr : xattrs) byte_count += sizeof(Xattr) + xattr.name.size() + xattr.value.size();
  return byte_count <= max_cached_xattr_bytes;
}

}  // namespace

GrantHolder::GrantHolder(ServerContext context, Router& router, const HolderOptions& options,
                         ClientChannel* clients)
    : context_(context),
      router_(router),
      leases_(context, clients, options.max_immediate_holder_count,
              [this] { return cache_.get_client_lease_limit(); }),
      cache_(context, leases_, options),
      start_time_(context.scheduler.get_time()),
      shards_(context.cluster_map.shard_count),
      recalls_(context, std::bind_front(&GrantHolder::handle_recall, this)) {
  schedule_renewal();
}

Router::Pending<FetchResult> GrantHolder::fetch(const Target& target, Selection selection,
                                                std::uint64_t reservation_id) {
  Router::Address address = get_home_shard(target.inode);
  if (!target.name.empty()) address = NameAddress{target.inode, make_name_key(target).name_hash};
  const Future<FetchResult> future{context_.scheduler};
  const std::uint64_t id =
      router_.send(address,
                   ShardRead{target.inode, target.name, std::move(selection), context_.scheduler.get_time(),
                             reservation_id, false, /*is_forwardable=*/true},
                   [this, future, target = target, position = get_return_position()](
                       ShardId shard, ShardReplyBody&& body) mutable {
                     future.set(record_grants(shard, std::move(target), position,
                                              std::get<ShardReadResult>(std::move(body))));
                   });
  return {router_, id, future};
}

Router::Pending<FetchResult> GrantHolder::fetch_after_lookup(InodeId inode, Selection selection) {
  const Future<FetchResult> future{context_.scheduler};
  const std::uint64_t id =
      router_.send(get_home_shard(inode),
                   ShardRead{.inode = inode, .selection = std::move(selection), .follows_lookup = true},
                   [future](ShardId /*shard*/, ShardReplyBody&& body) {
                     future.set({std::get<ShardReadResult>(std::move(body))});
                   });
  return {router_, id, future};
}

void GrantHolder::receive(Peer sender, const HolderMessage& message) {
  if (std::to_underlying(message.shard) >= shards_.size()) return;
  ShardLease& state = shards_[std::to_underlying(message.shard)];
  router_.update_leader(message.shard, sender.server, message.term);
  const bool is_addressee = std::holds_alternative<Announcement>(message.body) ||
                            message.incarnation == context_.mesh.get_self().incarnation;
  if (!is_addressee || message.term < state.term) return;
  if (message.term != state.term || std::holds_alternative<Announcement>(message.body)) recalls_.drain();
  state.term = message.term;
  std::visit(Overloaded{
                 [](const WriterRecall& /*recall*/) {},
                 [](const PresenceQuery& /*query*/) {},
                 [&](const Announcement& /*announcement*/) {
                   send_reassertion(sender.server, message.shard, message.term);
                 },
                 [&](const ServerLease& lease) { adopt_lease(message.shard, lease); },
                 [&](const Recall& recall) {
                   // The recall of a file with few holders must not wait behind a storm.
                   const CachedValueReference cached = cache_.find(recall.key);
                   if (cached && cached->client_grants.size() > leases_.get_max_immediate_holder_count())
                     return recalls_.add(sender, message, cached->client_grants.size());
                   handle_recall(sender, message);
                 },
             },
             message.body);
}

void GrantHolder::handle_recall(Peer sender, const HolderMessage& message) {
  const auto& recall = std::get<Recall>(message.body);
  cache_.recall(message.shard, recall);
  leases_.acknowledge_recall({message.shard, recall.key}, {sender.server, message.term, recall.recall_id});
}

bool GrantHolder::adopt_lease(ShardId shard, const ServerLease& lease) {
  ShardLease& state = shards_[std::to_underlying(shard)];
  if (lease.term < state.term || is_releasing_leases_) return false;
  const bool is_same_term = lease.term == state.lease_term;
  const bool is_extension = is_same_term && lease.epoch == state.lease_epoch;
  if (!is_extension) recalls_.drain();
  discard_if_lapsed(shard);
  if (!is_extension && (is_same_term || !lease.keeps_reasserted)) cache_.discard_set(shard);
  state = {lease.term, lease.term, lease.epoch};
  CachedValueSet& set = cache_.get_set(shard);
  const TimePoint expiry = lease.sent_time + subtract_drift(lease.duration);
  // The reply to a slow read carries an old sent_time, and does not withdraw a later renewal.
  set.expiry = is_extension ? std::max(set.expiry, expiry) : expiry;
  return context_.scheduler.get_time() < set.expiry;
}

void GrantHolder::discard_if_lapsed(ShardId shard) {
  if (cache_.get_set(shard).expiry <= context_.scheduler.get_time()) cache_.discard_set(shard);
}

GrantKey GrantHolder::make_name_key(const Target& target) const {
  return GrantKey::for_name(target.inode,
                            hash_name(context_.cluster_map.name_hash_seed, target.inode, target.name));
}

FetchResult GrantHolder::record_grants(ShardId shard, Target target, ReturnedKeys::Position position,
                                       ShardReadResult&& reply) {
  FetchResult fetched{std::move(reply)};
  const ShardReadResult& result = fetched.result;
  if (!result.lease || !adopt_lease(shard, *result.lease)) return fetched;
  if (result.is_name_granted) {
    if (const GrantKey key = make_name_key(target); returned_keys_.permits_grant(key, position))
      fetched.cached_name = record_name(shard, key, std::move(target.name), result.binding);
  }
  if (!result.value) return fetched;
  const Attributes& attributes = result.value->attributes;
  for (std::size_t index = 0; index < simple_groups.size(); ++index) {
    const Groups group = simple_groups.at(index);
    if (!has_any(result.value->granted & attributes.get_groups(), group) ||
        !returned_keys_.permits_grant(GrantKey::for_group(attributes.inode, group), position))
      continue;
    fetched.cached_groups.at(index) =
        record_group(shard, *result.value, group, has_any(result.retained_only, group));
  }
  return fetched;
}

void GrantHolder::accept_return(const LeasedClient& client, const GrantReturn& grant_return) {
  absl::btree_map<ShardId, GrantReturn> shard_returns;
  for (const GrantKey& key : grant_return.keys) {
    const std::optional<ShardId> shard = cache_.accept_return(client, key);
    if (!shard) continue;
    returned_keys_.record_return(key);
    shard_returns[*shard].keys.push_back(key);
  }
  // It leaves with the client's mutation, if that goes to the same server.
  for (auto& [shard, shard_return] : shard_returns) {
    context_.mesh.send(router_.get_leader(shard), Channel::issuer,
                       IssuerMessage{shard, shards_[std::to_underlying(shard)].term, std::move(shard_return)},
                       Urgency::deferred);
  }
}

CachedValueReference GrantHolder::record_name(ShardId shard, const GrantKey& key, std::string name,
                                              std::optional<Binding> binding) {
  CachedValueReference cached = cache_.find(key);
  if (cached && cached->set->shard == shard) {
    // Of two names with one hash, only the first is cached.
    return cached->name == name ? cached : nullptr;
  }
  cached = make_cached_value(key);
  cached->name = std::move(name);
  cached->binding = binding;
  cache_.insert(shard, cached);
  return cached;
}

CachedValueReference GrantHolder::record_group(ShardId shard, const InodeValue& value, Groups group,
                                               bool is_retained_only) {
  const GrantKey key = GrantKey::for_group(value.attributes.inode, group);
  // A valid cached value has the same value, because a write would have recalled it.
  CachedValueReference cached = cache_.find(key);
  if (!cached) {
    cached = make_cached_value(key);
    cached->value.link_target = value.link_target;
    cached->value.attributes.inode = value.attributes.inode;
    cached->value.attributes.type = value.attributes.type;
    cached->value.attributes.copy_groups(value.attributes, group);
    cache_.insert(shard, cached);
  }
  if (group == Groups::xattr && value.xattrs && are_xattrs_cacheable(*value.xattrs)) {
    cached->value.xattrs = value.xattrs;
  }
  cached->retained_since = is_retained_only ? std::optional{context_.scheduler.get_time()} : std::nullopt;
  return cached;
}

void GrantHolder::send_reassertion(ServerId leader, ShardId shard, Term term) {
  const TimePoint now = context_.scheduler.get_time();
  const TimePoint earlier_lease_end = start_time_ + add_drift(context_.cluster_map.lease_duration);
  Reassertion reassertion{
      now, {}, std::max(earlier_lease_end, now) - now, context_.mesh.get_layout().loop_count};
  discard_if_lapsed(shard);
  cache_.append_keys(shard, reassertion.keys);
  leases_.append_revoked_keys(shard, reassertion.keys);
  std::ranges::sort(reassertion.keys);
  reassertion.keys.erase(std::ranges::unique(reassertion.keys).begin(), reassertion.keys.end());
  if (!reassertion.keys.empty()) context_.counters.record("session.keys_reasserted");
  context_.mesh.send(leader, Channel::issuer, IssuerMessage{shard, term, std::move(reassertion)});
}

void GrantHolder::renew_leases() {
  const bool keeps_client_grants = std::exchange(leased_shard_count_, 0) <= max_idle_leased_shard_count;
  for (std::size_t index = 0; index < shards_.size(); ++index) {
    const auto shard = static_cast<ShardId>(index);
    discard_if_lapsed(shard);
    cache_.discard_set_if_idle(shard, keeps_client_grants);
    if (cache_.get_set(shard).is_empty() && !leases_.has_revocations(shard)) continue;
    ++leased_shard_count_;
    context_.mesh.send_within(
        context_.cluster_map.get_renewal_deferral(), router_.get_leader(shard), Channel::issuer,
        IssuerMessage{shard, shards_[index].term, ServerLeaseRenewal{context_.scheduler.get_time()}});
  }
  cache_.sweep();
  schedule_renewal();
}

void GrantHolder::release_leases() {
  is_releasing_leases_ = true;
  recalls_.drain();
  for (std::size_t index = 0; index < shards_.size(); ++index) {
    const auto shard = static_cast<ShardId>(index);
    cache_.discard_set(shard);
    std::vector<GrantKey> granted_keys;
    cache_.append_keys(shard, granted_keys);
    if (shards_[index].lease_term == Term{} || !granted_keys.empty() || leases_.has_revocations(shard))
      continue;
    context_.mesh.send(router_.get_leader(shard), Channel::issuer,
                       IssuerMessage{shard, shards_[index].term, ServerLeaseRelease{}});
  }
}

void GrantHolder::schedule_renewal() {
  const ClusterMap& cluster_map = context_.cluster_map;
  const int count = cluster_map.is_large() ? large_cluster_renewal_count_per_lease : renewal_count_per_lease;
  renewal_timer_ = {context_.scheduler, cluster_map.lease_duration / count, [this] { renew_leases(); }};
}

}  // namespace fieldlock
