#include "mount/inode_cache/dentry_updater.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <ranges>
#include <set>

#include "common/base/stat_numbers.h"
#include "common/protocol/permissions.h"
#include "fieldlock/limits.h"
#include "mount/fuse/errors.h"
#include "mount/fuse/mount_root.h"
#include "mount/fuse/request_loop.h"
#include "mount/fuse/request_wait.h"

namespace fieldlock::mount {
namespace {

/// Another client can move the directory again during a walk.
constexpr int max_walk_count = 3;
constexpr Duration watch_interval = 500ms;
/// A scan of /proc costs 5 us for each process of the machine. So without a working directory on the mount,
/// frequent scans end this long after the last chdir.
constexpr Duration watch_duration = 3s;
constexpr Duration idle_watch_interval = 60s;
/// Short, because an unmount waits for the call.
constexpr std::chrono::milliseconds watch_call_timeout = 2s;

/// Sends no request to any file system.
std::optional<struct statx> read_cached_status(const std::filesystem::path& path) {
  struct statx status{};
  if (::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &status) != 0) return std::nullopt;
  return status;
}

/// It is too long for any entry, so a path from getcwd that contains it leads to no other directory.
std::string make_unknown_name(InodeId directory) {
  return fmt::format("{:-<{}}", fmt::format("unknown-name-{}", std::to_underlying(directory)),
                     max_name_bytes + 1);
}

}  // namespace

bool DentryUpdater::update_dentry(InodeId directory, CallOptions options, bool needs_real_names) {
  options = prefer_root_credentials(std::move(options));
  std::vector<InodeId> displaced_directories;
  const bool is_updated = update_one_dentry(directory, options, needs_real_names, displaced_directories);
  for (std::set<InodeId> visited{directory}; !displaced_directories.empty();) {
    const InodeId displaced = displaced_directories.back();
    displaced_directories.pop_back();
    if (visited.insert(displaced).second)
      update_one_dentry(displaced, options, needs_real_names, displaced_directories);
  }
  return is_updated;
}

bool DentryUpdater::update_one_dentry(InodeId directory, const CallOptions& options, bool needs_real_names,
                                      std::vector<InodeId>& displaced_directories) {
  for (int attempt = 0; attempt < max_walk_count; ++attempt) {
    const Result<StatReply> reply = call_until_deadline(client_, Stat{directory, Groups::link}, options);
    if (!reply) return has_status(reply, Status::stale) && drop_dentry(directory, options.credentials);
    const WalkResult result = move_dentry(directory, options, needs_real_names, displaced_directories);
    if (result == WalkResult::blocked) return false;
    if (result == WalkResult::reached &&
        directories_.confirm_parent(directory, reply->attributes.link->parent))
      return true;
  }
  return false;
}

bool DentryUpdater::follow_rename(const EntryName& name, InodeId directory, const CallOptions& options) {
  const CallOptions preferred = prefer_root_credentials(options);
  if (name.name.size() > max_name_bytes) return false;
  // Another client can rename the directory again during each attempt.
  constexpr int max_attempt_count = 16;
  const TimePoint deadline = BootClock::now() + 1s;
  for (int attempt = 0; attempt < max_attempt_count && BootClock::now() < deadline; ++attempt) {
    try {
      if (is_bound(name, directory, preferred)) return true;
      if (!call_until_deadline(client_, Stat{directory, Groups::link}, preferred)) return false;
    } catch (const std::system_error&) {
      return false;
    }
    if (update_dentry(directory, options)) return true;
  }
  return false;
}

bool DentryUpdater::has_submounts(InodeId directory, const CallOptions& options) {
  if (has_status(
          call_until_deadline(client_, Stat{directory, Groups::link}, prefer_root_credentials(options)),
          Status::stale))
    return false;
  submounts_.update_mount_points(locator_.get_device());
  if (directories_.is_mount_ancestor(directory)) return true;
  RequestLoop::prepare_to_block();
  submounts_.update_foreign_mount_points(locator_.get_device());
  return directories_.is_mount_ancestor(directory);
}

InodeId DentryUpdater::find_revalidated_directory(const EntryName& name) {
  const InodeId directory = directories_.find_cached_directory(name);
  if (walk_count_ == 0) return directory;
  const std::scoped_lock lock{mutex_};
  for (const PathStep& step : walks_ | std::views::transform(&Walk::old_names) | std::views::join) {
    if (step.name == name) return step.directory;
  }
  return directory;
}

std::optional<InodeId> DentryUpdater::find_walked_directory(const EntryName& name) {
  if (walk_count_ == 0) return std::nullopt;
  const std::scoped_lock lock{mutex_};
  for (const PathStep& step : walks_ | std::views::transform(&Walk::unverified_path) | std::views::join) {
    if (step.name == name) return step.directory;
  }
  return std::nullopt;
}

WalkResult DentryUpdater::move_dentry(InodeId directory, const CallOptions& options, bool needs_real_names,
                                      std::vector<InodeId>& displaced_directories) {
  try {
    const std::vector<PathStep> steps = find_path(directory, options);
    if (needs_real_names && !std::ranges::all_of(steps, &PathStep::is_verified)) return WalkResult::reached;
    // The walk would drop another directory's dentry that still has a name on the path, with its submounts.
    for (auto step = steps.begin(); step != steps.end(); ++step) {
      const InodeId other = directories_.find_cached_directory(step->name);
      if (other == InodeId{} || other == step->directory || !has_submounts(other, options)) continue;
      std::vector<PathStep> temporary_path{steps.begin(), step};
      temporary_path.push_back({{step->name.parent, make_unknown_name(other)}, other, /*is_verified=*/false});
      displaced_directories.push_back(other);
      if (const WalkResult result = walk_steps(temporary_path, other, options.credentials);
          result != WalkResult::reached)
        return result;
    }
    return walk_steps(steps, directory, options.credentials);
  } catch (const std::system_error& error) {
    // It has left the mount's subdirectory, which has the same effect here as a removal.
    if (error.code().value() == EXDEV)
      return drop_dentry(directory, options.credentials) ? WalkResult::reached : WalkResult::blocked;
    // Another user's lookup may have moved the dentry.
    if (error.code().value() == EACCES) return WalkResult::reached;
    return error.code().value() == ESTALE ? WalkResult::missed : WalkResult::blocked;
  }
}

WalkResult DentryUpdater::walk_steps(const std::vector<PathStep>& steps, InodeId directory,
                                     const Credentials& credentials) {
  const bool is_verified = std::ranges::all_of(steps, &PathStep::is_verified);
  Walk walk{.unverified_path = is_verified ? std::vector<PathStep>{} : steps};
  std::vector<std::string> path;
  for (const PathStep& step : steps) {
    path.push_back(step.name.name);
    const auto names = directories_.find_names(step.directory);
    if (names && names->latest != step.name && directories_.is_mount_ancestor(step.directory))
      walk.old_names.push_back({names->latest, step.directory});
  }
  const auto names = directories_.find_names(directory);
  const PendingMoves::Scope move{pending_moves_, names ? names->confirmed.parent : InodeId{}};
  std::unique_lock lock{mutex_};
  const auto position = walks_.insert(walks_.end(), std::move(walk));
  ++walk_count_;
  lock.unlock();
  const absl::Cleanup removal{[&] {
    const std::scoped_lock removal_lock{mutex_};
    walks_.erase(position);
    --walk_count_;
  }};
  return walk_in_kernel(locator_, std::move(path), directory, is_verified ? credentials : Credentials{});
}

void DentryUpdater::watch_working_directories(const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock{mutex};
  std::condition_variable_any stop_condition;
  TimePoint scan_time = BootClock::now();
  while (!stop_condition.wait_for(lock, stop_token, watch_interval,
                                  [&] { return stop_token.stop_requested(); })) {
    const TimePoint time = BootClock::now();
    if (scan_time - last_use_time_.load() > watch_duration && time - scan_time < idle_watch_interval)
      continue;
    scan_time = time;
    for (const auto& [working_directory, owner] : list_working_directories()) {
      if (stop_token.stop_requested()) return;
      record_chdir();
      const CallOptions options = prefer_root_credentials({owner, watch_call_timeout});
      try {
        for (const auto& [directory, name] : list_cached_ancestors(working_directory)) {
          if (directories_.is_dropped(directory) || !is_bound(name, directory, options))
            update_dentry(directory, options, /*needs_real_names=*/true);
        }
      } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the next pass repeats the check.
      }
    }
  }
}

void DentryUpdater::record_chdir() { last_use_time_ = BootClock::now(); }

CallOptions DentryUpdater::prefer_root_credentials(CallOptions options) const {
  if (is_root(client_.get_effective_credentials({}))) options.credentials = {};
  return options;
}

std::map<InodeId, Credentials> DentryUpdater::list_working_directories() const {
  if (directories_.is_empty()) return {};
  std::map<InodeId, Credentials> owners;
  std::error_code error;
  for (std::filesystem::directory_iterator process{"/proc", error}, end; process != end;
       process.increment(error)) {
    const auto status = read_cached_status(process->path() / "cwd");
    // A match on another file system only causes a needless check.
    if (status && directories_.find_names(to_inode_id(status->stx_ino)))
      owners[to_inode_id(status->stx_ino)] = {.uid = status->stx_uid, .gid = status->stx_gid};
  }
  return owners;
}

std::vector<std::pair<InodeId, EntryName>> DentryUpdater::list_cached_ancestors(InodeId directory) {
  std::vector<std::pair<InodeId, EntryName>> ancestors;
  for (std::set<InodeId> visited; visited.insert(directory).second;) {
    const auto names = directories_.find_names(directory);
    if (!names) break;
    ancestors.emplace_back(directory, names->confirmed);
    directory = names->confirmed.parent;
  }
  return ancestors;
}

bool DentryUpdater::drop_dentry(InodeId directory, const Credentials& credentials) {
  std::vector<std::string> names;
  for (const auto& ancestor : list_cached_ancestors(directory)) names.push_back(ancestor.second.name);
  std::ranges::reverse(names);
  if (walk_in_kernel(locator_, std::move(names), directory, credentials) == WalkResult::blocked) return false;
  directories_.clear_names(directory);
  return true;
}

bool DentryUpdater::is_bound(const EntryName& name, InodeId directory, const CallOptions& options) {
  if (name.name.size() > max_name_bytes) return false;
  const Result<StatReply> reply =
      call_until_deadline(client_, Stat{{name.parent, name.name}, Groups::none, /*follow=*/false}, options);
  if (has_status(reply, Status::not_found) || has_status(reply, Status::stale)) return false;
  return check_result(reply).attributes.inode == directory;
}

// The cluster reports a directory's parent but not its name.
auto DentryUpdater::find_name(InodeId directory, const CallOptions& options) -> PathStep {
  const InodeId parent = check_result(call_until_deadline(client_, Stat{directory, Groups::link}, options))
                             .attributes.link->parent;
  const auto names = directories_.find_names(directory);
  bool may_have_latest_name = names && names->latest.parent == parent && !directories_.is_dropped(directory);
  // Returns nothing after EACCES.
  const auto search_parent = [&](const CallOptions& search_options) -> std::optional<EntryName> {
    try {
      if (names) {
        if (EntryName name{parent, names->latest.name}; is_bound(name, directory, search_options))
          return name;
      }
      may_have_latest_name = false;
      for (std::optional<std::string> cursor = ""; cursor;) {
        ListReply page = check_result(call_until_deadline(client_, List{parent, *cursor}, search_options));
        for (const DirectoryEntry& entry : page.entries) {
          if (entry.attributes.inode == directory) return EntryName{parent, entry.name};
        }
        cursor = std::move(page.cursor);
      }
    } catch (const std::system_error& error) {
      if (error.code().value() != EACCES) throw;
      return std::nullopt;
    }
    throw_errno(ESTALE);
  };
  if (const std::optional<EntryName> name = search_parent(options)) return {*name, directory};
  // getcwd needs no permission, and a compute node can act as any owner but root.
  if (const auto reply = call_until_deadline(client_, Stat{parent, Groups::ownership}, options)) {
    const OwnershipGroup& owner = *reply->attributes.ownership;
    CallOptions owner_options = options;
    owner_options.credentials = client_.get_effective_credentials({.uid = owner.uid, .gid = owner.gid});
    if (const std::optional<EntryName> name = search_parent(owner_options))
      return {*name, directory, /*is_verified=*/false};
  }
  return {may_have_latest_name ? names->latest : EntryName{parent, make_unknown_name(directory)}, directory,
          /*is_verified=*/false};
}

auto DentryUpdater::find_path(InodeId directory, const CallOptions& options) -> std::vector<PathStep> {
  std::vector<PathStep> steps;
  for (; directory != get_mount_root(); directory = steps.back().name.parent) {
    if (directory == root_inode) throw_errno(EXDEV);
    steps.push_back(find_name(directory, options));
  }
  std::ranges::reverse(steps);
  return steps;
}

}  // namespace fieldlock::mount
