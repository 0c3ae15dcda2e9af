#include "server/transaction/participant.h"

#include <algorithm>

#include "server/namespace/queries.h"
#include "server/namespace/step_applier.h"
#include "server/transaction/ownership_conditions.h"
#include "server/transaction/work_slicer.h"

namespace fieldlock {
namespace {

constexpr Duration inquiry_delay = 200ms;
constexpr Duration inquiry_check_period = 50ms;
constexpr std::size_t max_inquiry_count_per_check = 4096;
constexpr std::size_t install_slice_row_count = 1024;

}  // namespace

std::shared_ptr<Branch> Participant::get_branch(const TransactionId& id) {
  std::shared_ptr<Branch>& branch = branches_[id];
  if (!branch) branch = std::make_shared<Branch>(space_.locks, context_.scheduler.get_time() + inquiry_delay);
  if (!inquiry_timer_.is_pending())
    inquiry_timer_ = {context_.scheduler, inquiry_check_period, [this] { start_inquiries(); }};
  return branch;
}

void Participant::end_branch(const TransactionId& id, Branch& branch) {
  if (std::exchange(branch.is_finished, true)) return;
  if (branch.prepared) {
    space_.prepared_results.remove_results(branch.prepared->steps, branch.locks);
    counts_.remove_branch(id, branch.prepared->steps);
  }
  branch.locks.release_all();
  branches_.erase(id);
}

void Participant::hold_prepared(const TransactionId& id, const std::shared_ptr<Branch>& branch,
                                PreparedWork work) {
  check(!branch->prepared && !branch->is_finished, "a branch is prepared once, before it finishes");
  branch->predates_recovery = barrier_.is_recovering();
  branch->locks.has_only_planned_locks = !branch->locks.holds_any();
  branch->locks.acquire_now(work.locks);
  branch->locks.mark_prepared();
  counts_.add_branch(id, branch, work.steps);
  space_.prepared_results.add_results(work.steps, branch->locks);
  branch->prepared = std::move(work);
}

void Participant::end_term(ShardId coordinator, Term term) {
  Term& ended_term = ended_terms_[coordinator];
  ended_term = std::max(ended_term, term);
}

bool Participant::has_term_ended(const TransactionId& id) const {
  const auto ended_term = ended_terms_.find(id.coordinator);
  return ended_term != ended_terms_.end() && id.term <= ended_term->second;
}

void Participant::restore(const TransactionId& id, PreparedWork work) {
  context_.counters.record("txn.prepared_restored");
  const std::shared_ptr<Branch> branch = get_branch(id);
  branch->inquiry_time = context_.scheduler.get_time();
  // The row may be committed, so it must be restored whatever it contradicts.
  std::erase_if(work.locks, [&](const LockRequest& lock) {
    const bool is_usable = lock.key.shard == space_.shard && branch->locks.can_acquire({&lock, 1});
    if (!is_usable) space_.on_inconsistency({lock.key.inode, "a prepared transaction cannot hold its lock"});
    return !is_usable;
  });
  hold_prepared(id, branch, std::move(work));
}

Task<> Participant::wait_for_prepared_branches() {
  std::vector<std::shared_ptr<Branch>> branches;
  for (const auto& [id, branch] : branches_) {
    if (branch->prepared) branches.push_back(branch);
  }
  for (const std::shared_ptr<Branch>& branch : branches) {
    if (!branch->is_finished) co_await branch->locks.wait_for_release();
  }
}

Task<Completion> Participant::handle(RecallRequest request) {
  co_await barrier_.clear(request.client, std::move(request.locks), request.mode);
  co_return Completion{};
}

Task<Facts> Participant::handle(ValidateRequest request) {
  const LockTable::PrepareSequence sequence = space_.locks.get_prepare_sequence();
  for (const LockKey& key : request.keys) {
    if (space_.locks.find_prepared_writer(key, sequence) != nullptr)
      co_await space_.locks.wait_for_prepared_writers(key, sequence);
  }
  Workspace workspace{space_};
  co_return co_await compute_with_rows(workspace, [&](Workspace& rows) {
    return QueryEvaluator{rows, nullptr, PlanPurpose::recall}.evaluate_all(request.queries);
  });
}

Task<Facts> Participant::handle(AcquireRequest request) {
  std::shared_ptr<Branch> branch;
  if (request.release_from || !request.locks.empty()) {
    branch = get_branch(request.transaction);
    branch->locks.client = request.client;
    // A coordinator that has lost its data can repeat the id of a prepared transaction.
    if (request.release_from && !branch->prepared) branch->locks.release_from(*request.release_from);
    const TimePoint start_time = context_.scheduler.get_time() - request.age;
    for (const LockRequest& lock : request.locks) {
      if (!branch->is_finished && !branch->prepared)
        co_await branch->locks.acquire_in_order(lock, start_time);
    }
  } else if (const auto known = branches_.find(request.transaction); known != branches_.end()) {
    branch = known->second;
  }
  Workspace workspace{space_};
  co_return co_await compute_with_rows(workspace, [&](Workspace& rows) {
    return QueryEvaluator{rows, branch ? &branch->locks : nullptr}.evaluate_all(request.queries);
  });
}

PrepareResult Participant::vote(Workspace& workspace, const Branch& branch,
                                const PrepareRequest& request) const {
  if (has_term_ended(request.transaction)) {
    context_.counters.record("txn.prepare_of_ended_term");
    return {Vote::conflict};
  }
  if (branch.prepared) return {Vote::prepared};
  PrepareResult result{Vote::prepared,
                       QueryEvaluator{workspace, &branch.locks}.evaluate_all(request.queries)};
  const bool is_valid = result.facts == request.expected;
  if (branch.is_finished || !branch.locks.can_acquire(request.work.locks)) {
    result.vote = Vote::conflict;
  } else if (!is_valid) {
    result.vote = Vote::mismatch;
  } else if (barrier_.is_blocked(workspace, request.client, request.work.locks)) {
    result.vote = Vote::needs_recall;
  } else if (!std::ranges::all_of(request.conditions, [&](const OwnershipCondition& condition) {
               return verify_condition(condition, workspace, cache_);
             })) {
    result.vote = Vote::unverified;
  }
  if (is_valid) result.facts = {};
  return result;
}

Task<> Participant::wait_for_ownership(InodeId directory) {
  context_.counters.record("txn.ownership_fetched");
  const Future<> fetched{context_.scheduler};
  const Timer timeout{context_.scheduler, options_.ownership_fetch_timeout, [fetched] { fetched.set(); }};
  tasks_.spawn(fetch_ownership(directory, fetched));
  co_await fetched;
}

Task<> Participant::fetch_ownership(InodeId directory, Future<> fetched) {
  co_await cache_.fetch_ownership(directory);
  fetched.set();
}

Task<PrepareResult> Participant::decide_as_last_agent(const PrepareRequest& request, Branch& branch) {
  const auto& removal = std::get<RemoveLinkStep>(request.work.steps.at(0));
  Workspace workspace{space_};
  bool is_repeated = false;
  const PrepareResult result = co_await compute_with_rows(workspace, [&](Workspace& rows) {
    // After the end of its term, the transaction may have aborted and another one may have removed the link.
    is_repeated = !has_term_ended(request.transaction) && !has_first_link(rows.read_inode(removal.inode));
    if (is_repeated) return PrepareResult{};
    PrepareResult validation = vote(rows, branch, request);
    if (validation.vote == Vote::prepared && rows.is_complete())
      StepApplier{rows, request.work.time_ns}(removal);
    return validation;
  });
  end_branch(request.transaction, branch);
  if (result.vote != Vote::prepared) {
    context_.counters.record("txn.last_agent_refused");
    co_return result;
  }
  if (!is_repeated) {
    space_.on_cross_shard_steps(workspace, {request.transaction});
    workspace.commit();
    barrier_.record_writes(request.client, request.work.locks, false);
  }
  context_.counters.record(is_repeated ? "txn.last_agent_repeated" : "txn.last_agent_proposed");
  co_await space_.state.wait_for_commit(space_.state.get_latest_index());
  co_return result;
}

Task<PrepareResult> Participant::handle(PrepareRequest request) {
  const std::shared_ptr<Branch> branch = get_branch(request.transaction);
  branch->locks.client = request.client;
  for (const Step& step : request.work.steps) {
    // A repeated request must not wait for its own branch.
    const auto* link = std::get_if<AddLinkStep>(&step);
    if (link != nullptr && !branch->prepared) co_await space_.locks.wait_for_older_links(link->inode);
  }
  for (const OwnershipCondition& condition : request.conditions) {
    if (get_home_shard(condition.directory) != space_.shard &&
        !find_ownership_or_bound(cache_, condition.directory))
      co_await wait_for_ownership(condition.directory);
  }
  if (request.is_last_agent) co_return co_await decide_as_last_agent(request, *branch);
  Workspace workspace{space_};
  PrepareResult result =
      co_await compute_with_rows(workspace, [&](Workspace& rows) { return vote(rows, *branch, request); });
  if (result.vote != Vote::prepared) co_return result;
  if (!branch->prepared) {
    PreparedRow row{std::move(request.work)};
    workspace.insert(make_key(RowKind::prepared, request.transaction), row);
    workspace.commit();
    branch->prepared_index = space_.state.get_latest_index();
    hold_prepared(request.transaction, branch, std::move(row.work));
    context_.counters.record("txn.prepare_proposed");
  }
  co_await space_.state.wait_for_commit(branch->prepared_index);
  context_.counters.record("txn.prepared");
  co_return result;
}

Task<PrepareResult> Participant::handle(ResolveRequest request) {
  const TransactionId& id = request.transaction;
  end_term(id.coordinator, id.term);
  space_.state.begin_change();
  space_.state.write(make_key(RowKind::ended_term, TransactionId{id.coordinator}),
                     encode(ended_terms_.at(id.coordinator)));
  const auto branch = branches_.find(id);
  bool is_prepared = branch != branches_.end() && branch->second->prepared;
  if (request.unlinked_inode != InodeId{}) {
    Workspace workspace{space_};
    is_prepared = !has_first_link(co_await compute_with_rows(
        workspace, [&](Workspace& rows) { return rows.read_inode(request.unlinked_inode); }));
    context_.counters.record(is_prepared ? "txn.last_agent_resolved_as_committed"
                                         : "txn.last_agent_resolved_as_aborted");
  }
  context_.counters.record("txn.term_end_proposed");
  co_await space_.state.wait_for_commit(space_.state.get_latest_index());
  context_.counters.record("txn.term_ended");
  co_return PrepareResult{is_prepared ? Vote::prepared : Vote::conflict};
}

Task<Completion> Participant::handle(FinishRequest request) {
  for (const TransactionId& id : request.transactions) {
    if (request.is_restored) end_term(id.coordinator, id.term);
    co_await finish(id, request.decision);
  }
  if (request.decision == Decision::commit) {
    co_await space_.state.wait_for_commit_lazily(space_.state.get_latest_index());
    // A deposed leader would take a transaction that its successor prepared for an applied one.
    if (!space_.state.is_readable(0)) co_await space_.state.wait_until_readable(0);
  }
  co_return Completion{};
}

Task<> Participant::install_results(const ResultHandover& handover) {
  WorkSlicer slicer{context_, space_.state, install_slice_row_count};
  space_.results.raise_expired_epoch(handover.expired_epoch);
  for (const ResultHandover::Record& record : handover.records) {
    space_.state.begin_change();
    space_.results.install_record(record);
    co_await slicer.charge_rows(1);
  }
}

Task<> Participant::finish(TransactionId id, Decision decision) {
  const auto known = branches_.find(id);
  if (known == branches_.end()) co_return;
  const std::shared_ptr<Branch> branch = known->second;
  check(decision == Decision::commit || decision == Decision::abort,
        "a branch finishes with a commit or an abort");
  if (branch->decision != Decision::undecided && branch->decision != decision) {
    space_.on_inconsistency({{}, "a coordinator has reported both a commit and an abort"});
    decision = branch->decision;
  }
  branch->decision = decision;
  if (const std::optional<PreparedWork>& work = branch->prepared) {
    Workspace workspace{space_};
    if (decision == Decision::commit) {
      for (const Step& step : work->steps) {
        if (const auto* install = std::get_if<InstallResultsStep>(&step))
          co_await install_results(install->results);
      }
      const bool is_finished = co_await compute_with_rows(workspace, [&](Workspace& rows) {
        if (branch->is_finished) return true;
        for (const Step& step : work->steps) std::visit(StepApplier{rows, work->time_ns}, step);
        return false;
      });
      if (is_finished) co_return;
    }
    for (const LockRequest& lock : work->locks)
      check(branch->locks.holds(lock), "a prepared branch holds its locks until it is applied or aborted");
    workspace.erase(make_key(RowKind::prepared, id));
    if (decision == Decision::commit) {
      space_.on_committed_steps(workspace, work->steps, work->time_ns);
      space_.on_cross_shard_steps(workspace, {id, /*is_committed=*/true, is_plain_insertion(work->steps)});
    }
    workspace.commit();
    if (decision == Decision::commit)
      barrier_.record_writes(branch->locks.client, work->locks, branch->predates_recovery);
    context_.counters.record(decision == Decision::commit ? "txn.applied" : "txn.prepared_aborted");
  }
  end_branch(id, *branch);
}

void Participant::start_inquiries() {
  std::size_t inquiry_count = 0;
  for (const auto& [id, branch] : branches_) {
    if (!are_inquiries_enabled_ || inquiry_count == max_inquiry_count_per_check) break;
    if (branch->inquiry_time > context_.scheduler.get_time()) continue;
    ++inquiry_count;
    tasks_.spawn(inquire(id, branch));
  }
  if (!branches_.empty())
    inquiry_timer_ = {context_.scheduler, inquiry_check_period, [this] { start_inquiries(); }};
}

Task<> Participant::inquire(TransactionId id, std::shared_ptr<Branch> branch) {
  branch->inquiry_time = TimePoint::max();
  const Decision decision = co_await router_.call(id.coordinator, DecisionRequest{id});
  branch->inquiry_time = context_.scheduler.get_time() + inquiry_delay;
  if (decision == Decision::undecided || decision == Decision::pending || branch->is_finished) co_return;
  context_.counters.record(decision == Decision::commit ? "txn.in_doubt_committed" : "txn.in_doubt_aborted");
  co_await finish(id, decision);
}

}  // namespace fieldlock
