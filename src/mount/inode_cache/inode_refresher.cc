#include "mount/inode_cache/inode_refresher.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/openat2.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <iterator>
#include <thread>
#include <tuple>
#include <utility>

#include "common/json/terminal_escape.h"
#include "mount/caller/caller_state.h"
#include "mount/fuse/errors.h"
#include "mount/fuse/request_loop.h"
#include "mount/fuse/request_wait.h"
#include "mount/inode_cache/inode_descriptors.h"

namespace fieldlock::mount {
namespace {

/// Enters no other mount. It takes one name at a time, because `path` may exceed PATH_MAX.
int open_cached_path(int directory, const CachedPath& path) {
  const auto open_name = [](int parent, const char* name) {
    const open_how options{.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_NO_XDEV | RESOLVE_NO_SYMLINKS};
    return static_cast<int>(::syscall(SYS_openat2, parent, name, &options, sizeof options));
  };
  int descriptor = open_name(directory, ".");
  for (const std::string& name : path) {
    if (descriptor < 0) break;
    close_descriptor(std::exchange(descriptor, open_name(descriptor, name.c_str())));
  }
  return descriptor;
}

int read_status(int descriptor, int flags, struct statx& status) {
  return ::statx(descriptor, "", AT_EMPTY_PATH | flags, STATX_SIZE, &status) == 0 ? 0 : errno;
}

int open_isolated_descriptor(pid_t thread_id, dev_t device, InodeId inode) {
  return isolate_descriptors() ? open_thread_descriptor(thread_id, device, inode) : -1;
}

int send_setattr(int descriptor) {
  return ::fchownat(descriptor, "", -1, -1, AT_EMPTY_PATH) == 0 ? 0 : errno;
}

}  // namespace

bool InodeRefresher::refresh_ownership(InodeId inode, Duration walk_timeout) {
  const auto is_cancelled = std::make_shared<std::atomic<bool>>(false);
  const absl::Cleanup cancellation{[&] { *is_cancelled = true; }};
  const auto compare_ownership = [is_cancelled](int descriptor) {
    constexpr unsigned mask = STATX_MODE | STATX_UID | STATX_GID | STATX_NLINK;
    while (!*is_cancelled) {
      struct statx replied{};
      struct statx cached{};
      if (::statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, mask, &replied) != 0 ||
          ::statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, mask, &cached) != 0) {
        return errno;
      }
      if (replied.stx_mode == cached.stx_mode && replied.stx_uid == cached.stx_uid &&
          replied.stx_gid == cached.stx_gid &&
          (!S_ISREG(cached.stx_mode) || replied.stx_nlink <= cached.stx_nlink))
        return 0;
    }
    return EAGAIN;
  };
  return run_thread({.inode = inode, .is_of_ownership = true}, compare_ownership, walk_timeout).has_value();
}

std::optional<pid_t> InodeRefresher::run_thread(Refresh refresh, Action action, Duration walk_timeout) {
  refresh.paths = names_.list_paths(refresh.inode);
  if (state_->lacks_capability && refresh.paths.empty() && refresh.caller_thread_id == 0) return std::nullopt;
  const auto is_open = std::make_shared<std::atomic<bool>>(false);
  std::future<Outcome> outcome =
      start_thread(std::move(refresh), [is_open, action = std::move(action)](int descriptor) {
        *is_open = true;
        return action(descriptor);
      });
  {
    const RequestLoop::NestedWait wait;
    const TimePoint walk_deadline = BootClock::now() + walk_timeout;
    bool is_blocked = false;
    std::ignore = poll_until_deadline([&](Duration timeout) {
      if (outcome.wait_for(timeout) == std::future_status::ready || *is_open) return true;
      is_blocked = state_->lacks_capability && BootClock::now() >= walk_deadline;
      return is_blocked;
    });
    if (is_blocked) return std::nullopt;
  }
  return wait_for_thread(std::move(outcome));
}

void InodeRefresher::start_revalidation(const std::vector<InodeId>& removed_files) {
  std::vector<CachedPath> paths;
  for (const InodeId file : removed_files)
    std::ranges::move(names_.list_paths(file), std::back_inserter(paths));
  if (paths.empty() || state_->is_revalidating.exchange(true)) return;
  // The thread may fail before it runs the action.
  const std::shared_ptr<void> end{nullptr,
                                  [state = state_](void* /*pointer*/) { state->is_revalidating = false; }};
  start_thread({.inode = root_inode, .is_revalidation = true, .paths = {CachedPath{}}},
               [end, paths = std::move(paths)](int root) {
                 for (const CachedPath& path : paths) close_descriptor(open_cached_path(root, path));
                 return 0;
               });
}

std::optional<pid_t> InodeRefresher::send_empty_setattr(InodeId inode, pid_t caller_thread_id) {
  return run_thread({inode, caller_thread_id}, send_setattr, default_walk_timeout);
}

void InodeRefresher::start_empty_setattr(InodeId inode, pid_t caller_thread_id) {
  start_thread({.inode = inode, .caller_thread_id = caller_thread_id, .paths = names_.list_paths(inode)},
               send_setattr);
}

std::optional<std::uint64_t> InodeRefresher::read_size(InodeId inode, pid_t caller_thread_id) {
  const auto status = std::make_shared<struct statx>();
  const auto read_cached_size = [status](int descriptor) {
    return read_status(descriptor, AT_STATX_DONT_SYNC, *status);
  };
  return run_thread({inode, caller_thread_id}, read_cached_size, default_walk_timeout)
             ? std::optional{status->stx_size}
             : std::nullopt;
}

void InodeRefresher::send_getattr(InodeId inode, pid_t caller_thread_id, std::uint64_t max_reply_size,
                                  bool should_wait) {
  const Refresh refresh{.inode = inode,
                        .caller_thread_id = caller_thread_id,
                        .max_reply_size = max_reply_size,
                        .paths = names_.list_paths(inode)};
  const auto read_new_size = [](int descriptor) {
    struct statx status{};
    return read_status(descriptor, AT_STATX_FORCE_SYNC, status);
  };
  if (should_wait) {
    std::ignore = run_thread(refresh, read_new_size, default_walk_timeout);
  } else {
    start_thread(refresh, read_new_size);
  }
}

std::optional<std::uint64_t> InodeRefresher::start_reply(pid_t thread_id) {
  if (!state_->has_refreshes) return std::nullopt;
  const std::scoped_lock lock{state_->mutex};
  const auto position = state_->refreshes.find(thread_id);
  if (position == state_->refreshes.end() || position->second.is_of_ownership) return std::nullopt;
  position->second.has_reply = true;
  return position->second.max_reply_size;
}

void InodeRefresher::wait_for_replies(InodeId inode) { wait_for_refreshes(inode, &Refresh::has_reply); }

void InodeRefresher::record_lower_size(pid_t thread_id, std::uint64_t size) {
  const std::scoped_lock lock{state_->mutex};
  if (const auto position = state_->refreshes.find(thread_id); position != state_->refreshes.end())
    position->second.lower_size = size;
}

std::vector<std::uint64_t> InodeRefresher::list_lower_sizes(InodeId inode) {
  std::vector<std::uint64_t> sizes;
  if (!state_->has_refreshes) return sizes;
  const std::scoped_lock lock{state_->mutex};
  for (const auto& [thread_id, refresh] : state_->refreshes) {
    if (refresh.inode == inode && refresh.lower_size) sizes.push_back(*refresh.lower_size);
  }
  return sizes;
}

bool InodeRefresher::is_refresh_thread(pid_t thread_id) {
  if (!state_->has_refreshes) return false;
  const std::scoped_lock lock{state_->mutex};
  return state_->refreshes.contains(thread_id);
}

void InodeRefresher::wait_for_ownership(InodeId inode) {
  wait_for_refreshes(inode, &Refresh::is_reading_ownership);
}

void InodeRefresher::wait_for_refreshes(InodeId inode, bool Refresh::* is_selected) {
  if (!state_->has_refreshes) return;
  const RequestLoop::NestedWait wait;
  std::unique_lock lock{state_->mutex};
  const std::uint64_t end_sequence = state_->next_sequence;
  wait_until_deadline(state_->condition, lock, [&] {
    return std::ranges::none_of(state_->refreshes, [&](const auto& item) {
      const Refresh& refresh = item.second;
      return refresh.inode == inode && refresh.*is_selected && refresh.sequence < end_sequence;
    });
  });
}

int InodeRefresher::open_inode(State& state, const Refresh& refresh, dev_t device) {
  if (!state.lacks_capability) {
    // After ESTALE, the kernel has no inode to correct.
    const int node = open_node(refresh.inode, O_PATH | O_CLOEXEC);
    if (node >= 0 || (errno != EPERM && errno != ENOSYS)) return node;
    state.lacks_capability = true;
  }
  // A name that has lost its dentry needs its directory's lock, whose holder may wait for the caller.
  if (const int node = open_isolated_descriptor(refresh.caller_thread_id, device, refresh.inode); node >= 0)
    return node;
  for (const CachedPath& path : refresh.paths) {
    const int node = open_cached_path(AT_FDCWD, path);
    if (is_inode(node, "", device, refresh.inode)) return node;
    close_descriptor(node);
  }
  errno = EPERM;
  return -1;
}

int InodeRefresher::run_action(State& state, const MountLocator& locator, const Refresh& refresh,
                               const Action& action) {
  const auto report_failure = [&](std::string_view reason) {
    // A revalidation corrects no inode, and fails whenever the mount stops during it.
    if (refresh.is_revalidation || state.has_reported_failure.exchange(true)) return;
    print_diagnostic("fieldlock",
                     fmt::format("cannot correct the kernel's mode, owner or size of inode {}: {}",
                                 std::to_underlying(refresh.inode), reason));
  };
  errno = 0;
  const bool has_root = locator.isolate_thread({});
  if (!has_root && is_timeout(errno)) return errno;
  const int node =
      has_root ? open_inode(state, refresh, locator.get_device())
               : open_isolated_descriptor(refresh.caller_thread_id, locator.get_device(), refresh.inode);
  const int error_number = has_root ? errno : ENOENT;
  if (has_root) std::ignore = ::chdir("/");
  if (node < 0) {
    if (!has_root) report_failure("no path leads to the mount's root");
    if (error_number == EPERM) report_failure("open_by_handle_at needs CAP_DAC_READ_SEARCH");
    return error_number;
  }
  {
    const std::scoped_lock lock{state.mutex};
    state.refreshes.at(::gettid()).is_reading_ownership = refresh.is_of_ownership;
  }
  const int result = action(node);
  close_descriptor(node);
  return result;
}

auto InodeRefresher::start_thread(Refresh refresh, Action action) -> std::future<Outcome> {
  std::packaged_task<Outcome()> task{[state = state_, locator = locator_, refresh = std::move(refresh),
                                      action = std::move(action)]() mutable {
    const pid_t thread_id = ::gettid();
    std::unique_lock lock{state->mutex};
    refresh.sequence = state->next_sequence++;
    state->refreshes.emplace(thread_id, refresh);
    state->has_refreshes = true;
    lock.unlock();
    const int error_number = run_action(*state, locator, refresh, std::exchange(action, nullptr));
    lock.lock();
    state->refreshes.erase(thread_id);
    state->has_refreshes = !state->refreshes.empty();
    state->condition.notify_all();
    return Outcome{thread_id, error_number};
  }};
  std::future<Outcome> outcome = task.get_future();
  std::thread{std::move(task)}.detach();
  return outcome;
}

std::optional<pid_t> InodeRefresher::wait_for_thread(std::future<Outcome> outcome) {
  const RequestLoop::NestedWait wait;
  if (!poll_until_deadline(
          [&](Duration timeout) { return outcome.wait_for(timeout) == std::future_status::ready; }))
    throw_errno(EAGAIN);
  const auto [thread_id, error_number] = outcome.get();
  if (is_timeout(error_number)) throw_errno(EAGAIN);
  return error_number == 0 ? std::optional{thread_id} : std::nullopt;
}

}  // namespace fieldlock::mount
