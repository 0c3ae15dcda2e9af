#include "server/transaction/coordinator.h"

#include <algorithm>
#include <utility>

#include "common/base/check.h"

namespace fieldlock {

TransactionId Coordinator::begin() {
  running_.emplace(++transaction_count_, Phase::started);
  return {space_.shard, space_.state.get_term(), transaction_count_};
}

Future<> Coordinator::stage_transaction(const TransactionId& id, const PreparedRow& row) {
  check(std::exchange(running_.at(id.number), Phase::staged) == Phase::started,
        "a transaction is staged once");
  space_.state.begin_change();
  space_.state.write(make_key(RowKind::prepared, id), encode(row), true);
  erase_delivered_decisions();
  if (row.commit_condition.unlinked_inode != InodeId{}) {
    const InodeId directory = std::get<EraseEntryStep>(row.work.steps.front()).directory;
    last_agent_directories_[id] = directory;
    last_agent_unlinks_[{directory, id}].stage_index = space_.state.get_latest_index();
  }
  context_.counters.record("txn.stage_proposed");
  return space_.state.wait_for_commit(space_.state.get_latest_index());
}

Task<> Coordinator::unstage_transaction(TransactionId id) {
  space_.state.begin_change();
  space_.state.write(make_key(RowKind::prepared, id), std::nullopt);
  context_.counters.record("txn.unstage_proposed");
  co_await space_.state.wait_for_commit(space_.state.get_latest_index());
  if (id.term == space_.state.get_term()) running_.at(id.number) = Phase::started;
  end_last_agent_unlink(id);
  context_.counters.record("txn.unstaged");
}

void Coordinator::finish_staged(const TransactionId& id) {
  const auto phase = running_.extract(id.number);
  check(phase && phase.mapped() == Phase::staged, "only a staged transaction has a last agent");
  space_.state.write(make_key(RowKind::prepared, id), std::nullopt);
  end_last_agent_unlink(id);
}

void Coordinator::end_last_agent_unlink(const TransactionId& id) {
  if (const auto directory = last_agent_directories_.extract(id))
    last_agent_unlinks_.extract({directory.mapped(), id}).mapped().waiters.notify_all();
}

std::vector<Future<>> Coordinator::watch_last_agent_unlinks(InodeId directory) {
  std::vector<Future<>> ends;
  for (auto position = last_agent_unlinks_.lower_bound({directory, TransactionId{}});
       position != last_agent_unlinks_.end() && position->first.first == directory; ++position) {
    LastAgentUnlink& unlink = position->second;
    // The agent gets its request only after the commit of the staged row.
    if (space_.state.is_committed(unlink.stage_index))
      ends.push_back(unlink.waiters.wait(context_.scheduler));
  }
  return ends;
}

void Coordinator::abort(const TransactionId& id) {
  const auto phase = running_.extract(id.number);
  check(phase && phase.mapped() == Phase::started, "only a running transaction that is not staged aborts");
}

void Coordinator::release(const TransactionId& id, ShardId shard) {
  tasks_.spawn(deliver_decision(shard, {{id}, Decision::abort}));
}

void Coordinator::commit(const TransactionId& id, std::vector<ShardId> participants, bool is_deferrable) {
  const auto phase = running_.find(id.number);
  check(id.term == space_.state.get_term() && phase != running_.end() &&
            phase->second != Phase::decision_proposed,
        "only a running transaction commits");
  if (std::exchange(phase->second, Phase::decision_proposed) == Phase::staged)
    space_.state.write(make_key(RowKind::prepared, id), std::nullopt);
  space_.state.write(make_key(RowKind::decision, id), encode(participants), true);
  erase_delivered_decisions();
  context_.counters.record("txn.decision_proposed");
  const LogIndex index = space_.state.get_latest_index();
  const bool is_first_in_entry = proposed_.empty() || proposed_.back().index != index;
  proposed_.push_back({id, std::move(participants), index, is_deferrable});
  if (is_first_in_entry) tasks_.spawn(publish_decisions(index));
}

Task<> Coordinator::publish_decisions(LogIndex index) {
  co_await space_.state.wait_for_commit(index);
  const bool may_defer = running_.size() >= options_.min_batched_transaction_count;
  std::vector<ShardId> urgent_shards;
  for (; !proposed_.empty() && proposed_.front().index <= index; proposed_.pop_front()) {
    const ProposedDecision& decision = proposed_.front();
    running_.erase(decision.id.number);
    undelivered_counts_.emplace(decision.id, decision.participants.size());
    context_.counters.record("txn.decided");
    for (const ShardId shard : decision.participants) {
      Outbox& outbox = outboxes_[shard];
      outbox.transactions.push_back(decision.id);
      if (!may_defer || !decision.is_deferrable) {
        urgent_shards.push_back(shard);
      } else if (outbox.transactions.size() == 1) {
        outbox.timer = {context_.scheduler, options_.max_delivery_delay,
                        [this, shard] { flush_outbox(shard); }};
      }
    }
  }
  for (const ShardId shard : urgent_shards) flush_outbox(shard);
}

void Coordinator::flush_outbox(ShardId shard) {
  Outbox& outbox = outboxes_[shard];
  if (outbox.transactions.empty()) return;
  outbox.timer.cancel();
  context_.counters.record("txn.commits_sent");
  tasks_.spawn(deliver_decision(shard, {std::exchange(outbox.transactions, {}), Decision::commit}));
}

Task<> Coordinator::deliver_decision(ShardId shard, FinishRequest request) {
  co_await router_.call(shard, request);
  if (request.decision != Decision::commit) co_return;
  for (const TransactionId& id : request.transactions) {
    const auto count = undelivered_counts_.find(id);
    if (--count->second != 0) continue;
    undelivered_counts_.erase(count);
    delivered_.push_back(id);
  }
  if (!erasure_timer_.is_pending())
    erasure_timer_ = {context_.scheduler, options_.max_erasure_delay,
                      [this] { erase_delivered_decisions(); }};
}

void Coordinator::erase_delivered_decisions() {
  for (const TransactionId& id : delivered_)
    space_.state.write(make_key(RowKind::decision, id), std::nullopt);
  delivered_.clear();
}

void Coordinator::restore(const TransactionId& id, const std::vector<ShardId>& participants) {
  context_.counters.record("txn.decision_restored");
  start_restored_delivery(id, participants);
}

void Coordinator::start_restored_delivery(const TransactionId& id, const std::vector<ShardId>& participants) {
  if (id.coordinator != space_.shard || id.term >= space_.state.get_term()) {
    space_.on_inconsistency({{}, "a stored decision belongs to no earlier term of this shard"});
    transaction_count_ = std::max(transaction_count_, id.number);
  }
  if (!undelivered_counts_.emplace(id, participants.size()).second) return;
  context_.counters.record("txn.decided");
  for (const ShardId shard : participants)
    tasks_.spawn(deliver_decision(shard, {{id}, Decision::commit, true}));
}

void Coordinator::restore_staged(const TransactionId& id, CommitCondition condition) {
  if (undelivered_counts_.contains(id)) return;
  context_.counters.record("txn.staged_restored");
  resolving_.insert(id);
  tasks_.spawn(resolve_staged(id, std::move(condition)));
}

Task<> Coordinator::resolve_staged(TransactionId id, CommitCondition condition) {
  std::vector<ShardId>& participants = condition.participants;
  std::vector<Router::Pending<PrepareResult>> calls;
  calls.reserve(participants.size());
  for (const ShardId shard : participants)
    calls.push_back(router_.call(shard, ResolveRequest{id, condition.unlinked_inode}));
  bool are_all_prepared = true;
  for (const auto& call : calls) {
    if ((co_await call).vote != Vote::prepared) are_all_prepared = false;
  }
  participants.push_back(space_.shard);
  if (are_all_prepared) {
    space_.state.begin_change();
    space_.state.write(make_key(RowKind::decision, id), encode(participants), true);
    context_.counters.record("txn.resolution_proposed");
    co_await space_.state.wait_for_commit(space_.state.get_latest_index());
    context_.counters.record("txn.resolved_as_committed");
    start_restored_delivery(id, participants);
  } else {
    // A deposed authority, whose successor may have had the participants apply `id`, stops here.
    co_await unstage_transaction(id);
    context_.counters.record("txn.resolved_as_aborted");
    for (const ShardId shard : participants) release(id, shard);
  }
  resolving_.erase(id);
}

Task<Decision> Coordinator::handle(DecisionRequest request) {
  const TransactionId& id = request.transaction;
  const Term term = space_.state.get_term();
  check(id.coordinator == space_.shard, "only the coordinator of a transaction reports its decision");
  // A restored commit arrives only as a FinishRequest, which also ends its term on the participant.
  if (undelivered_counts_.contains(id)) co_return id.term == term ? Decision::commit : Decision::undecided;
  if (id.term > term || resolving_.contains(id)) co_return Decision::undecided;
  // This authority has committed its whole log, so it knows every commit of an earlier term.
  const auto phase = id.term == term ? running_.find(id.number) : running_.end();
  if (phase == running_.end()) co_return Decision::abort;
  // Without a lease, a successor may have committed a staged transaction.
  const bool is_pending = phase->second != Phase::decision_proposed && space_.state.is_readable(0);
  co_return is_pending ? Decision::pending : Decision::undecided;
}

}  // namespace fieldlock
