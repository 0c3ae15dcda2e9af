#include "mount/dentry_updater.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <ranges>
#include <set>

#include "common/protocol/permissions.h"
#include "mount/errors.h"
#include "mount/request_wait.h"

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

}  // namespace

bool DentryUpdater::update_dentry(InodeId directory, CallOptions options) {
  options = prefer_root_credentials(std::move(options));
  for (int attempt = 0; attempt < max_walk_count; ++attempt) {
    const Result<StatReply> reply = call_until_deadline(client_, Stat{directory, Groups::link}, options);
    if (!reply) return has_status(reply, Status::stale) && drop_dentry(directory, options.credentials);
    const WalkResult result = move_dentry(directory, options);
    if (result == WalkResult::blocked) return false;
    if (result == WalkResult::reached &&
        directories_.confirm_parent(directory, reply->attributes.link->parent))
      return true;
  }
  return false;
}

WalkResult DentryUpdater::move_dentry(InodeId directory, const CallOptions& options) {
  try {
    std::vector<std::string> path = find_path(directory, options);
    const auto names = directories_.find_names(directory);
    const PendingMoves::Scope move{pending_moves_, names ? names->confirmed.parent : InodeId{}};
    return walk_in_kernel(locator_, std::move(path), directory, options.credentials);
  } catch (const std::system_error& error) {
    // Another user's lookup may have moved the dentry.
    if (error.code().value() == EACCES) return WalkResult::reached;
    return error.code().value() == ESTALE ? WalkResult::missed : WalkResult::blocked;
  }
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
            update_dentry(directory, options);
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
    if (status && directories_.find_names(InodeId{status->stx_ino}))
      owners[InodeId{status->stx_ino}] = {.uid = status->stx_uid, .gid = status->stx_gid};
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
  const Result<StatReply> reply =
      call_until_deadline(client_, Stat{{name.parent, name.name}, Groups::none, /*follow=*/false}, options);
  if (has_status(reply, Status::not_found) || has_status(reply, Status::stale)) return false;
  return check_result(reply).attributes.inode == directory;
}

// The cluster reports a directory's parent but not its name.
EntryName DentryUpdater::find_name(InodeId directory, const CallOptions& options) {
  const InodeId parent = check_result(call_until_deadline(client_, Stat{directory, Groups::link}, options))
                             .attributes.link->parent;
  if (const auto names = directories_.find_names(directory)) {
    if (EntryName name{parent, names->latest.name}; is_bound(name, directory, options)) return name;
  }
  for (std::optional<std::string> cursor = ""; cursor;) {
    ListReply page = check_result(call_until_deadline(client_, List{parent, *cursor}, options));
    for (const DirectoryEntry& entry : page.entries) {
      if (entry.attributes.inode == directory) return {parent, entry.name};
    }
    cursor = std::move(page.cursor);
  }
  throw_errno(ESTALE);
}

std::vector<std::string> DentryUpdater::find_path(InodeId directory, const CallOptions& options) {
  std::vector<std::string> names;
  while (directory != root_inode) {
    EntryName name = find_name(directory, options);
    directory = name.parent;
    names.push_back(std::move(name.name));
  }
  std::ranges::reverse(names);
  return names;
}

}  // namespace fieldlock::mount
