#include "server/transaction/coordinator.h"

#include "common/base/check.h"
#include "server/namespace/rows.h"

namespace fieldlock {

TransactionId Coordinator::begin() {
  running_.insert(++transaction_count_);
  return {space_.shard, space_.state.get_term(), transaction_count_};
}

void Coordinator::abort(const TransactionId& id) {
  check(running_.erase(id.number) == 1, "only a running transaction aborts");
}

void Coordinator::release(const TransactionId& id, ShardId shard) { tasks_.spawn(deliver_abort(id, shard)); }

Task<> Coordinator::deliver_abort(TransactionId id, ShardId shard) {
  co_await router_.call(shard, FinishRequest{id, Decision::abort});
}

void Coordinator::commit(const TransactionId& id, std::vector<ShardId> participants) {
  check(id.term == space_.state.get_term() && running_.contains(id.number),
        "only a running transaction commits");
  space_.state.write(make_key(RowKind::decision, id), encode(participants), true);
  context_.counters.record("txn.decision_proposed");
  tasks_.spawn(deliver_commit(id, std::move(participants), space_.state.get_latest_index()));
}

void Coordinator::restore(const TransactionId& id, std::vector<ShardId> participants) {
  check(id.coordinator == space_.shard && id.term < space_.state.get_term(),
        "a restored decision belongs to an earlier term of this shard");
  context_.counters.record("txn.decision_restored");
  tasks_.spawn(deliver_commit(id, std::move(participants), 0));
}

Task<> Coordinator::deliver_commit(TransactionId id, std::vector<ShardId> participants, LogIndex index) {
  co_await space_.state.wait_for_commit(index);
  const bool is_restored = id.term != space_.state.get_term();
  if (!is_restored) running_.erase(id.number);
  check(committed_.insert(id).second, "a transaction is decided once");
  context_.counters.record("txn.decided");
  std::vector<Router::Pending<Completion>> calls;
  calls.reserve(participants.size());
  for (const ShardId shard : participants)
    calls.push_back(router_.call(shard, FinishRequest{id, Decision::commit, is_restored}));
  for (const auto& call : calls) co_await call;
  space_.state.write(make_key(RowKind::decision, id), std::nullopt);
  committed_.erase(id);
}

Task<Decision> Coordinator::handle(DecisionRequest request) {
  const TransactionId& id = request.transaction;
  const Term term = space_.state.get_term();
  check(id.coordinator == space_.shard, "only the coordinator of a transaction reports its decision");
  // A restored commit arrives only as a FinishRequest, which also rejects later requests of its term.
  if (committed_.contains(id)) co_return id.term == term ? Decision::commit : Decision::undecided;
  // This authority has committed its whole log, so it knows every commit of an earlier term.
  const bool may_commit = id.term > term || (id.term == term && running_.contains(id.number));
  co_return may_commit ? Decision::undecided : Decision::abort;
}

}  // namespace fieldlock
