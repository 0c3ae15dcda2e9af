#include "server/locking/issuer/absent_name_registry.h"

#include "server/namespace/rows.h"

namespace fieldlock {
namespace {

constexpr Duration check_period = 1s;
/// Beyond this, the absent names of further directories are not granted.
constexpr std::size_t max_directory_count = 4096;
/// Applies above half of max_directory_count.
constexpr Duration max_unused_duration = 30s;
/// Each recall scans the grant table.
constexpr std::size_t max_concurrent_recall_count = 32;

}  // namespace

void AbsentNameRegistry::restore(InodeId directory) {
  registrations_[directory] = {.last_use_time = context_.scheduler.get_time()};
  grants_.inherit_absent_names(directory);
  schedule_check();
}

LogIndex AbsentNameRegistry::register_directory(InodeId directory) {
  if (registrations_.size() >= max_directory_count && !registrations_.contains(directory)) return 0;
  const auto [position, is_new] = registrations_.try_emplace(directory);
  Registration& registration = position->second;
  registration.last_use_time = context_.scheduler.get_time();
  if (is_new) {
    context_.counters.record("recall.absent_names_registered");
    state_.write(make_key(RowKind::absent_names, directory), std::string{});
    registration.index = state_.get_latest_index();
    schedule_check();
  }
  return registration.index;
}

bool AbsentNameRegistry::may_grant_in(InodeId directory) const {
  const auto position = registrations_.find(directory);
  return position != registrations_.end() && position->second.phase == Phase::registered &&
         state_.is_committed(position->second.index);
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
      position = registrations_.erase(position);
      continue;
    }
    const bool is_unused = context_.scheduler.get_time() > registration.last_use_time + max_unused_duration;
    if (registration.phase == Phase::registered && (is_changing_often || (is_half_full && is_unused)) &&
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
