#include "mount/locked_lookups.h"

#include <algorithm>
#include <utility>

namespace fieldlock::mount {
namespace {

/// A thread's state is dropped only after this time without a request, and only if there are many.
constexpr Duration caller_lifetime = 60s;
constexpr std::size_t min_sweep_caller_count = 4096;
constexpr std::size_t max_directory_count = 4096;
constexpr Duration concurrency_duration = 10s;

}  // namespace

void EarlyLookup::set_result(Result<AnyReply> result) {
  std::unique_lock lock{mutex_};
  if (!callback_) {
    result_ = std::move(result);
    return;
  }
  lock.unlock();
  std::exchange(callback_, nullptr)(std::move(result));
}

void EarlyLookup::set_callback(Callback<AnyReply> callback) {
  std::unique_lock lock{mutex_};
  if (!result_) {
    callback_ = std::move(callback);
    return;
  }
  lock.unlock();
  callback(std::move(*result_));
}

auto LockedLookups::record_directory_getattr(pid_t thread_id, InodeId directory, CallSite site)
    -> Preparation {
  Step step = Step::other;
  if (site == CallSite::create_check) step = Step::create_check;
  if (site == CallSite::rename_walk) step = Step::rename_walk;
  if (step == Step::other && !has_callers_) return {};
  const std::scoped_lock lock{mutex_};
  Caller* caller = step == Step::other ? find_caller(thread_id) : &add_caller(thread_id);
  if (caller == nullptr) return {};
  caller->step = step;
  caller->name.parent = directory;
  // This request may be the first of another system call.
  caller->early_lookup.reset();
  if (site != CallSite::create_check && site != CallSite::rename_check) caller->credentials.reset();
  if (site == CallSite::path_walk && directory == caller->expected_directory) {
    caller->expected_directory = {};
    return {.should_read_credentials = true};
  }
  // A rename within a directory walks to it twice, and then takes its lock.
  if (step == Step::rename_walk && caller->created_name && caller->created_name->parent == directory &&
      ++caller->rename_walk_count == 2) {
    caller->early_lookup = std::make_shared<EarlyLookup>(std::move(*caller->created_name));
    caller->created_name.reset();
  }
  return {caller->early_lookup != nullptr, caller->early_lookup};
}

void LockedLookups::record_credentials(pid_t thread_id, Credentials credentials) {
  const std::scoped_lock lock{mutex_};
  add_caller(thread_id).credentials = std::move(credentials);
}

std::optional<Credentials> LockedLookups::find_credentials(pid_t thread_id) {
  const std::scoped_lock lock{mutex_};
  const Caller* caller = find_caller(thread_id);
  return caller != nullptr ? caller->credentials : std::nullopt;
}

auto LockedLookups::record_lookup(pid_t thread_id, const EntryName& name) -> Lookup {
  if (!has_callers_) return {};
  const std::scoped_lock lock{mutex_};
  Caller* caller = find_caller(thread_id);
  if (caller == nullptr) return {};
  const Step previous_step = std::exchange(caller->step, Step::other);
  std::shared_ptr<EarlyLookup> early_lookup = std::move(caller->early_lookup);
  if (caller->name.parent != name.parent) return {};
  if (previous_step == Step::create_check) {
    const auto position = latest_creations_.find(name.parent);
    if (std::exchange(caller->is_retrying, false) || position == latest_creations_.end()) return {};
    return {Role::new_name, position->second.directory_ownership};
  }
  if (previous_step == Step::rename_walk) {
    caller->step = Step::rename_source;
    caller->name = name;
    if (early_lookup && early_lookup->get_name() != name) early_lookup.reset();
    return {.role = Role::rename_source, .early_lookup = std::move(early_lookup)};
  }
  // If the dentry of the source proves stale, the kernel looks that name up again.
  return {previous_step == Step::rename_source && caller->name != name ? Role::rename_target : Role::other};
}

void LockedLookups::record_assumed_absence(pid_t thread_id) {
  const std::scoped_lock lock{mutex_};
  add_caller(thread_id).step = Step::assumed_absence;
}

bool LockedLookups::take_assumed_absence(pid_t thread_id) {
  const std::scoped_lock lock{mutex_};
  Caller* caller = find_caller(thread_id);
  return caller != nullptr && std::exchange(caller->step, Step::other) == Step::assumed_absence;
}

void LockedLookups::record_creation(pid_t thread_id, EntryName name, InodeId inode,
                                    const OwnershipGroup& directory_ownership) {
  const std::scoped_lock lock{mutex_};
  if (latest_creations_.size() >= max_directory_count) latest_creations_.clear();
  LatestCreation& creation = latest_creations_[name.parent];
  creation = {directory_ownership, thread_id, inode, creation.concurrency_end_time};
  Caller& caller = add_caller(thread_id);
  caller.step = Step::creation;
  caller.created_inode = inode;
  caller.expected_directory = name.parent;
  caller.created_name = std::move(name);
  caller.rename_walk_count = 0;
}

bool LockedLookups::has_concurrent_writers(pid_t thread_id, InodeId directory,
                                           absl::FunctionRef<bool(InodeId)> is_open) {
  const std::scoped_lock lock{mutex_};
  const auto position = latest_creations_.find(directory);
  if (position == latest_creations_.end()) return false;
  LatestCreation& creation = position->second;
  const TimePoint time = BootClock::now();
  if (creation.thread_id != thread_id && is_open(creation.inode))
    creation.concurrency_end_time = time + concurrency_duration;
  return time < creation.concurrency_end_time;
}

void LockedLookups::record_failed_creation(InodeId directory) {
  const std::scoped_lock lock{mutex_};
  latest_creations_.erase(directory);
}

bool LockedLookups::take_created_inode(pid_t thread_id, InodeId inode) {
  const std::scoped_lock lock{mutex_};
  Caller* caller = find_caller(thread_id);
  return caller != nullptr && std::exchange(caller->step, Step::other) == Step::creation &&
         caller->created_inode == inode;
}

void LockedLookups::record_retry(pid_t thread_id) {
  const std::scoped_lock lock{mutex_};
  add_caller(thread_id).is_retrying = true;
}

auto LockedLookups::find_caller(pid_t thread_id) -> Caller* {
  const auto position = callers_.find(thread_id);
  return position == callers_.end() ? nullptr : &position->second;
}

auto LockedLookups::add_caller(pid_t thread_id) -> Caller& {
  const TimePoint time = BootClock::now();
  if (callers_.size() >= sweep_caller_count_) {
    absl::erase_if(callers_,
                   [&](const auto& item) { return time - item.second.last_use_time > caller_lifetime; });
    sweep_caller_count_ = std::max(2 * callers_.size(), min_sweep_caller_count);
  }
  has_callers_ = true;
  Caller& caller = callers_[thread_id];
  caller.last_use_time = time;
  return caller;
}

}  // namespace fieldlock::mount
