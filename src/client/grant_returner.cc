#include "client/grant_returner.h"

#include <algorithm>

#include "common/base/one_of.h"

namespace fieldlock::client {
namespace {

/// Covers the close and the rename of most files. The authorities would otherwise keep the keys of every new
/// file until they evict them, each with a recall.
constexpr Duration changed_inode_retention = 2s;
/// Bounds the size of a GrantReturn. It exceeds 1, so that the returns keep up with the mutations.
constexpr std::size_t max_expired_inode_count = 16;

/// Returns the group that an operation on an inode writes.
template <class Operation>
constexpr Groups get_written_group() {
  if constexpr (OneOf<Operation, ChmodOperation, ChownOperation, SetAclOperation>) return Groups::ownership;
  if constexpr (OneOf<Operation, SetSizeOperation, SetTimesOperation, ContentOperation>) return Groups::size;
  if constexpr (OneOf<Operation, SetXattrOperation, RemoveXattrOperation>) return Groups::xattr;
  return Groups::none;
}

}  // namespace

void GrantReturner::record_mutation_grants(const Target& target, InodeId inode, TimePoint now) {
  ChangedInode& changed = changed_inodes_.emplace_back(now + changed_inode_retention, inode);
  if (!target.name.empty()) changed.name = cache_.make_name_key(target.inode, target.name);
}

std::vector<GrantKey> GrantReturner::take_returned_keys(const Mutation& mutation, TimePoint now) {
  std::vector<GrantKey> keys;
  append_written_keys(mutation, keys);
  for (std::size_t count = 0; count < max_expired_inode_count && !changed_inodes_.empty() &&
                              changed_inodes_.front().return_time <= now;
       ++count) {
    const ChangedInode& changed = changed_inodes_.front();
    if (changed.name && cache_.has_grant(*changed.name)) keys.push_back(*changed.name);
    append_groups(changed.inode, Groups::simple, keys);
    changed_inodes_.pop_front();
  }
  return keys;
}

void GrantReturner::append_groups(InodeId inode, Groups groups, std::vector<GrantKey>& keys) const {
  const InodeValue* value = groups != Groups::none ? cache_.find_inode(inode) : nullptr;
  if (value == nullptr) return;
  for (const Groups group : simple_groups) {
    if (has_any(value->granted & groups, group)) keys.push_back(GrantKey::for_group(inode, group));
  }
}

void GrantReturner::append_absent_name(const Target& target, std::vector<GrantKey>& keys) const {
  const CachedName* name = cache_.find_name(target.inode, target.name);
  if (name != nullptr && !name->binding) keys.push_back(cache_.make_name_key(target.inode, target.name));
}

void GrantReturner::append_name(const Target& target, Groups directory_groups,
                                std::vector<GrantKey>& keys) const {
  const CachedName* name = cache_.find_name(target.inode, target.name);
  if (name == nullptr) return;
  keys.push_back(cache_.make_name_key(target.inode, target.name));
  if (!name->binding) return;
  append_groups(name->binding->inode,
                name->binding->type == FileType::directory ? directory_groups : Groups::simple, keys);
}

void GrantReturner::append_written_keys(const Mutation& mutation, std::vector<GrantKey>& keys) const {
  const Target& target = mutation.target;
  std::visit(
      [&]<class Operation>(const Operation& operation) {
        if constexpr (OneOf<Operation, CreateOperation, MkdirOperation, SymlinkOperation>) {
          append_absent_name(target, keys);
        } else if constexpr (OneOf<Operation, LinkOperation>) {
          append_absent_name(target, keys);
          append_groups(operation.inode, Groups::link, keys);
        } else if constexpr (OneOf<Operation, UnlinkOperation, RmdirOperation, PublishOperation>) {
          append_name(target, Groups::simple, keys);
        } else if constexpr (OneOf<Operation, RenameOperation>) {
          append_name(target, Groups::link, keys);
          append_name(operation.destination, Groups::link, keys);
        } else if (target.name.empty()) {
          append_groups(target.inode, get_written_group<Operation>(), keys);
        }
      },
      mutation.operation);
}

}  // namespace fieldlock::client
