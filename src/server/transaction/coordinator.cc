#include "server/transaction/coordinator.h"

namespace fieldlock {

TransactionId Coordinator::begin() {
  running_.insert(++transaction_count_);
  return {space.shard, space.state.get_term(), transaction_count_};
}

void Coordinator::abort(const TransactionId& id) { running_.erase(id.number); }

void Coordinator::release(const TransactionId& id, ShardId shard) { tasks_.spawn(deliver_abort(id, shard)); }

Task<> Coordinator::deliver_abort(TransactionId id, ShardId shard) {
  co_await router.call(shard, FinishRequest{id, Decision::abort});
}

void Coordinator::commit(const TransactionId& id, std::vector<ShardId> participants) {
  space.state.write(make_key(RowKind::decision, id), encode(participants), true);
  context.counters.record("txn.decision_proposed");
  tasks_.spawn(deliver_commit(id, std::move(participants), space.state.get_latest_index()));
}

void Coordinator::restore(const TransactionId& id, std::vector<ShardId> participants) {
  context.counters.record("txn.decision_restored");
  tasks_.spawn(deliver_commit(id, std::move(participants), 0));
}

Task<> Coordinator::deliver_commit(TransactionId id, std::vector<ShardId> participants, LogIndex index) {
  co_await space.state.wait_for_commit(index);
  const bool is_restored = id.term != space.state.get_term();
  if (!is_restored) running_.erase(id.number);
  committed_.insert(id);
  context.counters.record("txn.decided");
  std::vector<Router::Pending<Completion>> calls;
  calls.reserve(participants.size());
  for (const ShardId shard : participants)
    calls.push_back(router.call(shard, FinishRequest{id, Decision::commit, is_restored}));
  for (const auto& call : calls) co_await call;
  space.state.write(make_key(RowKind::decision, id), std::nullopt);
  committed_.erase(id);
}

Task<Decision> Coordinator::handle(DecisionRequest request) {
  const TransactionId& id = request.transaction;
  const Term term = space.state.get_term();
  // A restored commit arrives only as a FinishRequest, which also fences the requests of its term.
  if (committed_.contains(id)) co_return id.term == term ? Decision::commit : Decision::undecided;
  // This authority has committed its whole log, so it knows every commit of an earlier term.
  const bool may_commit = id.term > term || (id.term == term && running_.contains(id.number));
  co_return may_commit ? Decision::undecided : Decision::abort;
}

}  // namespace fieldlock
