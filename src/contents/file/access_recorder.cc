#include "contents/file/access_recorder.h"

namespace fieldlock::contents {
namespace {

/// Leaves most of a session's calls to its other work during an outage.
constexpr std::size_t max_pending_inode_count = 4096;

}  // namespace

void AccessRecorder::record_read(InodeId inode, const SizeGroup& size, const Credentials& credentials) {
  if (size.atime_ns >= context_.scheduler.get_wall_time_ns() - atime_granularity_ns) return;
  if (pending_inodes_.size() >= max_pending_inode_count) return context_.record("file.access_dropped");
  tasks_.spawn(send_step(inode, {size.ctime_ns}, credentials));
}

Task<> AccessRecorder::send_step(InodeId inode, RecordAccess step, Credentials credentials) {
  if (!pending_inodes_.insert(inode).second) co_return;
  context_.record("file.access_sent");
  std::ignore = co_await context_.change_contents(inode, step, {std::move(credentials)});
  pending_inodes_.erase(inode);
  if (pending_inodes_.empty()) idle_waiters_.notify_all();
}

Task<> AccessRecorder::wait_until_idle() {
  if (!pending_inodes_.empty()) co_await idle_waiters_.wait(context_.scheduler);
}

}  // namespace fieldlock::contents
