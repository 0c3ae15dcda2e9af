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

}  // namespace

bool InodeRefresher::refresh_ownership(InodeId inode, Duration walk_timeout) {
  const auto is_cancelled = std::make_shared<std::atomic<bool>>(false);
  const absl::Cleanup cancellation{[&] { *is_cancelled = true; }};
  const auto is_open = std::make_shared<std::atomic<bool>>(false);
  const auto compare_ownership = [is_cancelled, is_open](int descriptor) {
    *is_open = true;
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
  Refresh refresh{.inode = inode, .paths = names_.list_paths(inode)};
  if (state_->lacks_capability && refresh.paths.empty()) return false;
  std::future<int> result = start_thread(std::move(refresh), compare_ownership);
  const RequestLoop::NestedWait wait;
  const TimePoint walk_deadline = BootClock::now() + walk_timeout;
  bool is_blocked = false;
  const bool has_ended = poll_until_deadline([&](Duration timeout) {
    if (result.wait_for(timeout) == std::future_status::ready) return true;
    is_blocked = !*is_open && state_->lacks_capability && BootClock::now() >= walk_deadline;
    return is_blocked;
  });
  if (is_blocked) return false;
  const int error_number = has_ended ? result.get() : EAGAIN;
  if (is_timeout(error_number)) throw_errno(EAGAIN);
  return error_number == 0;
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

bool InodeRefresher::is_refresh_thread(pid_t thread_id) {
  if (!state_->has_refreshes) return false;
  const std::scoped_lock lock{state_->mutex};
  return state_->refreshes.contains(thread_id);
}

void InodeRefresher::wait_for_ownership(InodeId inode) {
  if (!state_->has_refreshes) return;
  const RequestLoop::NestedWait wait;
  std::unique_lock lock{state_->mutex};
  const std::uint64_t end_sequence = state_->next_sequence;
  wait_until_deadline(state_->condition, lock, [&] {
    return std::ranges::none_of(state_->refreshes, [&](const auto& item) {
      const Refresh& refresh = item.second;
      return refresh.inode == inode && refresh.is_reading_ownership && refresh.sequence < end_sequence;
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
    print_diagnostic("fieldlock", fmt::format("cannot correct the kernel's mode or owner of inode {}: {}",
                                              std::to_underlying(refresh.inode), reason));
  };
  errno = 0;
  const bool has_root = locator.isolate_thread({});
  if (!has_root && is_timeout(errno)) return errno;
  const int node = has_root ? open_inode(state, refresh, locator.get_device()) : -1;
  const int error_number = has_root ? errno : ENOENT;
  if (has_root) std::ignore = ::chdir("/");
  if (node < 0) {
    if (!has_root) report_failure("no path leads to the mount's root");
    if (error_number == EPERM) report_failure("open_by_handle_at needs CAP_DAC_READ_SEARCH");
    return error_number;
  }
  {
    const std::scoped_lock lock{state.mutex};
    state.refreshes.at(::gettid()).is_reading_ownership = !refresh.is_revalidation;
  }
  const int result = action(node);
  close_descriptor(node);
  return result;
}

std::future<int> InodeRefresher::start_thread(Refresh refresh, Action action) {
  std::packaged_task<int()> task{[state = state_, locator = locator_, refresh = std::move(refresh),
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
    return error_number;
  }};
  std::future<int> result = task.get_future();
  std::thread{std::move(task)}.detach();
  return result;
}

}  // namespace fieldlock::mount
