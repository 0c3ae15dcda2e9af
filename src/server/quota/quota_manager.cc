#include "server/quota/quota_manager.h"

#include <algorithm>
#include <utility>

#include "fieldlock/quota_types.h"
#include "server/mesh/routing/quota_requests.h"
#include "server/quota/allowance_distribution.h"
#include "server/quota/tag_walk.h"

namespace fieldlock {
namespace {

/// Between the starts of two rounds. It bounds what writers at a limit cost the other shards.
constexpr Duration min_round_interval = 10ms;

/// A copy that is resent after this many other changes applies again.
constexpr std::size_t retained_change_count = 4096;

void change_limit(std::optional<std::uint64_t>& limit, std::optional<std::uint64_t> new_limit) {
  if (new_limit) limit = *new_limit != no_quota_limit ? new_limit : std::nullopt;
}

}  // namespace

QuotaManager::QuotaManager(TransactionEnvironment& environment)
    : environment_(environment), change_ids_(retained_change_count) {}

void QuotaManager::restore_row(const KeyValue& row) {
  if (parse_usage_row_kind(row.key) == UsageRowKind::definition) {
    const auto definition = decode_row<QuotaDefinition>(row.value);
    quotas_[definition.id] = {definition};
  } else if (parse_usage_row_kind(row.key) == UsageRowKind::change) {
    const auto [number, change_id] = decode_row<QuotaChangeRow>(row.value);
    change_ids_[number % change_ids_.size()] = change_id;
    change_count_ = std::max(change_count_, number);
  }
}

void QuotaManager::start_tasks() {
  for (const auto& [id, quota] : quotas_) {
    if (quota.definition.state == QuotaState::counting)
      tasks_.spawn(create_quota(id, quota.definition.directory));
    if (quota.definition.state == QuotaState::removed) tasks_.spawn(remove_quota(id));
  }
}

QuotaDefinition* QuotaManager::find_definition(InodeId directory) {
  for (auto& [id, quota] : quotas_) {
    if (quota.definition.directory == directory && quota.definition.state != QuotaState::removed)
      return &quota.definition;
  }
  return nullptr;
}

bool QuotaManager::has_state(QuotaId quota, QuotaState state) const {
  const auto position = quotas_.find(quota);
  return position != quotas_.end() && position->second.definition.state == state;
}

void QuotaManager::store_definition(const QuotaDefinition& definition) {
  state_.write(make_key(UsageRowKind::definition, definition.id), encode(definition));
  state_waiters_.notify_all();
}

Status QuotaManager::apply_change(const QuotaChange& change) {
  if (change.is_stale) return Status::stale;
  QuotaDefinition* definition = find_definition(change.directory);
  const bool is_new = definition == nullptr && !change.should_remove;
  if (is_new) {
    const QuotaId id{environment_.space.numbers.allocate()};
    if (quotas_.size() >= max_quota_count || environment_.space.numbers.is_exhausted())
      return Status::no_space;
    definition = &(quotas_[id] = {{id, change.directory}}).definition;
  }
  state_.begin_change();
  if (change.change_id != 0) {
    const std::uint64_t slot = ++change_count_ % change_ids_.size();
    change_ids_[slot] = change.change_id;
    state_.write(make_key(UsageRowKind::change, slot),
                 encode(QuotaChangeRow{change_count_, change.change_id}));
  }
  if (definition == nullptr) return Status::ok;
  change_limit(definition->file_limit, change.file_limit);
  change_limit(definition->byte_limit, change.byte_limit);
  if (change.should_remove) definition->state = QuotaState::removed;
  store_definition(*definition);
  if (is_new) tasks_.spawn(create_quota(definition->id, change.directory));
  if (change.should_remove) tasks_.spawn(remove_quota(definition->id));
  return Status::ok;
}

Task<Status> QuotaManager::handle(QuotaChange change) {
  const bool is_repeated = change.change_id != 0 && std::ranges::count(change_ids_, change.change_id) != 0;
  const Status status = is_repeated ? Status::ok : apply_change(change);
  // An earlier quota of the directory may still be in removal.
  QuotaIds ids;
  for (const auto& [id, quota] : quotas_) {
    if (status == Status::ok && quota.definition.directory == change.directory) ids.push_back(id);
  }
  for (const QuotaId id : ids) {
    if (has_state(id, QuotaState::enforced)) co_await synchronize_shards(id);
    while (quotas_.contains(id) && !has_state(id, QuotaState::enforced))
      co_await state_waiters_.wait(scheduler_);
  }
  co_await state_.wait_until_readable(state_.get_latest_index());
  co_return status;
}

Task<> QuotaManager::create_quota(QuotaId quota, InodeId directory) {
  // A shard ignores the tags of a quota that it does not know.
  co_await synchronize_shards(quota);
  const std::function<bool()> is_removed = [this, quota] { return !has_state(quota, QuotaState::counting); };
  co_await tag_subtree(environment_, directory, quota, is_removed);
  // The allowances so far were based on a part of the usage, and perhaps on earlier limits.
  while (!is_removed()) {
    const QuotaDefinition old_definition = quotas_.at(quota).definition;
    co_await synchronize_shards(quota);
    if (is_removed()) break;
    QuotaDefinition& definition = quotas_.at(quota).definition;
    if (definition.file_limit != old_definition.file_limit ||
        definition.byte_limit != old_definition.byte_limit)
      continue;
    definition.state = QuotaState::enforced;
    state_.begin_change();
    store_definition(definition);
    environment_.context.counters.record("quota.created");
  }
}

Task<> QuotaManager::remove_quota(QuotaId quota) {
  co_await synchronize_shards(quota);
  quotas_.erase(quota);
  state_.begin_change();
  state_.write(make_key(UsageRowKind::definition, quota), std::nullopt);
  state_waiters_.notify_all();
  environment_.context.counters.record("quota.removed");
}

Task<std::vector<QuotaDefinition>> QuotaManager::handle(DefinitionsRead read) {
  std::vector<QuotaDefinition> definitions;
  const auto add_definition = [&](const ManagedQuota& quota) {
    if (quota.definition.state != QuotaState::removed) definitions.push_back(quota.definition);
  };
  for (const QuotaId id : read.quotas) {
    if (const auto position = quotas_.find(id); position != quotas_.end()) add_definition(position->second);
  }
  if (read.quotas.empty()) {
    for (const auto& [id, quota] : quotas_) add_definition(quota);
  }
  co_await state_.wait_until_readable(state_.get_latest_index());
  co_return definitions;
}

Task<std::vector<QuotaAmount>> QuotaManager::handle(AllowanceRequest request) {
  const std::shared_ptr<const Round> round = co_await wait_for_round(request.quotas);
  std::vector<QuotaAmount> remainders;
  for (const QuotaId quota : request.quotas) {
    if (const std::optional<Usage>& remainder = round->remainders.at(quota))
      remainders.push_back({quota, *remainder});
  }
  co_return remainders;
}

Task<std::shared_ptr<const QuotaManager::Round>> QuotaManager::wait_for_round(QuotaIds quotas) {
  if (!next_round_) next_round_ = std::make_shared<Round>();
  std::shared_ptr<Round> round = next_round_;
  for (const QuotaId quota : quotas) round->remainders.try_emplace(quota);
  const Future<> end = round->waiters.wait(scheduler_);
  if (!std::exchange(is_running_rounds_, true)) tasks_.spawn(run_rounds());
  co_await end;
  co_return round;
}

Task<> QuotaManager::synchronize_shards(QuotaId quota) {
  for (bool is_applied = false; !is_applied;) {
    if (!next_round_) next_round_ = std::make_shared<Round>();
    next_round_->totally_recalled_quotas.insert(quota);
    const std::shared_ptr<const Round> round = co_await wait_for_round(QuotaIds(1, quota));
    is_applied = round->is_applied;
  }
}

Task<> QuotaManager::run_rounds() {
  while (next_round_) {
    co_await sleep_until(scheduler_, earliest_round_time_);
    earliest_round_time_ = scheduler_.get_time() + min_round_interval;
    const std::shared_ptr<Round> round = std::exchange(next_round_, nullptr);
    co_await run_round(*round);
    round->waiters.notify_all();
  }
  is_running_rounds_ = false;
}

Task<> QuotaManager::run_round(Round& round) {
  const std::size_t shard_count = environment_.context.cluster_map.shard_count;
  AllowanceRecall recall;
  for (const auto& [id, remainder] : round.remainders) {
    const auto quota = quotas_.find(id);
    const bool has_unmet_need = quota != quotas_.end() && quota->second.has_unmet_need;
    recall.items.push_back({id, has_unmet_need || round.totally_recalled_quotas.contains(id)});
  }
  std::vector<RecallReply> replies =
      co_await call_quota_services(environment_.router, std::vector(shard_count, recall));
  environment_.context.counters.record("quota.allowances_recalled");

  std::vector<AllowanceGrant> grants;
  grants.reserve(shard_count);
  for (const RecallReply& reply : replies) grants.push_back({reply.token});
  for (std::size_t index = 0; index < recall.items.size(); ++index) {
    const QuotaId id = recall.items[index].quota;
    for (AllowanceGrant& grant : grants) grant.items.push_back({id});
    if (!quotas_.contains(id) || has_state(id, QuotaState::removed)) continue;
    ManagedQuota& quota = quotas_.at(id);
    std::vector<AllowanceReport> reports;
    reports.reserve(shard_count);
    for (RecallReply& reply : replies) reports.push_back(std::move(reply.reports.at(index)));
    const AllowanceDistribution distribution = distribute_allowance(quota.definition, reports);
    for (std::size_t shard = 0; shard < shard_count; ++shard)
      grants[shard].items.back().increase = distribution.increases[shard];
    quota.has_unmet_need = distribution.has_unmet_need;
    round.remainders[id] = distribution.remainder;
  }
  // The definitions must be durable. And the lease shows that every recall of a later manager follows these,
  // so that it either counts a grant of this round or invalidates its token.
  co_await state_.wait_until_readable(state_.get_latest_index());
  const std::vector<bool> results = co_await call_quota_services(environment_.router, std::move(grants));
  round.is_applied = std::ranges::count(results, false) == 0;
  environment_.context.counters.record("quota.allowances_granted");
}

}  // namespace fieldlock
