#include "client/grant_cache.h"

#include <mutex>

#include "common/protocol/cluster_map.h"
#include "common/protocol/xattr_selection.h"

namespace fieldlock::client {
namespace {

constexpr std::size_t bytes_per_weight_unit = 256;

bool has_granted_group(const std::optional<InodeValue>& value) {
  return value && value->granted != Groups::none;
}

bool is_directory(const CachedName& name) {
  return name.binding && name.binding->type == FileType::directory;
}

bool has_directory_ownership(const InodeValue& value, Groups groups) {
  return value.attributes.type == FileType::directory && has_any(value.granted & groups, Groups::ownership);
}

}  // namespace

const CachedName* GrantCache::find_name(InodeId directory, std::string_view name) const {
  const auto position = names_.find(NameKey{directory, hash_name(name_hash_seed_, directory, name)});
  return position != names_.end() && position->second.value.name == name ? &position->second.value : nullptr;
}

const InodeValue* GrantCache::find_inode(InodeId inode) const {
  const auto position = inodes_.find(inode);
  return position != inodes_.end() ? &position->second.value : nullptr;
}

void GrantCache::reset() {
  const std::scoped_lock hold{lock_};
  clear();
  lease_expiry_ = TimePoint::min();
}

void GrantCache::set_name_hash_seed(std::uint64_t name_hash_seed) {
  const std::scoped_lock hold{lock_};
  name_hash_seed_ = name_hash_seed;
}

void GrantCache::update_lease(const LeaseUpdate& update, TimePoint now) {
  const std::scoped_lock hold{lock_};
  if (!is_lease_valid(now) || update.lease_epoch != lease_epoch_) clear();
  lease_epoch_ = update.lease_epoch;
  lease_expiry_ = update.sent_time + subtract_drift(update.duration);
}

void GrantCache::insert_lookup(InodeId directory, const std::string& name, const auto& result,
                               ReturnedKeys::Position position) {
  if (result.is_name_granted && !name.empty() &&
      (result.status == Status::ok || result.status == Status::not_found)) {
    const GrantKey key = make_name_key(directory, name);
    if (returned_keys_.permits_grant(key, position)) insert_name(key, name, result.value);
  }
  if (has_granted_group(result.value)) insert_inode(*result.value, position);
}

void GrantCache::insert(const Target& target, std::span<const PathStep> further_steps,
                        const ReadResult& result, ReturnedKeys::Position position, TimePoint now) {
  const bool may_have_grants = result.is_name_granted || has_granted_group(result.directory) ||
                               has_granted_group(result.value) || !result.further_results.empty();
  if (!is_lease_valid(now) || !may_have_grants) return;
  const std::scoped_lock hold{lock_};
  if (has_granted_group(result.directory)) insert_inode(*result.directory, position);
  insert_lookup(target.inode, target.name, result, position);
  const std::optional<InodeValue>* directory = &result.value;
  for (std::size_t index = 0; index < result.further_results.size(); ++index) {
    insert_lookup((*directory)->attributes.inode, further_steps[index].name, result.further_results[index],
                  position);
    directory = &result.further_results[index].value;
  }
  if (weight_ > capacity_) evict_oldest_half();
}

GrantKey GrantCache::make_name_key(InodeId directory, std::string_view name) const {
  return GrantKey::for_name(directory, hash_name(name_hash_seed_, directory, name));
}

bool GrantCache::has_grant(const GrantKey& key) const {
  if (key.group == Groups::none) return names_.contains(NameKey{key.inode, key.name_hash});
  const InodeValue* value = find_inode(key.inode);
  return value != nullptr && has_any(value->granted, key.group);
}

void GrantCache::return_grants(std::span<const GrantKey> keys) {
  revoke(keys);
  for (const GrantKey& key : keys) returned_keys_.record_return(key);
}

void GrantCache::revoke(std::span<const GrantKey> keys) {
  const std::scoped_lock hold{lock_};
  for (const GrantKey& key : keys) {
    if (key.group != Groups::none) {
      revoke_group(key.inode, key.group);
    } else if (const auto node = names_.extract(NameKey{key.inode, key.name_hash})) {
      weight_ -= node.mapped().weight;
      if (is_directory(node.mapped().value)) renew_directory_version();
    }
  }
}

void GrantCache::clear() {
  names_.clear();
  inodes_.clear();
  weight_ = 0;
  renew_directory_version();
}

void GrantCache::renew_directory_version() {
  static std::atomic<std::uint64_t> last_version = 0;
  directory_version_ = last_version.fetch_add(1, std::memory_order_relaxed) + 1;
}

void GrantCache::insert_name(const GrantKey& key, const std::string& name,
                             const std::optional<InodeValue>& value) {
  // A different name with the same hash is replaced, which drops its grant silently.
  auto& entry = names_[NameKey{key.inode, key.name_hash}];
  if (is_directory(entry.value)) renew_directory_version();
  entry.value = CachedName{.name = name};
  if (value) {
    entry.value.binding = Binding{value->attributes.inode, value->attributes.type};
    entry.value.link_target = value->link_target;
  }
  update_weight(entry, entry.value.link_target.size());
}

void GrantCache::insert_inode(const InodeValue& value, ReturnedKeys::Position position) {
  Groups groups = value.granted & value.attributes.get_groups() & Groups::simple;
  for (const Groups group : simple_groups) {
    if (has_any(groups, group) &&
        !returned_keys_.permits_grant(GrantKey::for_group(value.attributes.inode, group), position))
      groups = groups - group;
  }
  if (groups == Groups::none) return;
  auto& entry = inodes_[value.attributes.inode];
  InodeValue& cached = entry.value;
  if (has_directory_ownership(cached, groups)) renew_directory_version();
  cached.attributes.inode = value.attributes.inode;
  cached.attributes.type = value.attributes.type;
  cached.attributes.copy_groups(value.attributes, groups);
  cached.link_target = value.link_target;
  cached.granted = cached.granted | groups;
  if (has_any(groups, Groups::xattr) && value.xattrs) cached.xattrs = value.xattrs;
  if (has_any(groups, Groups::xattr)) merge_partial_xattrs(cached.partial_xattrs, value.partial_xattrs);
  update_weight(entry, count_variable_bytes(cached));
}

void GrantCache::revoke_group(InodeId inode, Groups group) {
  const auto position = inodes_.find(inode);
  if (position == inodes_.end()) return;
  InodeValue& cached = position->second.value;
  if (has_directory_ownership(cached, group)) renew_directory_version();
  cached.granted = cached.granted - group;
  if (cached.granted == Groups::none) {
    weight_ -= position->second.weight;
    inodes_.erase(position);
    return;
  }
  Attributes remaining{.inode = inode, .type = cached.attributes.type};
  remaining.copy_groups(cached.attributes, cached.granted);
  cached.attributes = remaining;
  if (!has_any(group, Groups::xattr)) return;
  cached.xattrs.reset();
  cached.partial_xattrs = {};
}

template <class Value>
void GrantCache::update_weight(Entry<Value>& entry, std::size_t byte_count) {
  weight_ -= entry.weight;
  entry.weight = 1 + (byte_count / bytes_per_weight_unit);
  entry.insertion_position = inserted_weight_;
  weight_ += entry.weight;
  inserted_weight_ += entry.weight;
}

// Eviction goes by insertion order, because recency of use would make readers write shared memory.
void GrantCache::evict_oldest_half() {
  const auto evict_if_old = [this](const auto& item) {
    if (inserted_weight_ - item.second.insertion_position <= capacity_ / 2) return false;
    weight_ -= item.second.weight;
    return true;
  };
  absl::erase_if(names_, evict_if_old);
  absl::erase_if(inodes_, evict_if_old);
  renew_directory_version();
}

}  // namespace fieldlock::client
