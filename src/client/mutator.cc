#include "client/mutator.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "common/protocol/validation.h"

namespace fieldlock::client {
namespace {

/// With fewer concurrent mutations, a release would cost more than the results that it erases.
constexpr std::uint64_t min_burst_size = 16;
constexpr Duration release_delay = 1s;
/// Each chained mutation whose lookup is unanswered when the connection fails costs a commit on every shard.
constexpr std::size_t max_chained_lookup_count = 32;

using InodePair = std::pair<InodeId, InodeId>;

InodePair get_addressed_inodes(const Mutation& mutation) {
  InodeId other{};
  if (const auto* link = std::get_if<LinkOperation>(&mutation.operation)) other = link->inode;
  if (const auto* rename = std::get_if<RenameOperation>(&mutation.operation))
    other = rename->destination.inode;
  return {mutation.target.inode, other};
}

bool addresses_handle(const MutationPlan& plan, InodePair inodes) {
  return plan.location->base == inodes.first ||
         (plan.other_location != nullptr && plan.other_location->base == inodes.second);
}

/// Returns false for zero, and for a handle of the request.
bool is_resolved_from_path(const MutationPlan& plan, InodeId inode) {
  return inode != InodeId{} && inode != plan.location->base &&
         (plan.other_location == nullptr || inode != plan.other_location->base);
}

std::vector<LockFence> remove_duplicates(std::vector<LockFence> fences) {
  std::ranges::sort(fences);
  fences.erase(std::ranges::unique(fences).begin(), fences.end());
  return fences;
}

/// Returns the result of a request that ends before its path is resolved.
std::optional<Result<AnyReply>> find_early_result(const MutationPlan& plan) {
  if (const Status status = validate_operation(plan.operation); status != Status::ok)
    return make_error(status);
  const auto* set_size = std::get_if<SetSizeOperation>(&plan.operation);
  if (set_size != nullptr && set_size->is_open_for_writing && !plan.location->path.empty()) {
    return make_error(Status::invalid_argument, "is_open_for_writing needs a handle without a path");
  }
  // utimensat succeeds without a lookup if both times are omitted.
  const auto* set_times = std::get_if<SetTimesOperation>(&plan.operation);
  if (set_times != nullptr && set_times->atime.kind == TimeUpdate::Kind::keep &&
      set_times->mtime.kind == TimeUpdate::Kind::keep) {
    return EmptyReply{};
  }
  return std::nullopt;
}

}  // namespace

Task<Result<AnyReply>> Mutator::run(const AnyRequest& request, MutationPlan& plan, CallContext& call,
                                    std::shared_ptr<PendingMutation> pending) {
  if (std::holds_alternative<Lock>(request)) return run_lock(request, plan, call, std::move(pending));
  if (plan.scope != LockScope{}) return run_scoped_unlock(request, call);
  return run_mutation(request, plan, call, std::move(pending));
}

Task<Result<AnyReply>> Mutator::run_lock(const AnyRequest& request, MutationPlan& plan, CallContext& call,
                                         std::shared_ptr<PendingMutation> pending) {
  if (auto result = find_early_result(plan)) co_return std::move(*result);
  // The owner of the scope has received an error, so a plain Unlock must release what a resend acquires.
  if (pending) plan.scope = {};
  if (plan.scope != LockScope{}) locks_.begin_acquisition(plan.scope);
  Result<AnyReply> result = co_await run_mutation(request, plan, call, pending);
  locks_.finish_acquisition(plan.scope);
  const bool is_unknown = !result && result.error().status == Status::unknown;
  if (is_unknown && !pending) locks_.record_unknown_lock();
  if (!is_unknown && pending) locks_.record_resolved_lock();
  co_return result;
}

Task<Result<AnyReply>> Mutator::run_scoped_unlock(const AnyRequest& request, CallContext& call) {
  const LockScope scope = std::get<Unlock>(request).scope;
  locks_.end_scope(scope);
  const Location location{locks_.find_unreleased_inode(scope).value_or(InodeId{})};
  UnlockOperation unlock = locks_.make_scope_release(location.base);
  if (unlock.groups == Groups::none) co_return EmptyReply{};
  MutationPlan plan{.location = &location, .operation = std::move(unlock), .scope = scope};
  Result<AnyReply> result = co_await run_mutation(request, plan, call, nullptr);
  if (result || result.error().status != Status::retry) co_return result;
  // The scope has ended, so Status::retry, which says that nothing happened, would be false.
  auto pending = std::make_shared<PendingMutation>(context_.get_client_id(), request);
  pending->mutation.credentials = call.credentials;
  co_return std::unexpected(Error{.status = Status::unknown, .pending = std::move(pending)});
}

Task<Result<AnyReply>> Mutator::run_mutation(const AnyRequest& request, MutationPlan& plan, CallContext& call,
                                             std::shared_ptr<PendingMutation> pending) {
  if (auto result = find_early_result(plan)) co_return std::move(*result);
  const bool is_write = !std::holds_alternative<Lock>(request) && !std::holds_alternative<Unlock>(request);
  const ExplicitLocks::Usages usages = is_write ? locks_.get_usages() : ExplicitLocks::Usages{};
  Exchange exchange;
  Mutation& mutation =
      exchange.call.body.emplace<Mutation>(pending ? pending->mutation
                                                   : Mutation{.client = context_.get_client_id(),
                                                              .credentials = call.credentials,
                                                              .fences = select_fences(plan),
                                                              .operation = std::move(plan.operation),
                                                              .requests_grants = call.should_cache_result});
  // A fenced caller can still take and release explicit locks, which change no file.
  if (is_write && !pending) mutation.lock_fences = remove_duplicates(std::move(call.lock_fences));
  if (mutation.lock_fences.size() > max_lock_fence_count) {
    co_return make_local_error(Status::invalid_argument,
                               fmt::format("more than {} distinct lock_fences", max_lock_fence_count));
  }
  std::optional<InodePair> stale_inodes;
  for (bool needs_inode = false;;) {
    if (!mutation.is_resent) {
      const Status status = co_await resolve(plan, needs_inode || call.is_reserving_names(), exchange, call);
      if (status != Status::ok) co_return make_error(status);
      // Inode numbers are never reused, so the same addresses would be stale again.
      if (!mutation.is_resent && !exchange.frame_number && stale_inodes == get_addressed_inodes(mutation)) {
        co_return make_error(addresses_handle(plan, *stale_inodes) ? Status::stale : Status::not_found);
      }
    }
    const OrStatus<MutationResult> result = co_await submit(exchange, plan, call);
    if (!result) {
      if (!mutation.is_resent) co_return make_error(result.error());
      Result<AnyReply> unknown = make_unknown_error(request, std::move(mutation), std::move(pending));
      if (exchange.result != nullptr) unknown.error().message = expired_result_message;
      co_return unknown;
    }
    const bool is_unlock = std::holds_alternative<UnlockOperation>(mutation.operation);
    if (result->outcome == MutationOutcome::redirected) {
      needs_inode = true;
    } else if (result->status == Status::stale && !is_unlock) {
      context_.record("client.stale_mutation");
      calls_.record_stale_inode(call);
      stale_inodes = get_addressed_inodes(mutation);
    } else if (is_resolved_from_path(plan, exchange.unreachable_inode)) {
      calls_.record_stale_inode(call);
    } else if (result->status == Status::retry) {
      context_.record("client.voided_mutation");
    } else {
      co_return make_reply(plan, mutation, *result);
    }
  }
}

Task<Status> Mutator::resolve(const MutationPlan& plan, bool needs_inode, Exchange& exchange,
                              CallContext& call) {
  auto& mutation = std::get<Mutation>(exchange.call.body);
  const std::optional<WalkGoal> goal = MutationResolver::find_single_walk(plan, mutation.operation);
  return goal && !needs_inode ? resolve_single_walk(plan, *goal, exchange, call)
                              : resolver_.resolve(plan, needs_inode, mutation, call);
}

Task<Status> Mutator::resolve_single_walk(const MutationPlan& plan, WalkGoal goal, Exchange& exchange,
                                          CallContext& call) {
  PathWalk walk{*plan.location, call.credentials, {.goal = goal, .follow = plan.follow}};
  std::optional<Status> status = reader_.advance_walk(walk, call);
  if (!status) {
    if (co_await chain_mutation(plan, walk, exchange, call)) co_return Status::ok;
    status = co_await reader_.finish_walk(walk, call);
  }
  if (status == Status::ok)
    MutationResolver::set_target(plan, {walk.get_inode(), std::string{walk.get_name()}},
                                 std::get<Mutation>(exchange.call.body));
  co_return *status;
}

Task<bool> Mutator::chain_mutation(const MutationPlan& plan, PathWalk& walk, Exchange& exchange,
                                   CallContext& call) {
  if (chained_lookup_count_ == max_chained_lookup_count || calls_.get_channel().is_moving()) co_return false;
  Exchange lookup{.call = {.body = walk.make_read(false)}};
  auto& read = std::get<ReadCall>(lookup.call.body);
  const std::optional<std::string_view> name = walk.find_name_after(read);
  if (!name) co_return false;
  auto& mutation = std::get<Mutation>(exchange.call.body);
  MutationResolver::set_target(plan, {InodeId{}, std::string{*name}}, mutation);
  assign_sequence(plan, mutation);
  read.chained_mutations.push_back(std::move(mutation));
  ++chained_lookup_count_;
  co_await calls_.perform(lookup, call);
  --chained_lookup_count_;
  mutation = std::move(read.chained_mutations.front());
  if (mutation.is_resent) co_return true;
  auto* answer = lookup.result != nullptr ? &std::get<ReadResult>(*lookup.result) : nullptr;
  if (answer != nullptr && answer->starts_mutation) {
    set_directory(mutation, find_last_directory(read, *answer).value_or(InodeId{}));
    calls_.adopt_chained_mutation(exchange, lookup);
    co_return true;
  }
  sequences_.release(mutation.sequence);
  if (answer != nullptr) reader_.accept_answer(walk, lookup, call);
  co_return false;
}

Task<OrStatus<MutationResult>> Mutator::submit(Exchange& exchange, const MutationPlan& plan,
                                               CallContext& call) {
  auto& mutation = std::get<Mutation>(exchange.call.body);
  const auto* lock = std::get_if<LockOperation>(&mutation.operation);
  while (true) {
    if (lock != nullptr && !locks_.reserve(mutation.target, *lock)) {
      co_return std::unexpected(Status::no_locks);
    }
    if (!mutation.is_resent && !exchange.frame_number) assign_sequence(plan, mutation);
    if (plan.scope == LockScope{}) select_holds(mutation);
    co_await calls_.perform(exchange, call);
    if (lock != nullptr) locks_.release_reservation();
    const auto* result = exchange.result != nullptr ? &std::get<MutationResult>(*exchange.result) : nullptr;
    const bool is_unknown = result != nullptr && result->outcome == MutationOutcome::unknown;
    // The session server resends too.
    if (is_unknown) mutation.is_resent = true;
    const bool is_expired = is_unknown || (result != nullptr && result->outcome == MutationOutcome::expired);
    if (mutation.is_resent && (result == nullptr || is_expired)) co_return std::unexpected(Status::unknown);

    sequences_.release(mutation.sequence);
    mutation.is_resent = false;
    if (result == nullptr) co_return std::unexpected(Status::retry);
    // The answer to a void request. The caller resolves the path again.
    if (mutation.target.inode == InodeId{}) co_return *result;
    exchange.is_delayed = is_expired || result->status == Status::retry;
    if (exchange.is_delayed) continue;
    if (result->outcome == MutationOutcome::decided) co_return *result;
    context_.record("client.redirected_mutation");
    if (plan.follow && result->type == FileType::symlink) co_return *result;
    mutation.target = {result->inode};
  }
}

void Mutator::assign_sequence(const MutationPlan& plan, Mutation& mutation) {
  mutation.sequence = sequences_.allocate();
  if (std::holds_alternative<LockOperation>(mutation.operation))
    locks_.record_sequence(plan.scope, mutation.sequence);
  sequences_.advance_floor();
  mutation.sequence_floor = sequences_.get_floor();
  mutation.retained_sequences = sequences_.get_retained_ranges();
  if (mutation.sequence - mutation.sequence_floor >= min_burst_size &&
      !std::exchange(has_recent_burst_, true) && !release_timer_.is_pending()) {
    handle_release_timer();
  }
}

std::vector<Fence> Mutator::select_fences(const MutationPlan& plan) const {
  return plan.scope != LockScope{} || std::holds_alternative<LockOperation>(plan.operation)
             ? locks_.get_enclosing_fences(plan.scope)
             : locks_.get_fences();
}

void Mutator::select_holds(Mutation& mutation) const {
  auto* lock = std::get_if<LockOperation>(&mutation.operation);
  if (lock != nullptr && lock->replaced_holds.is_complement)
    lock->replaced_holds = locks_.select_replaced_holds();
  if (auto* unlock = std::get_if<UnlockOperation>(&mutation.operation))
    locks_.select_released_holds(mutation.target.inode, mutation.fences, *unlock);
}

void Mutator::handle_release_timer() {
  sequences_.advance_floor();
  if (std::exchange(has_recent_burst_, false)) {
    release_timer_ = {context_.get_scheduler(), release_delay, [this] { handle_release_timer(); }};
    return;
  }
  sequences_.shrink_retained_ranges();
  calls_.get_channel().send_release({sequences_.get_floor(), sequences_.get_retained_ranges()});
}

void Mutator::release_all_results() {
  release_timer_.cancel();
  if (sequences_.get_last_sequence() == 0) return;
  calls_.get_channel().send_release({sequences_.get_last_sequence() + 1, {}, !has_unknown_outcome_});
}

Result<AnyReply> Mutator::make_reply(const MutationPlan& plan, const Mutation& mutation,
                                     const MutationResult& result) {
  const Operation& operation = mutation.operation;
  const auto* unlock = std::get_if<UnlockOperation>(&operation);
  if (unlock != nullptr && (result.status == Status::ok || result.status == Status::stale)) {
    const InodeId inode = mutation.target.inode;
    if (plan.scope != LockScope{}) {
      locks_.erase_ended_scopes(inode, unlock->released_holds.tokens);
    } else if (result.status == Status::stale && !locks_.holds_any(inode, unlock->groups)) {
      return make_error(inode == plan.location->base ? Status::stale : Status::not_found);
    } else {
      locks_.erase_plain_locks(inode, unlock->groups, mutation.fences);
    }
    return EmptyReply{};
  }
  if (result.status == Status::ok && std::holds_alternative<ContentOperation>(operation))
    return LockReply{result.token, result.inode};
  if (result.status == Status::lock_lost) locks_.record_lost_lock(result.inode, result.token);
  if (result.status == Status::no_locks && !mutation.lock_fences.empty())
    return make_error(result.status, "the caller has lost a file lock");
  if (result.status != Status::ok) return make_error(result.status);
  if (const auto* lock = std::get_if<LockOperation>(&operation)) {
    const Fence fence{result.inode, lock->groups & get_applicable_groups(result.type), result.token};
    Groups outermost_groups = fence.groups;
    for (const Fence& enclosing : mutation.fences) {
      if (enclosing.inode != fence.inode) continue;
      if (plan.scope != LockScope{}) {
        outermost_groups = outermost_groups - enclosing.groups;
      } else if (enclosing.groups - fence.groups != Groups::none) {
        // Plain locks may belong to several threads, which must not pass a waiter in turn.
        outermost_groups = Groups::none;
      }
    }
    locks_.insert({fence, *plan.location, mutation.credentials, plan.scope, outermost_groups},
                  lock->replaced_holds);
    return LockReply{result.token, result.inode};
  }
  if (is_creation(operation)) return InodeReply{result.inode};
  return EmptyReply{};
}

Result<AnyReply> Mutator::make_unknown_error(const AnyRequest& request, Mutation mutation,
                                             std::shared_ptr<PendingMutation> pending) {
  context_.record("client.unknown_outcome");
  has_unknown_outcome_ = true;
  if (!pending) pending = std::make_shared<PendingMutation>(context_.get_client_id(), request);
  sequences_.release_with(mutation.sequence, pending);
  pending->mutation = std::move(mutation);
  return std::unexpected(Error{.status = Status::unknown, .pending = std::move(pending)});
}

}  // namespace fieldlock::client
