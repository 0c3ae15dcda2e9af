#include "mount/inode_cache/anonymous_lookups.h"

#include <linux/fuse.h>

#include <algorithm>
#include <array>

namespace fieldlock::mount {
namespace {

/// The kernel sends a rename's lookups directly after one another, unless its thread is preempted.
constexpr Duration max_lookup_gap = 10s;
/// Of one inode. A lookup of a hard link checks each.
constexpr std::size_t max_name_count = 4;
constexpr std::size_t min_sweep_inode_count = 4096;

constexpr std::array<std::uint32_t, 9> directory_change_opcodes{FUSE_CREATE, FUSE_LINK,    FUSE_MKDIR,
                                                                FUSE_MKNOD,  FUSE_RENAME,  FUSE_RENAME2,
                                                                FUSE_RMDIR,  FUSE_SYMLINK, FUSE_UNLINK};

}  // namespace

// A revalidation of the target can precede its lookup.
AnonymousLookups::AnonymousLookups(Duration call_timeout) : lookup_lifetime_(call_timeout + max_lookup_gap) {}

void AnonymousLookups::record_lookup(InodeId inode, const EntryName& name, TimePoint time) {
  const std::scoped_lock lock{mutex_};
  if (lookups_.size() >= std::max(sweep_inode_count_, min_sweep_inode_count)) {
    std::erase_if(lookups_, [&](const auto& item) {
      return std::ranges::all_of(item.second,
                                 [&](const Lookup& lookup) { return is_outdated(lookup, time); });
    });
    std::map<InodeId, TimePoint> change_times;
    for (const auto& item : lookups_) {
      for (const Lookup& lookup : item.second) change_times.insert(change_times_.extract(lookup.name.parent));
    }
    change_times_ = std::move(change_times);
    sweep_inode_count_ = 2 * lookups_.size();
  }
  std::vector<Lookup>& lookups = lookups_[inode];
  std::erase_if(lookups,
                [&](const Lookup& lookup) { return lookup.name == name || is_outdated(lookup, time); });
  if (lookups.size() == max_name_count) lookups.erase(lookups.begin());
  lookups.push_back({name, time});
  change_times_.try_emplace(name.parent);
  has_lookups_ = true;
}

void AnonymousLookups::record_request(InodeId inode, std::uint32_t opcode) {
  if (!has_lookups_ || std::ranges::count(directory_change_opcodes, opcode) == 0) return;
  const std::scoped_lock lock{mutex_};
  if (const auto position = change_times_.find(inode); position != change_times_.end())
    position->second = BootClock::now();
}

auto AnonymousLookups::list_sources(InodeId inode, const EntryName& target, TimePoint time)
    -> std::vector<Lookup> {
  const std::scoped_lock lock{mutex_};
  const auto position = lookups_.find(inode);
  if (position == lookups_.end()) return {};
  std::vector<Lookup> sources;
  for (const Lookup& lookup : position->second) {
    if (lookup.name != target && !is_outdated(lookup, time)) sources.push_back(lookup);
  }
  return sources;
}

void AnonymousLookups::store_probe(InodeId inode, const Lookup& lookup) {
  const std::scoped_lock lock{mutex_};
  for (Lookup& stored : lookups_[inode]) {
    if (stored.name == lookup.name && stored.time == lookup.time) stored.probe = lookup.probe;
  }
}

void AnonymousLookups::erase_lookup(InodeId inode, const Lookup& lookup) {
  const std::scoped_lock lock{mutex_};
  std::erase_if(lookups_[inode], [&](const Lookup& stored) {
    return stored.name == lookup.name && stored.time == lookup.time;
  });
}

bool AnonymousLookups::is_outdated(const Lookup& lookup, TimePoint time) const {
  return time - lookup.time > lookup_lifetime_ || change_times_.at(lookup.name.parent) > lookup.time;
}

}  // namespace fieldlock::mount
