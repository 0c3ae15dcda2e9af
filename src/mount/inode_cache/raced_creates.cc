#include "mount/inode_cache/raced_creates.h"

#include <algorithm>

#include "mount/fuse/request_loop.h"

namespace fieldlock::mount {
namespace {

/// An unlink that is deferred a second time would fail.
constexpr Duration unlink_lifetime = 60s;

}  // namespace

void RacedCreates::record_loss(pid_t thread_id, const EntryName& name) {
  const std::scoped_lock lock{mutex_};
  opens_[thread_id] = {name, BootClock::now() + reservation_duration_};
  is_empty_ = false;
}

void RacedCreates::record_lookup(pid_t thread_id, const EntryName& name, bool is_found) {
  if (is_empty_) return;
  const std::scoped_lock lock{mutex_};
  // A repeated unlink then ends without a request, unless the kernel has only dropped a dentry.
  if (!is_found && !has_open(name)) unlinks_.erase(thread_id);
  if (const auto open = opens_.find(thread_id); open != opens_.end() && open->second.name == name) {
    opens_.erase(open);
    condition_.notify_all();
  }
  erase_expired_calls();
}

bool RacedCreates::is_reserved(const EntryName& name) {
  if (is_empty_) return false;
  const std::scoped_lock lock{mutex_};
  erase_expired_calls();
  return has_open(name);
}

bool RacedCreates::defer_unlink(pid_t thread_id, const EntryName& name) {
  if (is_empty_) return false;
  const std::scoped_lock lock{mutex_};
  erase_expired_calls();
  if (unlinks_.erase(thread_id) != 0 || !has_open(name)) return false;
  unlinks_[thread_id] = {name, BootClock::now() + unlink_lifetime};
  return true;
}

void RacedCreates::wait_for_lookups(pid_t thread_id) {
  if (is_empty_) return;
  std::unique_lock lock{mutex_};
  const auto unlink = unlinks_.find(thread_id);
  if (unlink == unlinks_.end()) return;
  const EntryName name = unlink->second.name;
  erase_expired_calls();
  if (!has_open(name)) return;
  RequestLoop::prepare_to_block();
  condition_.wait_for(lock, reservation_duration_, [&] { return !has_open(name); });
}

void RacedCreates::erase_expired_calls() {
  const auto is_expired = [time = BootClock::now()](const auto& item) {
    return item.second.expiry_time <= time;
  };
  std::erase_if(opens_, is_expired);
  std::erase_if(unlinks_, is_expired);
  is_empty_ = opens_.empty() && unlinks_.empty();
}

bool RacedCreates::has_open(const EntryName& name) const {
  return std::ranges::any_of(opens_, [&](const auto& item) { return item.second.name == name; });
}

}  // namespace fieldlock::mount
