#include "server/session/reader.h"

#include "common/base/check.h"
#include "common/protocol/permissions.h"
#include "common/protocol/type_bits.h"

namespace fieldlock {
namespace {

/// The pause before a name is looked up a third time, and each time after that.
constexpr Duration lookup_backoff = 1ms;

/// Adds `groups` of `source` to `destination`, with the fields that all groups share.
void merge_value(InodeValue& destination, const InodeValue& source, Groups groups) {
  destination.attributes.inode = source.attributes.inode;
  destination.attributes.type = source.attributes.type;
  destination.attributes.copy_groups(source.attributes, groups);
  if (has_link_target(source.attributes.type)) destination.link_target = source.link_target;
}

/// Returns `selection` for `groups` only.
Selection narrow_selection(Selection selection, Groups groups) {
  selection.groups = selection.groups & groups;
  selection.with_xattrs = selection.with_xattrs && has_any(selection.groups, Groups::xattr);
  return selection;
}

Groups get_missing_groups(const InodeRead& read, const Selection& selection, bool is_known) {
  const Attributes& attributes = read.value.attributes;
  return (selection.groups & (is_known ? get_applicable_groups(attributes.type) : Groups::all)) -
         attributes.get_groups();
}

/// Moves from `fetched`.
void merge_fetch(InodeRead& read, FetchResult& fetched) {
  read.status = fetched.result.status;
  if (read.status != Status::ok) return;
  std::optional<InodeValue>& value = fetched.result.value;
  if (!value) abort_with_message("a successful read of an inode has a value");
  merge_value(read.value, *value, Groups::all);
  if (value->attributes.xattr) {
    read.value.xattrs = std::move(value->xattrs);
    read.value.partial_xattrs = std::move(value->partial_xattrs);
  }
  for (std::size_t index = 0; index < simple_groups.size(); ++index) {
    if (has_any(value->attributes.get_groups(), simple_groups.at(index))) {
      read.cached_groups.at(index) = std::move(fetched.cached_groups.at(index));
    }
  }
}

}  // namespace

Reader::Reader(ServerContext context, Router& router, ServerCache& cache, GrantHolder& holder)
    : context_(context),
      router_(router),
      cache_(cache),
      holder_(holder),
      dirstat_reads_(
          context.scheduler, SharedReads<ShardReadResult>::Sharing::next,
          [this](InodeId inode) { return call_home_shard(inode, ShardRead{inode, {}, {Groups::dirstat}}); }),
      totals_reads_(context.scheduler, SharedReads<TotalsResult>::Sharing::next,
                    [this](InodeId inode) { return call_home_shard(inode, ShardTotals{inode}); }),
      ownership_reads_(context.scheduler, SharedReads<Status>::Sharing::current,
                       [this](InodeId inode) { return request_ownership(inode); }) {}

Task<> Reader::read_inode(InodeId inode, const Selection& selection, InodeRead& read) {
  const bool is_known = read_cached_groups(inode, selection, read);
  if (!is_known || get_missing_groups(read, selection, true) != Groups::none)
    co_await complete_read(inode, selection, is_known, read);
}

std::unique_ptr<ReservedName> Reader::make_reservation(const Target& target) {
  const NameAddress address{target.inode,
                            hash_name(context_.cluster_map.name_hash_seed, target.inode, target.name)};
  return std::make_unique<ReservedName>(router_, address, ++reservation_count_);
}

Task<> Reader::read_name(const Target& target, const Selection& selection, NameRead& read,
                         const ReservedName* reservation) {
  const std::uint64_t name_hash = hash_name(context_.cluster_map.name_hash_seed, target.inode, target.name);
  read.cached = cache_.find(GrantKey::for_name(target.inode, name_hash));
  if (read.cached && (read.cached->name != target.name || reservation != nullptr)) read.cached = nullptr;
  InodeRead& inode = read.inode;
  std::unique_ptr<ReservedName> own_reservation;
  for (bool is_retry = false;; is_retry = true) {
    bool is_known = false;
    if (read.cached) {
      is_known = read_binding(read.cached->binding, selection, inode);
    } else {
      const auto lookup = holder_.fetch(target, narrow_selection(selection, Groups::simple),
                                        reservation != nullptr ? reservation->get_id() : 0);
      is_known = accept_lookup(co_await lookup.wait_in_place(), selection, read);
    }
    if (inode.status != Status::ok) co_return;
    if (!is_known || get_missing_groups(inode, selection, true) != Groups::none)
      co_await complete_read(inode.value.attributes.inode, selection, is_known, inode,
                             !read.cached && inode.value.attributes.type != FileType::directory);
    if (inode.status != Status::stale) co_return;
    // The inode no longer exists, and the name may have been bound to another.
    read = {};
    context_.counters.record("session.inode_vanished_after_lookup");
    if (is_retry) co_await sleep_for(context_.scheduler, lookup_backoff);
    // The inode of a reserved name vanishes only if the reservation times out, or a failover or split ends
    // it.
    own_reservation = make_reservation(target);
    reservation = own_reservation.get();
  }
}

bool Reader::read_binding(const std::optional<Binding>& binding, const Selection& selection,
                          InodeRead& read) {
  if (!binding) {
    read.status = Status::not_found;
    return false;
  }
  read.value.attributes.inode = binding->inode;
  read.value.attributes.type = binding->type;
  return read_cached_groups(binding->inode, selection, read) || !has_link_target(binding->type);
}

bool Reader::accept_lookup(FetchResult& fetched, const Selection& selection, NameRead& read) {
  read.cached = std::move(fetched.cached_name);
  read.inode.status = fetched.result.status;
  if (read.inode.status != Status::ok) return false;
  if (!fetched.result.value) return read_binding(fetched.result.binding, selection, read.inode);
  merge_fetch(read.inode, fetched);
  return true;
}

NameRead Reader::accept_mutation_read(ShardId shard, Target target, ReturnedKeys::Position position,
                                      ShardReadResult&& result) {
  FetchResult fetched = holder_.record_grants(shard, std::move(target), position, std::move(result));
  NameRead read{.cached = std::move(fetched.cached_name)};
  merge_fetch(read.inode, fetched);
  return read;
}

bool Reader::has_cached_access(InodeId directory, const Credentials& credentials, std::uint32_t access_mask) {
  const CachedValueReference cached = cache_.find(GrantKey::for_group(directory, Groups::ownership));
  if (!cached) return false;
  const Attributes& attributes = cached->value.attributes;
  return attributes.type == FileType::directory && attributes.ownership &&
         has_access(credentials, FileType::directory, *attributes.ownership, access_mask);
}

Task<InodeRead> Reader::read_directory(InodeId directory, const Credentials& credentials,
                                       std::uint32_t access_mask) {
  const Selection selection{Groups::ownership};
  InodeRead read;
  const bool is_known = read_cached_groups(directory, selection, read);
  const std::optional<OwnershipGroup>& ownership = read.value.attributes.ownership;
  if (!ownership) {
    const std::optional<OwnershipGroup> bound = find_ownership_lower_bound(directory);
    if (bound && has_access(credentials, FileType::directory, *bound, access_mask)) co_return read;
    co_await complete_read(directory, selection, is_known, read);
  }
  if (read.status != Status::ok) co_return read;
  if (read.value.attributes.type != FileType::directory) {
    read.status = Status::not_directory;
  } else if (!ownership || !has_access(credentials, FileType::directory, *ownership, access_mask)) {
    read.status = Status::access_denied;
  }
  co_return read;
}

std::optional<OwnershipGroup> Reader::find_ownership(InodeId directory) {
  const CachedValueReference cached = cache_.find(GrantKey::for_group(directory, Groups::ownership));
  return cached ? cached->value.attributes.ownership : std::nullopt;
}

bool Reader::is_cached_non_directory(InodeId inode) {
  const CachedValueReference cached = cache_.find(GrantKey::for_group(inode, Groups::ownership));
  return cached && cached->value.attributes.type != FileType::directory;
}

std::optional<OwnershipGroup> Reader::find_ownership_lower_bound(InodeId directory) {
  const std::optional<OwnershipGroup> bound = cache_.find_lower_bound(directory);
  if (bound && bounded_directories_.insert(directory).second) tasks_.spawn(replace_lower_bound(directory));
  return bound;
}

Task<> Reader::replace_lower_bound(InodeId directory) {
  co_await ownership_reads_.read(directory);
  bounded_directories_.erase(directory);
}

Task<> Reader::fetch_ownership(InodeId directory) { co_await ownership_reads_.read(directory); }

Task<Status> Reader::request_ownership(InodeId directory) {
  const Target target{directory};
  co_return (co_await holder_.fetch(target, {Groups::ownership})).result.status;
}

bool Reader::read_cached_groups(InodeId inode, const Selection& selection, InodeRead& read) {
  bool is_known = false;
  for (std::size_t index = 0; index < simple_groups.size(); ++index) {
    const Groups group = simple_groups.at(index);
    if (is_known && !has_any(selection.groups, group)) continue;
    CachedValueReference cached = cache_.find(GrantKey::for_group(inode, group));
    if (!cached) continue;
    is_known = true;
    const bool is_used = is_usable(*cached, selection);
    merge_value(read.value, cached->value, is_used ? cached->key.group : Groups::none);
    if (!is_used) continue;
    if (selection.with_xattrs && cached->key.group == Groups::xattr) read.value.xattrs = cached->value.xattrs;
    read.cached_groups.at(index) = std::move(cached);
  }
  return is_known;
}

bool Reader::is_usable(const CachedValue& cached, const Selection& selection) const {
  if (!has_any(selection.groups, cached.key.group)) return false;
  if (cached.key.group == Groups::xattr && selection.with_xattrs && !cached.value.xattrs) return false;
  // If the writer gave up or its authority failed, only a new grant makes the cached value grantable again.
  return !cached.retained_since ||
         context_.scheduler.get_time() < *cached.retained_since + 2 * context_.cluster_map.lease_duration;
}

Task<> Reader::complete_read(InodeId inode, const Selection& selection, bool is_known, InodeRead& read,
                             bool follows_lookup) {
  const Groups missing_groups = get_missing_groups(read, selection, is_known);
  if (has_any(missing_groups, Groups::simple) || (!is_known && missing_groups == Groups::none)) {
    Selection missing = narrow_selection(selection, missing_groups & Groups::simple);
    const auto fetch = follows_lookup && !selection.is_prefetch
                           ? holder_.fetch_after_lookup(inode, std::move(missing))
                           : holder_.fetch({inode}, std::move(missing));
    merge_fetch(read, co_await fetch.wait_in_place());
    is_known = true;
  }
  if (read.status == Status::ok && has_any(get_missing_groups(read, selection, is_known), Groups::dirstat))
    co_await add_statistics(inode, read);
}

Task<> Reader::add_statistics(InodeId directory, InodeRead& read) {
  FetchResult fetched{co_await dirstat_reads_.read(directory)};
  merge_fetch(read, fetched);
}

}  // namespace fieldlock
