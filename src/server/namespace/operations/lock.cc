// lock and unlock. An explicit lock is a stored row, so it survives a change of leader as it is.

#include <algorithm>
#include <utility>

#include "common/protocol/permissions.h"
#include "fieldlock/limits.h"
#include "server/namespace/mutation_planner.h"

namespace fieldlock {
namespace {

bool is_known(const ExplicitHold& hold, const Mutation& mutation) {
  return std::ranges::find(mutation.fences, hold.token, &Fence::token) != mutation.fences.end();
}

/// Returns the holds on `inode`, after those of the client that `selection` names have lost `groups`.
/// FencingToken{} names the holds that have no fence in the mutation and are older than a listed one.
std::vector<ExplicitHold> release_groups(MutationPlanner& planner, const LocalInode& inode, Groups groups,
                                         const HoldSelection& selection) {
  std::vector<ExplicitHold> holds = planner.get_planner().get_workspace().read_holds(inode.id, inode.row);
  const auto lists_token = [&](FencingToken token) {
    return std::ranges::find(selection.tokens, token) != selection.tokens.end();
  };
  const FencingToken unknown_token_limit =
      lists_token({}) ? std::ranges::max(selection.tokens) : FencingToken{};
  for (ExplicitHold& hold : holds) {
    if (hold.client != planner.get_mutation().client) continue;
    const bool is_listed = lists_token(hold.token) ||
                           (hold.token < unknown_token_limit && !is_known(hold, planner.get_mutation()));
    if (is_listed != selection.is_complement) hold.groups = hold.groups - groups;
  }
  planner.get_result() = {.inode = inode.id, .type = inode.row.type};
  return holds;
}

/// Returns the holds that `unlock` releases. A complement also omits those of its kept_sequences.
HoldSelection select_released_holds(MutationPlanner& planner, const UnlockOperation& unlock) {
  HoldSelection selection = unlock.released_holds;
  if (!selection.is_complement) return selection;
  const Mutation& mutation = planner.get_mutation();
  if (const auto tokens = planner.get_planner().get_workspace().get_namespace().results.find_lock_tokens(
          mutation.client, unlock.kept_sequences, mutation.sequence)) {
    selection.tokens.insert(selection.tokens.end(), tokens->begin(), tokens->end());
    return selection;
  }
  // Any hold without a fence could be that of an open scope.
  HoldSelection known_holds{.is_complement = false};
  for (const Fence& fence : mutation.fences) {
    if (std::ranges::count(selection.tokens, fence.token) == 0) known_holds.tokens.push_back(fence.token);
  }
  return known_holds;
}

/// Bounds the holds of one client. Beyond the limit of a session, it has holds whose tokens it never learned.
/// Only the oldest goes, because a recent one may have been granted after `mutation` was sent.
void drop_unknown_hold(std::vector<ExplicitHold>& holds, const Mutation& mutation) {
  if (std::cmp_less(std::ranges::count(holds, mutation.client, &ExplicitHold::client),
                    max_session_lock_count))
    return;
  const auto oldest = std::ranges::min_element(holds, {}, [&](const ExplicitHold& hold) {
    return std::pair{hold.client != mutation.client || is_known(hold, mutation), hold.token};
  });
  if (oldest->client == mutation.client && !is_known(*oldest, mutation)) holds.erase(oldest);
}

/// Returns the groups that the client still holds under a fence of `mutation`, in a sufficient mode.
Groups get_enclosed_groups(const std::vector<ExplicitHold>& holds, const Mutation& mutation,
                           bool is_exclusive) {
  Groups groups = Groups::none;
  for (const ExplicitHold& hold : holds) {
    if (hold.client != mutation.client || (is_exclusive && !hold.is_exclusive)) continue;
    const auto fence = std::ranges::find(mutation.fences, hold.token, &Fence::token);
    if (fence != mutation.fences.end()) groups = groups | (fence->groups & hold.groups);
  }
  return groups;
}

/// Returns whether no other client has a conflicting hold, and a hold that encloses `operation`, on any
/// groups and in any mode, blocks all its waiters. Those lose nothing, and break that hold after a lease.
bool may_pass_waiters(MutationPlanner& planner, InodeId inode, const std::vector<ExplicitHold>& holds,
                      const LockOperation& operation) {
  const Mutation& mutation = planner.get_mutation();
  const auto is_conflicting = [&](const ExplicitHold& hold) {
    return hold.client != mutation.client && has_any(hold.groups, operation.groups) &&
           (hold.is_exclusive || operation.is_exclusive);
  };
  const auto blocks_waiters = [&](const ExplicitHold& hold) {
    return hold.client == mutation.client &&
           get_enclosed_groups({hold}, mutation, /*is_exclusive=*/false) != Groups::none &&
           planner.get_planner().get_workspace().get_namespace().blocks_all_waiters(inode, hold,
                                                                                    operation.groups);
  };
  return std::ranges::none_of(holds, is_conflicting) && std::ranges::any_of(holds, blocks_waiters);
}

}  // namespace

Status plan_operation(MutationPlanner& planner, const LockOperation& operation) {
  const auto inode = planner.resolve_inode();
  if (!inode) return inode.error();
  // As with flock, whoever could open the file may lock it.
  const Credentials& credentials = planner.get_credentials();
  const InodeRow& row = inode->row;
  if (!is_owner_or_root(credentials, row.ownership) &&
      !has_access(credentials, row.type, row.ownership, read_access) &&
      !has_access(credentials, row.type, row.ownership, write_access)) {
    return Status::access_denied;
  }
  const Groups groups = operation.groups & get_applicable_groups(row.type);
  if (groups == Groups::none) return Status::invalid_argument;

  Planner& plan = planner.get_planner();
  std::vector<ExplicitHold> holds = release_groups(planner, *inode, groups, operation.replaced_holds);
  // A nested lock does not queue, because the waiters before it would break the enclosing lock.
  const Groups enclosed_groups =
      may_pass_waiters(planner, inode->id, holds, operation)
          ? groups
          : get_enclosed_groups(holds, planner.get_mutation(), operation.is_exclusive);
  const LockIntent intent = operation.is_exclusive ? LockIntent::hold_exclusive : LockIntent::hold_shared;
  for (const Groups group : simple_groups) {
    if (!has_any(groups, group)) continue;
    plan.lock(LockKey::for_group(inode->id, group), LockMode::exclusive,
              has_any(enclosed_groups, group) ? LockIntent::none : intent);
  }
  drop_unknown_hold(holds, planner.get_mutation());
  // Allocated in the deciding run, so that tokens ascend in the order of acquisition.
  planner.get_result().token = FencingToken{plan.get_workspace().get_namespace().numbers.allocate()};
  holds.push_back(
      {planner.get_mutation().client, groups, operation.is_exclusive, planner.get_result().token});
  plan.get_workspace().put_holds(inode->id, row, std::move(holds));
  return Status::ok;
}

Status plan_operation(MutationPlanner& planner, const UnlockOperation& operation) {
  const auto inode = planner.resolve_inode();
  if (!inode) return inode.error();
  std::vector<ExplicitHold> holds =
      release_groups(planner, *inode, operation.groups, select_released_holds(planner, operation));
  if (!holds.empty())
    planner.get_planner().get_workspace().put_holds(inode->id, inode->row, std::move(holds));
  return Status::ok;
}

}  // namespace fieldlock
