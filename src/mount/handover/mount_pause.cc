#include "mount/handover/mount_pause.h"

#include <sys/mount.h>

#include <thread>

#include "client/runtime/session_handover.h"
#include "mount/handover/saved_mount.h"
#include "mount/store_path/store_path.h"

namespace fieldlock::mount {
namespace {

constexpr Duration work_poll_interval = 500us;
constexpr Duration preparation_poll_interval = 50ms;
/// With more nodes, their transfer would take a large part of the pause.
constexpr std::size_t max_transferred_node_count = 50'000;

/// It also drops the cached pages of closed files.
void forget_unused_inodes(FileSystem& file_system) {
  // A reconfiguration drops all unused dentries. It needs CAP_SYS_ADMIN, and the notification Linux 6.18.
  const Descriptor context{
      ::fspick(file_system.locator.open_root().get(), "", FSPICK_EMPTY_PATH | FSPICK_CLOEXEC)};
  if (::fsconfig(context.get(), FSCONFIG_CMD_RECONFIGURE, nullptr, nullptr, 0) == 0) return;
  std::vector<InodeId> inodes;
  file_system.nodes.visit_nodes([&](const Node& node) { inodes.push_back(node.attributes.inode); });
  for (const InodeId inode : inodes) file_system.prune_dentries(inode);
}

}  // namespace

OrError<> prepare_pause(FileSystem& file_system, TimePoint deadline, const std::stop_token& stop_token) {
  const auto wait_for_next_poll = [&] {
    std::this_thread::sleep_for(preparation_poll_interval);
    return BootClock::now() < deadline && !stop_token.stop_requested();
  };
  if (std::size_t node_count = file_system.nodes.get_node_count(); node_count > max_transferred_node_count) {
    forget_unused_inodes(file_system);
    while (wait_for_next_poll() &&
           std::exchange(node_count, file_system.nodes.get_node_count()) > node_count) {
    }
  }
  contents::ContentService& service = file_system.contents->get_service();
  contents::FileResult<bool> is_small = service.shrink_buffers();
  while (is_small && !*is_small && wait_for_next_poll()) is_small = service.shrink_buffers();
  service.restore_buffer_limit();
  if (!is_small) return std::unexpected(is_small.error().message);
  return {};
}

MountPause::MountPause(FileSystem& file_system, Duration max_duration)
    : file_system_(file_system), gate_(file_system.loop.get_gate()), max_duration_(max_duration) {
  gate_.close_gate();
  file_system_.contents->get_service().set_recalls_paused(true);
}

MountPause::~MountPause() {
  file_system_.contents->get_service().set_recalls_paused(false);
  gate_.open_gate();
  file_system_.loop.wake_reader();
}

// Work moves in this order, and a task starts a request only through the gate.
std::size_t MountPause::count_work() const {
  std::size_t work_count = gate_.has_released_requests() ? 1 : 0;
  work_count += file_system_.loop.get_request_count();
  return work_count + file_system_.contents->get_task_count();
}

OrError<SavedMount> MountPause::drain_and_save(TimePoint deadline, Duration stall_timeout,
                                               const std::stop_token& stop_token) {
  std::size_t min_work_count = SIZE_MAX;
  TimePoint stall_time = TimePoint::max();
  for (; BootClock::now() < deadline && !stop_token.stop_requested();
       std::this_thread::sleep_for(work_poll_interval)) {
    SessionHandover{file_system_.lock_client}.interrupt_lock_waits(2 * max_duration_);
    const std::size_t work_count = count_work();
    if (work_count == 0) {
      if (!file_system_.contents->get_service().try_settle_files() || count_work() != 0) continue;
      if (std::optional<SavedMount> saved = try_save_mount(file_system_)) return std::move(*saved);
      continue;
    }
    if (work_count < min_work_count) {
      min_work_count = work_count;
      stall_time = BootClock::now() + stall_timeout;
    }
    if (gate_.has_released_requests()) continue;
    gate_.hold_queued_requests(fuse_session_fd(file_system_.loop.get_session()));
    if (BootClock::now() < stall_time) {
      gate_.release_awaited_requests([&](std::uint64_t node) {
        const auto file = file_system_.contents->find_file(InodeId{node});
        return file && file->get_pages().is_waiting_for_kernel();
      });
    } else {
      gate_.release_bounded_requests();
      stall_timeout *= 2;
      min_work_count = SIZE_MAX;
    }
    file_system_.loop.wake_reader();
  }
  if (const std::size_t work_count = count_work(); work_count != 0)
    return make_failure("{} requests or tasks were still in progress", work_count);
  return make_failure("publications or file locks still awaited the servers or the content store");
}

}  // namespace fieldlock::mount
