#pragma once

#include "client/explicit_locks.h"
#include "client/mutation_plan.h"
#include "client/reader.h"

namespace fieldlock::client {

/// Turns the paths of a mutation into inodes and names. It reports the errors that Linux derives from the
/// form of a last component, and leaves all others to the authority.
class MutationResolver {
 public:
  MutationResolver(Reader& reader, const ExplicitLocks& locks) : reader_(reader), locks_(locks) {}

  /// Fills in the addresses of `mutation`, whose operation comes from `plan`. With `needs_inode`, an
  /// operation on an inode is never addressed by name.
  Task<Status> resolve(const MutationPlan& plan, bool needs_inode, Mutation& mutation, CallContext& call);

  /// Returns the goal of a walk along plan.location, if the mutation needs no other, and set_target alone
  /// completes its resolution. Then the path ends in a plain name, and a rename stays in its directory.
  [[nodiscard]] static std::optional<WalkGoal> find_single_walk(const MutationPlan& plan,
                                                                const Operation& operation);
  static void set_target(const MutationPlan& plan, Target target, Mutation& mutation);

 private:
  struct LastComponent {
    Target target;  ///< The name may be empty (for "/"), ".", ".." or too long.
    bool has_trailing_slash = false;
  };

  Task<OrStatus<LastComponent>> find_last_component(const Location& location, WalkGoal goal,
                                                    CallContext& call);
  Task<OrStatus<Binding>> look_up(const Target& target, CallContext& call);
  Task<Status> resolve_name(const Location& location, Mutation& mutation, CallContext& call);
  Task<Status> resolve_link(const MutationPlan& plan, Mutation& mutation, CallContext& call);
  Task<Status> resolve_rename(const MutationPlan& plan, Mutation& mutation, CallContext& call);
  Task<Status> find_rename_error(const MutationPlan& plan, bool no_replace, CallContext& call);
  Task<Status> resolve_inode(const MutationPlan& plan, bool needs_inode, Mutation& mutation,
                             CallContext& call);
  Task<Status> resolve_unlock(const MutationPlan& plan, Mutation& mutation, CallContext& call);

  Reader& reader_;
  const ExplicitLocks& locks_;
};

}  // namespace fieldlock::client
