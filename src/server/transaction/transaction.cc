#include "server/transaction/transaction.h"

#include "server/locking/issuer/ordered_reservations.h"
#include "server/transaction/prepared_counts.h"

#include <algorithm>
#include <iterator>

namespace fieldlock {
namespace {

/// Wrong guesses cause the first mismatches. More of them mean contention, which the FIFO queues resolve.
constexpr std::size_t max_try_count = 4;
/// The tries of a replacing rename: one with guessed facts, and one with the corrected ones.
constexpr std::size_t uncontended_try_count = 2;
/// A batch holds its name, so it conflicts mostly with tries that are about to abort. Its ordered acquisition
/// takes two round trips for each shard.
constexpr std::size_t max_queued_try_count = 6;

/// A corrected fact can lead to a further guess, as the destination of a rename does to its link count.
/// Beyond that, a contended name would never stop changing.
constexpr std::size_t max_validation_count = 4;
/// The admission of a mutation covers a plan up to this cost.
constexpr std::size_t usual_plan_cost = 64;

template <class Range>
std::vector<LockRequest> to_vector(const Range& locks) {
  return {locks.begin(), locks.end()};
}

/// Returns whether the moment at which `request` is prepared can matter to the order of operations.
bool is_observable(const PrepareRequest& request) {
  return !request.queries.empty() || std::ranges::any_of(request.work.locks, [](const LockRequest& lock) {
    return lock.intent != LockIntent::none;
  });
}

PreparedRow make_staged_row(Planner& plan, RecordResultStep result_step, InodeId unlinked_inode) {
  PreparedRow row{{plan.get_time_ns(), to_vector(plan.get_locks(plan.get_shard()))}};
  row.work.steps.reserve(plan.get_local_steps().size() + 1);
  std::ranges::copy(plan.get_local_steps(), std::back_inserter(row.work.steps));
  row.work.steps.emplace_back(std::move(result_step));
  for (const auto& [shard, work] : plan.get_remote_work()) row.commit_condition.participants.push_back(shard);
  row.commit_condition.unlinked_inode = unlinked_inode;
  return row;
}

}  // namespace

Transaction::Transaction(TransactionEnvironment& environment, Plannable& operation, ClientId client,
                         Acquisition acquisition)
    : environment_(environment),
      operation_(operation),
      client_(client),
      acquisition_(acquisition),
      start_time_(environment.context.scheduler.get_time()),
      inputs_(environment),
      local_locks_(environment.space.locks),
      plan_(environment.space, inputs_, local_locks_, 0) {
  local_locks_.client = client;
}

bool Transaction::is_cancelled() const {
  return cancellation_->is_due(environment_.context.scheduler.get_time());
}

Task<std::optional<LogIndex>> Transaction::run(Contention contention) {
  for (std::size_t attempt_count = 1;; ++attempt_count) {
    const Vote vote = co_await run_attempt();
    if (vote == Vote::prepared) decide();
    end_attempt();
    if (vote == Vote::prepared) co_return plan_.get_workspace().get_required_index();
    if (is_cancelled()) co_return std::nullopt;
    if (std::exchange(lacks_allowance_, false)) {
      release_permits();
      --attempt_count;
      if (!co_await cancellation_->run_interruptibly(wait_for_allowance())) co_return std::nullopt;
    } else if (vote == Vote::unverified) {
      environment_.context.counters.record("txn.ownership_unverified");
      may_stage_ = false;
    } else if (vote == Vote::needs_recall) {
      allowance_.release();
      release_permits();
      Timer timeout;
      if (recall_timeout_)
        timeout = {environment_.context.scheduler, *recall_timeout_, [this] { cancellation_->cancel(); }};
      if (!co_await cancellation_->run_interruptibly(clear_barriers())) co_return std::nullopt;
    } else if (acquisition_ == Acquisition::ordered) {
      environment_.context.counters.record("txn.restarted");
      inputs_.count_restart();
    } else if (!may_try_again(vote, attempt_count, contention)) {
      environment_.context.counters.record("txn.ordered");
      acquisition_ = Acquisition::ordered;
      if (contention == Contention::stop && !is_behind_ownership_writer_) {
        allowance_.release();
        release_permits();
        co_return std::nullopt;
      }
    }
  }
}

bool Transaction::may_try_again(Vote vote, std::size_t attempt_count, Contention contention) const {
  if (!queued_locks_.empty()) return attempt_count < max_queued_try_count;
  return vote != Vote::conflict &&
         attempt_count < (contention == Contention::stop ? uncontended_try_count : max_try_count);
}

bool Transaction::run_plan(PlanPurpose purpose) {
  // The participants journal the time with their steps.
  if (prepared_work_.empty()) time_ns_ = environment_.context.scheduler.get_wall_time_ns();
  inputs_.begin_run();
  plan_ = Planner{environment_.space, inputs_, local_locks_, time_ns_, purpose};
  operation_.plan(plan_);
  PlanAdmission& admission = environment_.barrier.get_admission();
  admission.charge_rows(plan_.get_workspace());
  admission.charge_cost(std::max(plan_.estimate_cost(), usual_plan_cost) - usual_plan_cost);
  return plan_.get_workspace().is_complete() && inputs_.is_complete();
}

Task<> Transaction::fetch_missing() {
  Workspace& workspace = plan_.get_workspace();
  workspace.discard_changes();
  co_await (workspace.is_complete() ? inputs_.fetch_missing(id_.value_or(TransactionId{}))
                                    : workspace.load_missing_rows());
  if (prepared_work_.empty()) co_await environment_.barrier.get_admission().wait_for_turn(client_, 0);
}

Task<bool> Transaction::complete_plan() {
  while (!run_plan()) {
    if (plan_.get_workspace().is_complete() && inputs_.needs_layout()) co_return false;
    co_await fetch_missing();
  }
  co_return true;
}

bool Transaction::needs_large_plan_permit() const {
  return mutation_ != nullptr && !large_plan_permit_ &&
         plan_.estimate_cost() >= environment_.options.min_large_plan_cost;
}

bool Transaction::needs_ordered_permit() const {
  return mutation_ != nullptr && !ordered_permit_ && acquisition_ == Acquisition::ordered;
}

Task<> Transaction::acquire_permit() {
  const TimePoint request_time = environment_.context.scheduler.get_time();
  const std::uint32_t uid = mutation_->credentials.uid;
  const bool is_large = needs_large_plan_permit();
  const std::size_t cost = plan_.estimate_cost();
  plan_.reset_plan();
  if (is_large) {
    ordered_permit_.reset();
    co_await large_plan_permit_.emplace(environment_.large_plans, uid, cost);
  } else {
    co_await ordered_permit_.emplace(environment_.ordered_mutations,
                                     std::tuple{uid, mutation_->target.inode, mutation_->target.name}, 1);
  }
  // The members of a backlog would otherwise keep overtaking later operations in the queues of locks.
  if (const TimePoint time = environment_.context.scheduler.get_time(); time != request_time)
    start_time_ = time;
  co_await environment_.barrier.get_admission().wait_for_turn(client_);
}

void Transaction::release_permits() {
  ordered_permit_.reset();
  large_plan_permit_.reset();
}

Task<> Transaction::wait_for_allowance() {
  const QuotaCharges charges = plan_.get_quota_charges();
  plan_.reset_plan();
  environment_.context.counters.record("quota.allowance_awaited");
  if (!co_await allowance_.wait_to_hold(environment_.context.scheduler, charges))
    inputs_.record_refusal(charges);
  co_await environment_.barrier.get_admission().wait_for_turn(client_);
}

Task<Vote> Transaction::run_attempt() {
  if (acquisition_ == Acquisition::try_first) {
    for (const LockRequest& request : queued_locks_)
      co_await local_locks_.acquire_in_order(request, start_time_);
  }
  while (!is_cancelled()) {
    const bool is_complete = run_plan();
    if (needs_large_plan_permit() || needs_ordered_permit()) {
      co_await cancellation_->run_interruptibly(acquire_permit());
    } else if (is_complete) {
      break;
    } else {
      co_await cancellation_->run_interruptibly(fetch_missing());
    }
  }
  if (is_cancelled()) co_return Vote::conflict;
  if (!std::exchange(has_queued_, true) && environment_.barrier.has_earlier_waiters(plan_.get_locks())) {
    co_return Vote::needs_recall;
  }
  if (acquisition_ == Acquisition::ordered) {
    const std::optional<Vote> vote = co_await cancellation_->run_interruptibly(acquire_in_order());
    if (!vote || is_cancelled()) co_return Vote::conflict;
    if (*vote != Vote::prepared) co_return *vote;
  }
  while (true) {
    if (const std::optional<Vote> vote = check_local_locks()) {
      if (*vote != Vote::prepared) co_return *vote;
      if (matches_prepared()) {
        plan_.apply_local_steps();
        if (plan_.get_workspace().is_complete()) co_return Vote::prepared;
      } else if (!prepared_work_.empty()) {
        co_return Vote::mismatch;
      } else if (const std::optional<Plannable::Outcome> outcome = find_stageable_outcome()) {
        co_return co_await stage_and_commit(*outcome);
      } else {
        for (const auto& [shard, work] : plan_.get_remote_work())
          prepared_work_[shard] = {work, to_vector(plan_.get_locks(shard))};
        if (const Vote remote_vote = co_await prepare_participants(); remote_vote != Vote::prepared)
          co_return remote_vote;
      }
    }
    if (!plan_.get_workspace().is_complete()) co_await fetch_missing();
    if (!co_await complete_plan()) co_return Vote::mismatch;
  }
}

std::optional<Vote> Transaction::check_local_locks() {
  const bool is_local = plan_.get_remote_work().empty();
  const Planner::Locks subset = is_local ? Planner::Locks{} : plan_.get_locks(plan_.get_shard());
  const Planner::Locks& locks = is_local ? plan_.get_locks() : subset;
  const bool is_blocked = environment_.barrier.is_blocked(plan_.get_workspace(), client_, locks);
  if (!plan_.get_workspace().is_complete()) return std::nullopt;
  // The other transaction may change the facts, and with them the keys to recall.
  if (!local_locks_.can_acquire(locks)) {
    is_behind_ownership_writer_ = local_locks_.can_apply_now(locks);
    if (!is_local || !is_behind_ownership_writer_) return Vote::conflict;
  }
  if (is_blocked) return Vote::needs_recall;
  lacks_allowance_ = !allowance_.try_hold(plan_.get_quota_charges());
  if (lacks_allowance_) return Vote::conflict;
  // A local plan takes effect before anything else runs, so it need not enter the lock table.
  if (!is_local) local_locks_.acquire_now(locks);
  return Vote::prepared;
}

const LockRequest* Transaction::find_unheld_lock() const {
  return std::ranges::find_if(plan_.get_locks(), [&](const LockRequest& request) {
    if (request.key.shard == plan_.get_shard()) return !local_locks_.holds(request);
    const auto held = remote_locks_.find(request.key);
    return held == remote_locks_.end() || !covers(held->second, request.mode);
  });
}

Task<Vote> Transaction::acquire_in_order() {
  while (true) {
    if (const LockRequest* lock = find_unheld_lock(); lock != plan_.get_locks().end()) {
      operation_.forget_reads();
      plan_.get_workspace().discard_changes();
      co_await release_from(lock->key);
      co_await acquire_run(lock);
      co_await environment_.barrier.get_admission().wait_for_turn(client_);
    } else if (!co_await operation_.read_under_locks()) {
      co_return Vote::prepared;
    }
    if (!co_await complete_plan()) co_return Vote::mismatch;
  }
}

Task<> Transaction::release_from(LockKey first_key) {
  absl::btree_set<ShardId> shards;
  for (auto held = remote_locks_.lower_bound(first_key); held != remote_locks_.end();
       held = remote_locks_.erase(held)) {
    shards.insert(held->first.shard);
  }
  if (local_locks_.release_from(first_key) || !shards.empty()) {
    environment_.context.counters.record("txn.lock_set_changed");
    inputs_.count_restart();
  }
  std::vector<Router::Pending<Facts>> calls;
  for (const ShardId shard : shards)
    calls.push_back(environment_.router.call(shard, AcquireRequest{get_id(), first_key}));
  for (const auto& call : calls) co_await call;
}

Task<> Transaction::acquire_run(const LockRequest* first) {
  // A run ends where the facts that it brings may change the later locks.
  const LockKey& key = first->key;
  const auto* end = std::find_if(first, plan_.get_locks().end(), [&](const LockRequest& request) {
    return request.key.shard != key.shard || request.key.kind != key.kind;
  });
  if (key.shard == plan_.get_shard()) {
    for (const LockRequest& request : std::span{first, end})
      co_await local_locks_.acquire_in_order(request, start_time_);
    co_return;
  }
  const std::vector<Query>& queries = plan_.get_remote_work().at(key.shard).queries;
  contacted_shards_.insert(key.shard);
  Facts facts = co_await environment_.router.call(
      key.shard, AcquireRequest{get_id(),
                                {},
                                {first, end},
                                queries,
                                environment_.context.scheduler.get_time() - start_time_,
                                client_});
  inputs_.learn(key.shard, queries, std::move(facts));
  for (const LockRequest& request : std::span{first, end}) remote_locks_.emplace(request.key, request.mode);
}

Task<Vote> Transaction::prepare_participants(std::vector<OwnershipCondition> conditions) {
  std::vector<Router::Pending<PrepareResult>> calls;
  for (const auto& [shard, work] : plan_.get_remote_work()) {
    if (!has_last_agent_) contacted_shards_.insert(shard);
    PrepareRequest request{get_id(),
                           client_,
                           work.queries,
                           work.expected,
                           {time_ns_, to_vector(plan_.get_locks(shard)), work.steps}};
    if (is_observable(request)) request.conditions = conditions;
    request.is_last_agent = has_last_agent_;
    calls.push_back(environment_.router.call(shard, std::move(request)));
  }
  environment_.context.counters.record("txn.prepare_sent");
  Vote vote = Vote::prepared;
  auto call = calls.begin();
  for (const auto& [shard, work] : plan_.get_remote_work()) {
    PrepareResult result = co_await *call++;
    vote = std::max(vote, result.vote);
    inputs_.learn(shard, work.queries, std::move(result.facts));
  }
  co_return vote;
}

std::optional<Plannable::Outcome> Transaction::find_stageable_outcome() {
  const bool is_stageable =
      may_stage_ && !plan_.get_workspace().has_writes() &&
      plan_.get_remote_work().size() <= environment_.options.max_staged_participant_count;
  return is_stageable ? operation_.get_outcome() : std::nullopt;
}

InodeId Transaction::find_last_agent_inode() {
  const TransactionOptions& options = environment_.options;
  if (!may_use_last_agent_ || acquisition_ == Acquisition::ordered) return {};
  if (environment_.coordinator.get_running_count() < options.min_last_agent_transaction_count ||
      environment_.context.mesh.get_loop_delay() < options.min_last_agent_loop_delay)
    return {};
  const std::span<const Step> local_steps = plan_.get_local_steps();
  if (local_steps.size() != 1 || !std::holds_alternative<EraseEntryStep>(local_steps.front()) ||
      plan_.get_remote_work().size() != 1)
    return {};
  const std::vector<Step>& steps = plan_.get_remote_work().begin()->second.steps;
  const auto* removal = steps.size() == 1 ? std::get_if<RemoveLinkStep>(&steps.front()) : nullptr;
  // A later link is also absent while the AddLinkStep of an acknowledged transaction is only prepared.
  return removal != nullptr && removal->link_id == 0 ? removal->inode : InodeId{};
}

Task<Vote> Transaction::stage_and_commit(Plannable::Outcome outcome) {
  Coordinator& coordinator = environment_.coordinator;
  const std::uint32_t epoch = environment_.context.mesh.get_request_epoch();
  const InodeId unlinked_inode = find_last_agent_inode();
  has_last_agent_ = unlinked_inode != InodeId{};
  const Future<> stage_commit = coordinator.stage_transaction(
      get_id(),
      make_staged_row(plan_, make_result_step(*outcome.mutation, outcome.result, epoch), unlinked_inode));
  predates_recovery_ = environment_.barrier.is_recovering();
  local_locks_.mark_prepared();
  if (has_last_agent_) {
    may_use_last_agent_ = false;
    co_await stage_commit;
  }
  const Vote vote = co_await prepare_participants(inputs_.make_conditions(outcome.mutation->credentials));
  if (vote != Vote::prepared) {
    // A resent copy of the refused request may still be prepared, and a successor would then commit. A last
    // agent also refuses a deposed coordinator, whose transaction may have committed.
    co_await coordinator.unstage_transaction(get_id());
    co_return vote;
  }
  if (!has_last_agent_) co_await stage_commit;
  is_committed_ = true;
  environment_.context.counters.record(has_last_agent_ ? "txn.committed_by_last_agent"
                                                       : "txn.committed_in_one_round");
  co_return co_await compute_with_rows(plan_.get_workspace(), [&](Workspace& /*rows*/) {
    plan_.apply_local_steps();
    return Vote::prepared;
  });
}

bool Transaction::matches_prepared() {
  return std::ranges::all_of(plan_.get_remote_work(), [&](const auto& element) {
    const auto prepared = prepared_work_.find(element.first);
    return prepared != prepared_work_.end() && prepared->second.work == element.second &&
           std::ranges::equal(prepared->second.locks, plan_.get_locks(element.first));
  });
}

void Transaction::decide() {
  check(inputs_.is_complete(), "a transaction decides a plan that had all its inputs");
  if (is_committed_)
    environment_.space.on_committed_steps(plan_.get_workspace(), plan_.get_local_steps(),
                                          plan_.get_time_ns());
  const bool is_plain_rename = std::ranges::all_of(
      plan_.get_remote_work(), [](const auto& element) { return is_plain_insertion(element.second.steps); });
  if (!plan_.get_remote_work().empty())
    environment_.space.on_cross_shard_steps(plan_.get_workspace(),
                                            {get_id(), is_committed_, is_plain_rename});
  plan_.get_workspace().commit();
  allowance_.consume();
  environment_.barrier.record_writes(client_, plan_.get_locks(), is_committed_ && predates_recovery_);
  if (has_last_agent_) {
    environment_.coordinator.finish_staged(get_id());
    id_.reset();
    return;
  }
  std::vector<ShardId> participants;
  for (const auto& [shard, work] : plan_.get_remote_work()) {
    check(id_ && (is_committed_ || prepared_work_.contains(shard)),
          "every participant has prepared before the decision");
    // Until its decision is durable, only the rows of all participants prove a staged transaction's commit.
    if (work.steps.empty() && !is_committed_) continue;
    participants.push_back(shard);
    contacted_shards_.erase(shard);
  }
  if (participants.empty()) return;
  const TransactionId id = get_id();
  environment_.coordinator.commit(id, std::move(participants),
                                  is_plain_rename && acquisition_ == Acquisition::try_first);
  for (const ShardId shard : std::exchange(contacted_shards_, {}))
    environment_.coordinator.release(id, shard);
  id_.reset();
}

void Transaction::end_attempt() {
  local_locks_.release_all();
  has_last_agent_ = false;
  if (!id_) return;
  environment_.coordinator.abort(*id_);
  for (const ShardId shard : std::exchange(contacted_shards_, {}))
    environment_.coordinator.release(*id_, shard);
  id_.reset();
  remote_locks_.clear();
  prepared_work_.clear();
}

Task<bool> Transaction::validate_facts() {
  std::vector<Router::Pending<Facts>> calls;
  for (const auto& [shard, work] : plan_.get_remote_work()) {
    if (work.queries.empty()) continue;
    ValidateRequest request{.queries = work.queries};
    std::ranges::transform(plan_.get_locks(shard), std::back_inserter(request.keys), &LockRequest::key);
    calls.push_back(environment_.router.call(shard, std::move(request)));
  }
  bool is_valid = true;
  auto call = calls.begin();
  for (const auto& [shard, work] : plan_.get_remote_work()) {
    if (work.queries.empty()) continue;
    Facts facts = co_await *call++;
    is_valid = is_valid && facts == work.expected;
    inputs_.learn(shard, work.queries, std::move(facts));
  }
  co_return is_valid;
}

Task<> Transaction::make_validated_plan() {
  for (std::size_t validation_count = 0;; ++validation_count) {
    while (!run_plan(PlanPurpose::recall)) co_await fetch_missing();
    plan_.get_workspace().discard_changes();
    if (validation_count == max_validation_count || co_await validate_facts()) co_return;
    environment_.context.counters.record("txn.recall_plan_corrected");
    co_await environment_.barrier.get_admission().wait_for_turn(client_);
  }
}

Task<> Transaction::clear_barriers() {
  check(!id_ && !local_locks_.holds_any(), "a transaction holds no lock while it waits for a client");
  co_await make_validated_plan();
  const bool is_starving = std::exchange(has_cleared_barriers_, true) &&
                           environment_.context.scheduler.get_time() - start_time_ > reservation_duration &&
                           std::ranges::any_of(plan_.get_locks(), OrderedReservations::is_reservable);
  OrderedReservations reservations{environment_.context, environment_.router, client_};
  if (is_starving) co_await reservations.reserve_inodes(plan_.get_locks());
  const BarrierMode mode = is_starving ? BarrierMode::recall : BarrierMode::clear;
  std::vector<Router::Pending<Completion>> calls;
  for (const auto& [shard, work] : plan_.get_remote_work()) {
    calls.push_back(
        environment_.router.call(shard, RecallRequest{client_, to_vector(plan_.get_locks(shard)), mode}));
  }
  co_await environment_.barrier.clear(client_, to_vector(plan_.get_locks(plan_.get_shard())), mode);
  for (const auto& call : calls) co_await call;
  if (is_starving || !calls.empty()) co_await environment_.barrier.get_admission().wait_for_turn(client_);
}

const TransactionId& Transaction::get_id() {
  if (!id_) id_ = environment_.coordinator.begin();
  return *id_;
}

}  // namespace fieldlock
