#pragma once

#include <memory>

#include "client/explicit_locks.h"
#include "client/mutation_resolver.h"
#include "client/pending_mutation.h"
#include "client/sequence_window.h"

namespace fieldlock::client {

/// Runs mutations so that each applies at most once. A request takes a new sequence number only after proof
/// that no copy under the previous one did or will do anything.
class Mutator {
 public:
  Mutator(SessionContext& context, CallTable& calls, Reader& reader)
      : context_(context), calls_(calls), reader_(reader), resolver_(reader, locks_) {}

  /// `plan` points into `request`. With `pending`, the call starts by resending its mutation.
  Task<Result<AnyReply>> run(const AnyRequest& request, MutationPlan& plan, CallContext& call,
                             std::shared_ptr<PendingMutation> pending = nullptr);

  [[nodiscard]] const ExplicitLocks& get_locks() const { return locks_; }
  [[nodiscard]] std::uint64_t get_last_sequence() const { return sequences_.get_last_sequence(); }
  void skip_sequences(std::uint64_t last_sequence) { sequences_.skip_to(last_sequence); }
  /// Tells the servers that the session sends no further mutation. None may be in flight.
  void release_all_results();

 private:
  Task<Result<AnyReply>> run_mutation(const AnyRequest& request, MutationPlan& plan, CallContext& call,
                                      std::shared_ptr<PendingMutation> pending);
  Task<Result<AnyReply>> run_lock(const AnyRequest& request, MutationPlan& plan, CallContext& call,
                                  std::shared_ptr<PendingMutation> pending);
  /// It releases by token, so a repetition is harmless, and a resend starts again.
  Task<Result<AnyReply>> run_scoped_unlock(const AnyRequest& request, CallContext& call);
  [[nodiscard]] std::vector<Fence> select_fences(const MutationPlan& plan) const;
  /// Selects the holds that the next copy of a plain lock or unlock affects.
  void select_holds(Mutation& mutation) const;
  /// Like MutationResolver::resolve, but it may leave the mutation of `exchange` in flight, or as a void
  /// request.
  Task<Status> resolve(const MutationPlan& plan, bool needs_inode, Exchange& exchange, CallContext& call);
  Task<Status> resolve_single_walk(const MutationPlan& plan, WalkGoal goal, Exchange& exchange,
                                   CallContext& call);
  /// Sends the mutation together with the read that `walk` needs, if that read can find its directory.
  /// Returns whether the server may have started it. Otherwise `walk` continues.
  Task<bool> chain_mutation(const MutationPlan& plan, PathWalk& walk, Exchange& exchange, CallContext& call);
  /// Returns a decided result, a redirection to a symlink that must be followed, or an error of the library.
  Task<OrStatus<MutationResult>> submit(Exchange& exchange, const MutationPlan& plan, CallContext& call);
  void assign_sequence(const MutationPlan& plan, Mutation& mutation);
  /// Releases the results of a burst of mutations once it has ended.
  void handle_release_timer();
  [[nodiscard]] Result<AnyReply> make_reply(const MutationPlan& plan, const Mutation& mutation,
                                            const MutationResult& result);
  [[nodiscard]] Result<AnyReply> make_unknown_error(const AnyRequest& request, Mutation mutation,
                                                    std::shared_ptr<PendingMutation> pending);

  SessionContext& context_;
  CallTable& calls_;
  Reader& reader_;
  ExplicitLocks locks_;
  MutationResolver resolver_;
  SequenceWindow sequences_;
  std::size_t chained_lookup_count_ = 0;  ///< In flight.
  bool has_unknown_outcome_ = false;
  bool has_recent_burst_ = false;  ///< Since release_timer_ was set.
  Timer release_timer_;
};

}  // namespace fieldlock::client
