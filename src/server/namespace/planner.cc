#include "server/namespace/planner.h"

#include <algorithm>

namespace fieldlock {

void Planner::lock(const LockKey& key, LockMode mode, LockIntent intent, PriorValue prior_value) {
  if (key.shard != get_shard()) remote_work_[key.shard];
  auto* position = std::ranges::lower_bound(locks_, key, {}, &LockRequest::key);
  if (position == locks_.end() || position->key != key) {
    locks_.insert(position, {key, mode, intent, prior_value});
    return;
  }
  if (position->mode != mode) position->mode = LockMode::exclusive;
  // A key is written twice only for two names with one hash.
  if (intent >= LockIntent::write)
    position->prior_value = position->intent < LockIntent::write ? prior_value : PriorValue::unknown;
  position->intent = std::max(position->intent, intent);
}

void Planner::keep_permissions(const LockKey& key, KeptPermissions kept_permissions) {
  std::ranges::find(locks_, key, &LockRequest::key)->kept_permissions = kept_permissions;
}

Planner::Locks Planner::get_locks(ShardId shard) const {
  Locks locks;
  std::ranges::copy_if(locks_, std::back_inserter(locks),
                       [&](const LockRequest& request) { return request.key.shard == shard; });
  return locks;
}

void Planner::add_step(ShardId shard, Step step) {
  if (shard == get_shard()) {
    local_steps_.push_back(std::move(step));
  } else {
    remote_work_[shard].steps.push_back(std::move(step));
  }
}

void Planner::add_quota_charge(QuotaId quota, const Usage& amount) {
  auto* charge = std::ranges::find(quota_charges_, quota, &QuotaAmount::quota);
  if (charge == quota_charges_.end()) return quota_charges_.push_back({quota, amount});
  charge->amount += amount;
  if (charge->amount == Usage{}) quota_charges_.erase(charge);
}

void Planner::discard_changes() {
  quota_charges_.clear();
  workspace_.discard_changes();
  local_steps_.clear();
  for (auto& [shard, work] : remote_work_) work.steps.clear();
  for (LockRequest& request : locks_) request.intent = LockIntent::none;
}

std::size_t Planner::estimate_cost() const {
  constexpr std::size_t participant_cost = 16;
  std::size_t cost = locks_.size() + (participant_cost * remote_work_.size());
  const auto add_fragments = [&](std::span<const Step> steps) {
    for (const Step& step : steps) {
      if (const auto* extension = std::get_if<ExtendPartStep>(&step)) cost += extension->ranges.size();
    }
  };
  add_fragments(local_steps_);
  for (const auto& [shard, work] : remote_work_) add_fragments(work.steps);
  return cost;
}

void Planner::apply_local_steps() {
  for (const Step& step : local_steps_) std::visit(StepApplier{workspace_, time_ns_}, step);
}

}  // namespace fieldlock
