#include "client/explicit_locks.h"

#include <algorithm>

#include "fieldlock/limits.h"

namespace fieldlock::client {

std::vector<Fence> ExplicitLocks::get_fences() const {
  std::vector<Fence> fences;
  fences.reserve(entries_.size());
  for (const Entry& entry : entries_) fences.push_back(entry.fence);
  return fences;
}

bool ExplicitLocks::holds_any(InodeId inode, Groups groups) const {
  return std::ranges::any_of(entries_, [&](const Entry& entry) {
    return entry.fence.inode == inode && has_any(entry.fence.groups, groups);
  });
}

std::optional<InodeId> ExplicitLocks::find_inode(const Location& location, Groups groups) const {
  for (const Entry& entry : entries_) {
    if (entry.location.base == location.base && entry.location.path == location.path &&
        has_any(entry.fence.groups, groups)) {
      return entry.fence.inode;
    }
  }
  return std::nullopt;
}

bool ExplicitLocks::is_full() const { return entries_.size() + reservation_count_ >= max_session_lock_count; }

bool ExplicitLocks::reserve(const Target& target, Groups groups) {
  const auto is_replaced = [&](const Entry& entry) {
    return entry.fence.inode == target.inode && entry.fence.groups - groups == Groups::none;
  };
  if (is_full() && !(target.name.empty() && std::ranges::any_of(entries_, is_replaced))) return false;
  ++reservation_count_;
  return true;
}

void ExplicitLocks::insert(Entry entry) {
  // Replies may arrive in another order than the acquisitions, which the tokens record.
  for (const Entry& other : entries_) {
    if (other.fence.inode == entry.fence.inode && other.fence.token > entry.fence.token) {
      entry.fence.groups = entry.fence.groups - other.fence.groups;
    }
  }
  if (entry.fence.groups == Groups::none) return;
  erase(entry.fence.inode, entry.fence.groups);
  entries_.push_back(std::move(entry));
}

void ExplicitLocks::erase(InodeId inode, Groups groups) {
  for (Entry& entry : entries_) {
    if (entry.fence.inode == inode) entry.fence.groups = entry.fence.groups - groups;
  }
  std::erase_if(entries_, [](const Entry& entry) { return entry.fence.groups == Groups::none; });
}

}  // namespace fieldlock::client
