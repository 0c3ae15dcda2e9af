// The mount's own descriptor of the file. An unanswered lseek on it, the probe, holds the kernel's inode
// lock.

#include <absl/cleanup/cleanup.h>

#include <utility>

#include "mount/page_cache/leased_file.h"

namespace fieldlock::page_cache {

std::shared_ptr<OwnDescriptor> LeasedFile::get_descriptor(Call& call) {
  call.wait_until([&] { return descriptor_ || descriptor_opener_count_ == 0; });
  if (descriptor_) return descriptor_;
  const CountScope opener{*this, descriptor_opener_count_};
  auto descriptor = call.run_blocking([&] { return kernel_.open_file(inode_); });
  if (!descriptor) throw_error(EIO, std::move(descriptor.error().message));
  // It would keep the inode, and the mount, after the file's last close.
  if (!handles_.empty() || pending_handle_count_ != 0) descriptor_ = *descriptor;
  return std::move(*descriptor);
}

bool LeasedFile::wait_for_inode_lock(Call& call, std::optional<Duration> timeout) {
  const std::uint64_t failure_count = probe_failure_count_;
  for (TimePoint progress_time = kernel_.get_time(); !is_inode_locked_; call.wait_for_change()) {
    // A seek under a lost lease waits for this recall.
    if (locked_request_count_ != 0 && !is_version_gone_) progress_time = kernel_.get_time();
    if (probe_failure_count_ != failure_count || (timeout && kernel_.get_time() >= progress_time + *timeout))
      return false;
    start_lock_probe();
  }
  return true;
}

void LeasedFile::start_lock_probe() {
  if (std::exchange(is_probe_running_, true)) return;
  start_task([this](Call& call) {
    const absl::Cleanup end_probe{[&] {
      // hold_inode_lock has not run if the open has failed, or the connection has ended.
      is_probe_running_ = false;
      if (!std::exchange(has_probe_arrived_, false)) ++probe_failure_count_;
      condition_.notify_all();
    }};
    const auto descriptor = get_descriptor(call);
    call.run_blocking([&] { descriptor->request_seek(); });
  });
}

void LeasedFile::hold_inode_lock(Call& call) {
  record_lock_holder();
  has_probe_arrived_ = is_inode_locked_ = true;
  const absl::Cleanup unlock{[&] { is_inode_locked_ = false; }};
  condition_.notify_all();
  call.wait_until([&] { return inode_lock_user_count_ == 0; });
}

void LeasedFile::record_lock_holder() {
  running_call_.reset();
  append_positions_.clear();
  ambiguous_position_.reset();
}

}  // namespace fieldlock::page_cache
