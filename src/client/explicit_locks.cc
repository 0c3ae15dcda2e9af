#include "client/explicit_locks.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "fieldlock/limits.h"

namespace fieldlock::client {
namespace {

using Entry = ExplicitLocks::Entry;

bool is_plain(const Entry& entry) { return entry.scope == LockScope{}; }

bool is_open_scope(const Entry& entry) { return !is_plain(entry) && !entry.is_ended; }

bool is_same_lock(const Fence& left, const Fence& right) {
  return left.inode == right.inode && left.token == right.token;
}

bool is_among(const Entry& entry, std::span<const Fence> fences) {
  return std::ranges::any_of(fences, [&](const Fence& fence) { return is_same_lock(fence, entry.fence); });
}

bool is_same_thread(LockScope left, LockScope right) {
  return (std::to_underlying(left) ^ std::to_underlying(right)) >> scope_counter_bit_count == 0;
}

bool has_no_groups(const Entry& entry) { return entry.fence.groups == Groups::none; }

}  // namespace

std::vector<Fence> ExplicitLocks::get_fences() const {
  std::vector<Fence> fences;
  fences.reserve(entries_.size());
  for (const Entry& entry : entries_) {
    if (!entry.is_ended) fences.push_back(entry.fence);
  }
  return fences;
}

std::vector<Fence> ExplicitLocks::get_enclosing_fences(LockScope scope) const {
  std::vector<Fence> fences;
  fences.reserve(entries_.size());
  for (const Entry& entry : entries_) {
    const bool is_enclosing =
        scope == LockScope{} ? is_plain(entry) : is_open_scope(entry) && is_same_thread(entry.scope, scope);
    fences.push_back({entry.fence.inode,
                      is_enclosing ? entry.outermost_groups & entry.fence.groups : Groups::none,
                      entry.fence.token});
  }
  return fences;
}

ExplicitLocks::Usages ExplicitLocks::get_usages() const {
  Usages usages;
  for (const Entry& entry : entries_) {
    if (is_open_scope(entry)) usages.push_back(entry.usage);
  }
  return usages;
}

void ExplicitLocks::record_lost_lock(InodeId inode, FencingToken token) {
  for (Entry& entry : entries_) {
    if (entry.fence.inode == inode && entry.fence.token == token) entry.is_lost = true;
  }
}

bool ExplicitLocks::is_full() const { return entries_.size() + reservation_count_ >= max_session_lock_count; }

bool ExplicitLocks::reserve(const Target& target, const LockOperation& lock) {
  const auto is_replaced = [&](const Entry& entry) {
    return is_plain(entry) && entry.fence.inode == target.inode &&
           entry.fence.groups - lock.groups == Groups::none;
  };
  const bool is_plain_lock = lock.replaced_holds.is_complement || !lock.replaced_holds.tokens.empty();
  // Of two concurrent requests that replace one entry, each could leave an entry.
  const bool replaces_entry = is_plain_lock && target.name.empty() &&
                              entries_.size() + reservation_count_ == max_session_lock_count &&
                              std::ranges::any_of(entries_, is_replaced);
  if (is_full() && !replaces_entry) return false;
  ++reservation_count_;
  return true;
}

void ExplicitLocks::insert(Entry entry, const HoldSelection& replaced_holds) {
  const Groups groups = entry.fence.groups;
  for (Entry& other : entries_) {
    if (!is_plain(other) || other.fence.inode != entry.fence.inode) continue;
    const bool is_listed = std::ranges::count(replaced_holds.tokens, other.fence.token) != 0;
    // Replies may arrive in another order than the acquisitions, which the tokens record.
    if (other.fence.token > entry.fence.token) {
      if (replaced_holds.is_complement) entry.fence.groups = entry.fence.groups - other.fence.groups;
    } else if (is_listed != replaced_holds.is_complement || other.is_lost) {
      other.fence.groups = other.fence.groups - groups;
    }
  }
  entries_.push_back(std::move(entry));
  std::erase_if(entries_, has_no_groups);
}

bool ExplicitLocks::holds_any(InodeId inode, Groups groups) const {
  return std::ranges::any_of(entries_, [&](const Entry& entry) {
    return is_plain(entry) && entry.fence.inode == inode && has_any(entry.fence.groups, groups);
  });
}

std::optional<InodeId> ExplicitLocks::find_inode(const Location& location, Groups groups) const {
  for (const Entry& entry : std::views::reverse(entries_)) {
    if (is_plain(entry) && entry.location.base == location.base && entry.location.path == location.path &&
        has_any(entry.fence.groups, groups)) {
      return entry.fence.inode;
    }
  }
  return std::nullopt;
}

HoldSelection ExplicitLocks::select_replaced_holds() const {
  HoldSelection selection{.is_complement = !uses_scopes_};
  for (const Entry& entry : entries_) {
    if (is_plain(entry) != selection.is_complement) selection.tokens.push_back(entry.fence.token);
  }
  return selection;
}

void ExplicitLocks::select_released_holds(InodeId inode, std::span<const Fence> fences,
                                          UnlockOperation& unlock) const {
  HoldSelection selection{.is_complement =
                              unknown_lock_count_ != 0 && acquisitions_.size() <= max_session_lock_count};
  for (const Entry& entry : entries_) {
    const bool is_released = is_plain(entry) && is_among(entry, fences);
    if (entry.fence.inode == inode && is_released != selection.is_complement)
      selection.tokens.push_back(entry.fence.token);
  }
  unlock.kept_sequences.clear();
  for (const auto& [scope, acquisition] : acquisitions_) {
    if (selection.is_complement && acquisition.sequence != 0)
      unlock.kept_sequences.push_back(acquisition.sequence);
  }
  std::ranges::sort(unlock.kept_sequences);
  unlock.released_holds = std::move(selection);
}

void ExplicitLocks::erase_plain_locks(InodeId inode, Groups groups, std::span<const Fence> fences) {
  for (Entry& entry : entries_) {
    if (is_plain(entry) && entry.fence.inode == inode && is_among(entry, fences))
      entry.fence.groups = entry.fence.groups - groups;
  }
  std::erase_if(entries_, has_no_groups);
}

void ExplicitLocks::finish_acquisition(LockScope scope) {
  const auto acquisition = acquisitions_.extract(scope);
  if (acquisition && acquisition.mapped().is_ended) end_scope(scope);
}

void ExplicitLocks::record_sequence(LockScope scope, std::uint64_t sequence) {
  if (const auto acquisition = acquisitions_.find(scope); acquisition != acquisitions_.end())
    acquisition->second.sequence = sequence;
}

void ExplicitLocks::end_scope(LockScope scope) {
  if (const auto acquisition = acquisitions_.find(scope); acquisition != acquisitions_.end())
    acquisition->second.is_ended = true;
  const auto ended = std::ranges::find(entries_, scope, &Entry::scope);
  if (ended != entries_.end()) ended->is_ended = true;
}

std::optional<InodeId> ExplicitLocks::find_unreleased_inode(LockScope scope) const {
  const auto entry = std::ranges::find(entries_, scope, &Entry::scope);
  return entry != entries_.end() && entry->is_ended ? std::optional{entry->fence.inode} : std::nullopt;
}

UnlockOperation ExplicitLocks::make_scope_release(InodeId inode) const {
  Groups open_groups = Groups::none;
  for (const Entry& entry : entries_) {
    if (is_open_scope(entry) && entry.fence.inode == inode) open_groups = open_groups | entry.fence.groups;
  }
  UnlockOperation unlock{.released_holds = {.is_complement = false}};
  for (const Entry& entry : entries_) {
    const bool is_in_use = has_any(entry.fence.groups, open_groups) && entry.usage.use_count() > 1;
    if (!entry.is_ended || entry.fence.inode != inode || is_in_use) continue;
    unlock.groups = unlock.groups | entry.fence.groups;
    unlock.released_holds.tokens.push_back(entry.fence.token);
  }
  // The hold of a Lock in flight is unknown too, and must stay. That of a later Lock has a greater token.
  if (unknown_lock_count_ != 0 && reservation_count_ == 0 &&
      unlock.released_holds.tokens.size() < max_session_lock_count)
    unlock.released_holds.tokens.emplace_back();
  return unlock;
}

void ExplicitLocks::erase_ended_scopes(InodeId inode, std::span<const FencingToken> tokens) {
  std::erase_if(entries_, [&](const Entry& entry) {
    return entry.is_ended && entry.fence.inode == inode &&
           std::ranges::find(tokens, entry.fence.token) != tokens.end();
  });
}

}  // namespace fieldlock::client
