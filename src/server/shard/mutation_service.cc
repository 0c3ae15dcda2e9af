#include "server/shard/mutation_service.h"

#include "common/protocol/mutation_weight.h"
#include "common/protocol/validation.h"
#include "server/namespace/mutation_planner.h"
#include "server/transaction/transaction.h"

namespace fieldlock {
namespace {

constexpr Duration slow_recall_timeout = 100ms;
/// This many users can each have their share of the capacity beyond max_mutation_count.
constexpr std::size_t min_light_user_count = 64;

RecallPolicy get_recall_policy(const Mutation& mutation) {
  const auto* rename = std::get_if<RenameOperation>(&mutation.operation);
  return rename != nullptr ? rename->recall_policy : RecallPolicy::wait;
}

bool is_success(const MutationResult& result) {
  return result.outcome == MutationOutcome::decided && result.status == Status::ok;
}

/// Such a mutation has capacity of its own, because those that wait for its lock may have reached the limit.
bool is_release(const Mutation& mutation) {
  if (const auto* contents = std::get_if<ContentOperation>(&mutation.operation))
    return is_holder_step(contents->step);
  return std::holds_alternative<UnlockOperation>(mutation.operation);
}

class PlannableMutation : public Plannable {
 public:
  PlannableMutation(const ShardMutation& request, const StagedPublication* staged_publication)
      : mutation_(request.mutation), staged_publication_(staged_publication), is_voided_(request.is_voided) {}

  void plan(Planner& planner) override {
    // Checked in every run: while this copy waited, another one may have been executed on another shard.
    result = result_search.find_result(planner.get_workspace().get_namespace(), mutation_);
    is_repeated = result.has_value();
    if (is_repeated || !result_search.is_complete()) return;
    MutationPlanner mutation_planner{planner, mutation_, staged_publication_};
    result =
        is_voided_ || is_void_request(mutation_) ? mutation_planner.plan_void() : mutation_planner.plan();
  }

  [[nodiscard]] std::optional<Outcome> get_outcome() const override {
    if (is_repeated || !result || !is_success(*result)) return std::nullopt;
    return Outcome{&mutation_, *result};
  }

  std::optional<MutationResult> result;  ///< Absent on the wrong shard.
  bool is_repeated = false;
  ResultSearch result_search;

 private:
  const Mutation& mutation_;
  const StagedPublication* staged_publication_;
  bool is_voided_;
};

}  // namespace

bool MutationService::may_start(const Mutation& mutation) {
  return environment_.barrier.get_admission().is_open(mutation.client) &&
         !std::holds_alternative<LinkOperation>(mutation.operation) &&
         environment_.space.prepared_results.find_owner(mutation.client, mutation.sequence) == nullptr &&
         insertion_throttle_.try_admit(mutation);
}

Task<> MutationService::wait_for_start(const Mutation& mutation) {
  ShardNamespace& space = environment_.space;
  if (!insertion_throttle_.try_admit(mutation))
    co_await insertion_throttle_.wait_for_move(mutation.target.inode);
  if (const auto* link = std::get_if<LinkOperation>(&mutation.operation))
    co_await space.locks.wait_for_older_links(link->inode);
  // Afterwards, only this copy's own transaction or delegation can prepare a result of the mutation.
  if (space.prepared_results.find_owner(mutation.client, mutation.sequence) != nullptr) {
    environment_.context.counters.record("txn.result_awaited");
    co_await space.prepared_results.wait_for_result(mutation.client, mutation.sequence);
  }
  co_await wait_for_turn(mutation.client);
}

Task<> MutationService::wait_for_turn(ClientId client) {
  co_await environment_.barrier.get_admission().wait_for_turn(client);
}

Task<MutationService::Execution> MutationService::execute(const ShardMutation& request,
                                                          Cancellation& cancellation,
                                                          const StagedPublication* staged_publication) {
  const Mutation& mutation = request.mutation;
  ShardState& state = environment_.space.state;
  if (!may_start(mutation)) co_await cancellation.run_interruptibly(wait_for_start(mutation));
  PlannableMutation operation{request, staged_publication};
  const RecallPolicy recall_policy = get_recall_policy(mutation);
  if (recall_policy == RecallPolicy::recall_only) {
    Transaction transaction{environment_, operation, mutation.client, cancellation};
    if (co_await cancellation.run_interruptibly(transaction.clear_barriers()))
      co_return {MutationResult{.status = Status::busy}};
    co_return {MutationResult{.outcome = MutationOutcome::refused}};
  }
  bool is_slow = false;
  Timer slow_timer;
  if (recall_policy == RecallPolicy::fail_if_slow) {
    Scheduler& scheduler = environment_.context.scheduler;
    slow_timer = {scheduler, scheduler.get_time() + slow_recall_timeout, [&] {
                    is_slow = true;
                    cancellation.cancel();
                  }};
  }
  std::optional<LogIndex> required_index;
  bool is_committed = false;
  while (true) {
    Transaction transaction{environment_, operation, mutation.client, cancellation};
    transaction.set_mutation(mutation);
    if (delegator_.can_delegate(mutation)) {
      if (!delegator_.is_contended(mutation))
        required_index = co_await transaction.run(Transaction::Contention::stop);
      if (!required_index) {
        if (const auto index =
                co_await delegator_.delegate_rename(mutation, operation.result_search, cancellation)) {
          ++executed_count_;
          co_return {MutationResult{}, *index, true};
        }
        co_await cancellation.run_interruptibly(wait_for_turn(mutation.client));
      }
    }
    if (!required_index) required_index = co_await transaction.run();
    is_committed = transaction.is_committed();
    if (!required_index || operation.result_search.is_complete()) break;
    required_index.reset();
    if (!co_await cancellation.run_interruptibly(
            results_.complete_search(operation.result_search, mutation)) ||
        !co_await cancellation.run_interruptibly(wait_for_turn(mutation.client)))
      break;
  }
  if (!required_index && is_slow) {
    if (mutation.is_resent) co_return co_await void_resent_copy(request);
    co_return {MutationResult{.status = Status::busy}};
  }
  if (!required_index) {
    environment_.context.counters.record("mutation.dropped");
    co_return {MutationResult{.outcome = MutationOutcome::refused}};
  }
  if (!operation.result) co_return {};

  const MutationResult result = *operation.result;
  if (operation.is_repeated) {
    environment_.context.counters.record(result.outcome == MutationOutcome::refused ? "results.table_full"
                                                                                    : "mutation.repeated");
    const bool is_unknown = result.outcome == MutationOutcome::expired && mutation.is_resent;
    co_return {is_unknown ? MutationResult{MutationOutcome::unknown} : result, state.get_latest_index()};
  }
  // The error of a resent mutation is journaled too, so that a delayed first copy cannot apply later. That of
  // a publication ends a lease.
  if (!is_success(result) && !mutation.is_resent && find_publication(mutation.operation) == nullptr)
    co_return {result, *required_index};
  ++executed_count_;
  if (!environment_.space.results.record_result(mutation, result,
                                                environment_.context.mesh.get_request_epoch()))
    environment_.space.on_inconsistency({mutation.target.inode, "a mutation was executed twice"});
  co_return {result, is_committed ? 0 : state.get_latest_index(), true};
}

Task<MutationService::Execution> MutationService::void_resent_copy(ShardMutation request) {
  environment_.context.counters.record("rename.slow_resend_voided");
  request.void_copy();
  Cancellation cancellation;
  co_return co_await execute(request, cancellation);
}

Task<MutationService::Execution> MutationService::execute_publication(const ShardMutation& request,
                                                                      const Publication& publication,
                                                                      Cancellation& cancellation) {
  const InodeId inode = request.mutation.target.inode;
  const ClientId client = request.mutation.client;
  files_.get_recaller().begin_publication(inode, client);
  const Execution execution = co_await stage_and_execute(
      request, files_.get_stager().stage_publication(inode, client, publication), cancellation);
  files_.get_recaller().end_publication(inode, client, execution.result && is_success(*execution.result));
  co_return execution;
}

Task<MutationService::Execution> MutationService::execute_packed_publish(const ShardMutation& request,
                                                                         const PublishOperation& publish,
                                                                         Cancellation& cancellation) {
  ShardNamespace& space = environment_.space;
  const NumberAllocator::PendingValue number{space.numbers};
  const InodeId inode = make_inode_id(space.shard, space.shard, number.get());
  co_return co_await stage_and_execute(request, files_.get_stager().stage_new_file(inode, publish),
                                       cancellation);
}

Task<MutationService::Execution> MutationService::stage_and_execute(const ShardMutation& request,
                                                                    Task<PublicationStager::Staging> stage,
                                                                    Cancellation& cancellation) {
  // The stager has bounds of its own, so that a slow store takes no capacity from other mutations.
  const std::uint32_t uid = request.mutation.credentials.uid;
  const std::size_t weight = get_mutation_weight(request.mutation);
  running_weight_ -= weight;
  user_weights_[uid] -= weight;
  if (user_weights_[uid] == 0) user_weights_.erase(uid);
  const auto staging = co_await cancellation.run_interruptibly(std::move(stage));
  running_weight_ += weight;
  user_weights_[uid] += weight;
  if (!staging || staging->is_refused) co_return {MutationResult{.outcome = MutationOutcome::refused}};
  const Execution execution =
      co_await execute(request, cancellation, staging->publication ? &*staging->publication : nullptr);
  if (!execution.is_journaled || !is_success(execution.result.value_or(MutationResult{})))
    files_.get_stager().discard_staging(*staging);
  co_return execution;
}

bool MutationService::has_capacity(const Mutation& mutation) const {
  if (running_weight_ < max_mutation_count_) return true;
  // Mutations that wait for one user's lock would otherwise keep all other users from the shard.
  const auto entry = user_weights_.find(mutation.credentials.uid);
  const std::size_t user_weight = entry != user_weights_.end() ? entry->second : 0;
  const bool is_light_user = user_weight < max_mutation_count_ / min_light_user_count;
  return running_weight_ <
         max_mutation_count_ * (1 + (is_light_user ? 1 : 0) + (is_release(mutation) ? 2 : 0));
}

Task<> MutationService::wait_for_earlier_copies(MutationId id) {
  while (running_.contains(id)) co_await running_.at(id).wait(environment_.context.scheduler);
}

Task<MutationService::Execution> MutationService::handle(const ShardMutation& request,
                                                         Cancellation& cancellation) {
  const Mutation& mutation = request.mutation;
  const MutationId id{mutation.client, mutation.sequence};
  if (running_.contains(id) && !co_await cancellation.run_interruptibly(wait_for_earlier_copies(id)))
    co_return {MutationResult{.outcome = MutationOutcome::refused}};
  if (!has_capacity(mutation) || environment_.context.cluster_map.membership.is_revoked(request.certificate))
    co_return {MutationResult{.outcome = MutationOutcome::refused}};

  running_.try_emplace(id);
  const std::size_t weight = get_mutation_weight(mutation);
  running_weight_ += weight;
  user_weights_[mutation.credentials.uid] += weight;
  const Publication* publication = find_publication(mutation.operation);
  const PublishOperation* publish = find_packed_publish(mutation.operation);
  Task<Execution> task = publication != nullptr ? execute_publication(request, *publication, cancellation)
                         : publish != nullptr   ? execute_packed_publish(request, *publish, cancellation)
                                                : execute(request, cancellation);
  const Execution execution = co_await task;
  running_weight_ -= weight;
  const auto user_weight = user_weights_.find(mutation.credentials.uid);
  user_weight->second -= weight;
  if (user_weight->second == 0) user_weights_.erase(user_weight);
  running_.extract(id).mapped().notify_all();
  if (execution.result && !execution.is_journaled)
    co_await environment_.space.state.wait_until_readable(execution.required_index);
  co_return execution;
}

}  // namespace fieldlock
