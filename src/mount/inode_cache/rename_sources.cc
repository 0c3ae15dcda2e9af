#include "mount/inode_cache/rename_sources.h"

#include <linux/fuse.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <utility>

#include "mount/inode_cache/saved_tables.h"

namespace fieldlock::mount {
namespace {

constexpr std::size_t min_sweep_caller_count = 4096;
/// The refusal of a dentry's revalidation only makes the kernel look the name up again.
constexpr int max_refusal_count = 2;

/// Returns false for the requests that the kernel sends in the background, and for those of a security
/// module.
bool is_outside_rename_lookups(std::uint32_t opcode) {
  switch (opcode) {
    case FUSE_ACCESS:
    case FUSE_CREATE:
    case FUSE_GETATTR:
    case FUSE_LINK:
    case FUSE_LISTXATTR:
    case FUSE_MKDIR:
    case FUSE_MKNOD:
    case FUSE_OPEN:
    case FUSE_OPENDIR:
    case FUSE_READLINK:
    case FUSE_REMOVEXATTR:
    case FUSE_RENAME:
    case FUSE_RENAME2:
    case FUSE_RMDIR:
    case FUSE_SETATTR:
    case FUSE_SETXATTR:
    case FUSE_STATFS:
    case FUSE_SYMLINK:
    case FUSE_UNLINK:
      return true;
    default:
      return false;
  }
}

bool has_exited(pid_t thread_id) { return thread_id != 0 && ::kill(thread_id, 0) != 0 && errno == ESRCH; }

}  // namespace

void RenameSources::record_request(pid_t thread_id, std::uint32_t opcode) {
  if (!is_outside_rename_lookups(opcode)) return;
  const std::scoped_lock lock{mutex_};
  const auto position = callers_.find(thread_id);
  if (position == callers_.end()) return;
  Caller& caller = position->second;
  caller.previous.has_later_request = caller.latest.has_later_request = true;
  caller.refusal_count = 0;
}

std::optional<EntryName> RenameSources::record_lookup(pid_t thread_id, const EntryName& name,
                                                      std::optional<InodeId> inode) {
  const std::scoped_lock lock{mutex_};
  if (callers_.size() >= std::max(sweep_caller_count_, min_sweep_caller_count)) {
    absl::erase_if(callers_, [](const auto& item) { return has_exited(item.first); });
    sweep_caller_count_ = 2 * callers_.size();
  }
  Caller& caller = callers_[thread_id];
  if (caller.latest.name != name) caller = {.previous = std::move(caller.latest), .latest = {name}};
  caller.latest.inode = inode;
  caller.latest.has_later_request = false;
  if (!inode || caller.previous.inode != inode || caller.previous.has_later_request ||
      caller.refusal_count == max_refusal_count)
    return std::nullopt;
  return caller.previous.name;
}

std::optional<RenamedEntry> RenameSources::find_previous_entry(pid_t thread_id) {
  const std::scoped_lock lock{mutex_};
  const auto position = callers_.find(thread_id);
  if (position == callers_.end()) return std::nullopt;
  const Lookup& previous = position->second.previous;
  if (!previous.inode || previous.has_later_request || previous.inode == position->second.latest.name.parent)
    return std::nullopt;
  return RenamedEntry{previous.name, previous.inode};
}

void RenameSources::record_refusal(pid_t thread_id) {
  const std::scoped_lock lock{mutex_};
  const auto position = callers_.find(thread_id);
  if (position == callers_.end()) return;
  position->second.latest.inode.reset();
  ++position->second.refusal_count;
}

RenamedEntry RenameSources::find_renamed_entry(pid_t thread_id, EntryName name) {
  const std::scoped_lock lock{mutex_};
  if (const auto position = callers_.find(thread_id); position != callers_.end() && thread_id != 0) {
    for (const Lookup* lookup : {&position->second.latest, &position->second.previous}) {
      if (lookup->name == name) return {std::move(name), lookup->inode.value_or(InodeId{})};
    }
  }
  return {std::move(name), std::nullopt};
}

std::vector<SavedRenameSource> RenameSources::save_state() {
  const auto save_lookup = [](const Lookup& lookup) {
    return SavedLookup{lookup.name, lookup.inode, lookup.has_later_request};
  };
  std::vector<SavedRenameSource> saved;
  const std::scoped_lock lock{mutex_};
  for (const auto& [thread_id, caller] : callers_)
    saved.push_back(
        {thread_id, save_lookup(caller.previous), save_lookup(caller.latest), caller.refusal_count});
  return saved;
}

void RenameSources::restore_state(const std::vector<SavedRenameSource>& saved) {
  const auto restore_lookup = [](const SavedLookup& lookup) {
    return Lookup{lookup.name, lookup.inode, lookup.has_later_request};
  };
  const std::scoped_lock lock{mutex_};
  for (const auto& [thread_id, previous, latest, refusal_count] : saved)
    callers_[thread_id] = {restore_lookup(previous), restore_lookup(latest), refusal_count};
}

}  // namespace fieldlock::mount
