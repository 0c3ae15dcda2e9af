#include "server/locking/issuer/absent_name_registry.h"

#include "server/namespace/rows.h"
#include "server/namespace/state/row_batch.h"

namespace fieldlock {
namespace {

constexpr Duration check_period = 1s;
/// Beyond this, the absent names of further directories are not granted.
constexpr std::size_t max_directory_count = 4096;
/// Beyond this, further absent names of a directory are not granted. Each new name rewrites the row.
constexpr std::size_t max_listed_name_count = 1024;
/// Replaces that limit while the shard lists over this many names for each of max_directory_count.
constexpr std::size_t assured_listed_name_count = 64;
/// A row is erased this long after it had no room for a name.
constexpr Duration max_overflow_duration = 30s;
/// Applies above half of max_directory_count.
constexpr Duration max_unused_duration = 30s;
/// Each recall scans the grant table.
constexpr std::size_t max_concurrent_recall_count = 32;

}  // namespace

void AbsentNameRegistry::restore(InodeId directory, std::string_view value) {
  Registration& registration = registrations_[directory];
  registration.last_use_time = context_.scheduler.get_time();
  if (value.empty()) {
    grants_.inherit_absent_names(directory);
    registration.overflow_time = registration.last_use_time;
  } else {
    registration.name_hashes = decode_row<std::vector<std::uint64_t>>(value);
    std::ranges::sort(registration.name_hashes);
    listed_name_count_ += registration.name_hashes.size();
  }
  for (const std::uint64_t name_hash : registration.name_hashes)
    grants_.inherit_absent_name(GrantKey::for_name(directory, name_hash));
  schedule_check();
}

LogIndex AbsentNameRegistry::register_name(const GrantKey& name) {
  if (registrations_.size() >= max_directory_count && !registrations_.contains(name.inode)) return 0;
  const auto [position, is_new] = registrations_.try_emplace(name.inode);
  Registration& registration = position->second;
  registration.last_use_time = context_.scheduler.get_time();
  if (is_new || (registration.phase == Phase::registered && !registration.covers(name))) {
    std::vector<std::uint64_t>& name_hashes = registration.name_hashes;
    const bool is_shard_full = listed_name_count_ >= max_directory_count * assured_listed_name_count;
    if (name_hashes.size() >= (is_shard_full ? assured_listed_name_count : max_listed_name_count)) {
      if (!registration.overflow_time) registration.overflow_time = registration.last_use_time;
      return 0;
    }
    context_.counters.record("recall.absent_names_registered");
    name_hashes.insert(std::ranges::lower_bound(name_hashes, name.name_hash), name.name_hash);
    ++listed_name_count_;
    state_.write(make_key(RowKind::absent_names, name.inode), encode(name_hashes));
    registration.index = state_.get_latest_index();
    schedule_check();
  }
  return registration.index;
}

bool AbsentNameRegistry::may_grant(const GrantKey& name) const {
  const auto position = registrations_.find(name.inode);
  return position != registrations_.end() && position->second.phase == Phase::registered &&
         position->second.covers(name) && state_.is_committed(position->second.index);
}

void AbsentNameRegistry::record_name_change(InodeId directory) {
  const auto position = registrations_.find(directory);
  if (position != registrations_.end()) ++position->second.name_change_count;
}

void AbsentNameRegistry::check_directories() {
  const bool is_half_full = registrations_.size() > max_directory_count / 2;
  for (auto position = registrations_.begin(); position != registrations_.end();) {
    auto& [directory, registration] = *position;
    const bool is_changing_often = std::exchange(registration.name_change_count, 0) > max_name_change_count_;
    if (registration.phase == Phase::suspended && !is_changing_often) {
      listed_name_count_ -= registration.name_hashes.size();
      position = registrations_.erase(position);
      continue;
    }
    const bool is_unused = context_.scheduler.get_time() > registration.last_use_time + max_unused_duration;
    const bool is_outdated =
        registration.overflow_time &&
        context_.scheduler.get_time() > *registration.overflow_time + max_overflow_duration;
    if (registration.phase == Phase::registered &&
        (is_changing_often || is_outdated || (is_half_full && is_unused)) &&
        tasks_.get_task_count() < max_concurrent_recall_count) {
      registration.phase = Phase::recalling;
      tasks_.spawn(unregister_directory(directory));
    }
    ++position;
  }
  if (!registrations_.empty()) schedule_check();
}

Task<> AbsentNameRegistry::unregister_directory(InodeId directory) {
  co_await grants_.recall_absent_names(directory);
  context_.counters.record("recall.absent_names_unregistered");
  state_.write(make_key(RowKind::absent_names, directory), std::nullopt);
  registrations_.at(directory).phase = Phase::suspended;
}

void AbsentNameRegistry::schedule_check() {
  if (!check_timer_.is_pending())
    check_timer_ = {context_.scheduler, check_period, [this] { check_directories(); }};
}

}  // namespace fieldlock
