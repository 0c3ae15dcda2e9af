#include "server/locking/issuer/absent_name_registry.h"

#include "server/namespace/rows.h"
#include "server/namespace/state/row_batch.h"

namespace fieldlock {
namespace {

constexpr Duration check_period = 1s;
/// Beyond this, the absent names of further directories are not granted.
constexpr std::size_t max_directory_count = 4096;
/// Beyond this, further absent names of a directory are not granted.
constexpr std::size_t max_listed_name_count = 1024;
/// Replaces that limit while the shard lists over this many names for each of max_directory_count.
constexpr std::size_t assured_listed_name_count = 64;
/// A row is erased this long after it had no room for a name.
constexpr Duration max_overflow_duration = 30s;
/// Applies above half of max_directory_count.
constexpr Duration max_unused_duration = 30s;
/// Each recall scans the grant table.
constexpr std::size_t max_concurrent_recall_count = 32;
/// Each new name rewrites its row.
constexpr std::size_t max_row_name_count = 32;

/// The first row has the key of the single row of earlier releases.
std::string make_row_key(InodeId directory, std::size_t row_index) {
  return make_key(RowKind::absent_names, directory) + (row_index == 0 ? "" : encode(row_index));
}

}  // namespace

void AbsentNameRegistry::restore(InodeId directory, std::string_view value) {
  Registration& registration = registrations_[directory];
  registration.last_use_time = context_.scheduler.get_time();
  ++registration.row_count;
  if (value.empty()) {
    grants_.inherit_absent_names(directory);
    registration.overflow_time = registration.last_use_time;
  } else {
    for (const std::uint64_t name_hash : decode_row<std::vector<std::uint64_t>>(value)) {
      add_name(registration, name_hash);
      grants_.inherit_absent_name(GrantKey::for_name(directory, name_hash));
    }
  }
  schedule_check();
}

void AbsentNameRegistry::add_name(Registration& registration, std::uint64_t name_hash) {
  registration.name_hashes.insert(std::ranges::lower_bound(registration.name_hashes, name_hash), name_hash);
  ++listed_name_count_;
}

LogIndex AbsentNameRegistry::register_name(const GrantKey& name) {
  if (registrations_.size() >= max_directory_count && !registrations_.contains(name.inode)) return 0;
  const auto [position, is_new] = registrations_.try_emplace(name.inode);
  Registration& registration = position->second;
  registration.last_use_time = context_.scheduler.get_time();
  if (is_new || (registration.phase == Phase::registered && !registration.covers(name))) {
    const bool is_shard_full = listed_name_count_ >= max_directory_count * assured_listed_name_count;
    if (registration.name_hashes.size() >=
        (is_shard_full ? assured_listed_name_count : max_listed_name_count)) {
      if (!registration.overflow_time) registration.overflow_time = registration.last_use_time;
      return 0;
    }
    context_.counters.record("recall.absent_names_registered");
    add_name(registration, name.name_hash);
    std::vector<std::uint64_t>& row_hashes = registration.last_row_hashes;
    if (row_hashes.empty()) ++registration.row_count;
    row_hashes.push_back(name.name_hash);
    state_.write(make_row_key(name.inode, registration.row_count - 1), encode(row_hashes));
    if (row_hashes.size() == max_row_name_count) row_hashes.clear();
    registration.index = state_.get_latest_index();
    schedule_check();
    // A search through many names would take a commit for each. Those get their grants at the next read.
    if (registration.name_hashes.size() > assured_listed_name_count) return 0;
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
  for (std::size_t index = 0; index < registrations_.at(directory).row_count; ++index)
    state_.write(make_row_key(directory, index), std::nullopt);
  registrations_.at(directory).phase = Phase::suspended;
}

void AbsentNameRegistry::schedule_check() {
  if (!check_timer_.is_pending())
    check_timer_ = {context_.scheduler, check_period, [this] { check_directories(); }};
}

}  // namespace fieldlock
