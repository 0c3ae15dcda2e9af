#pragma once

#include <deque>
#include <map>

#include "history/effects.h"
#include "history/quota_checker.h"

namespace fieldlock::history {

/// Visits the starts and ends of all calls in time order. A mutation announces its possible effects when it
/// starts, and revises them whenever a register that it read gains a version. When a call ends, some
/// execution must explain its result. Until a search is truncated, the model contains the true state, so no
/// violation is a false alarm.
class Sweep {
 public:
  Sweep(const std::vector<Call>& calls, const CheckOptions& options, const SearchLimits& limits,
        Report& report)
      : calls_(calls),
        options_(options),
        limits_(limits),
        report_(report),
        subjects_(calls.size()),
        is_checked_(calls.size()) {}

  /// If it cannot enumerate all effects of a mutation, it continues with those that it found. Calls that they
  /// explain are checked as strictly as ever. Each later violation says that it may stem from the missing
  /// ones.
  void run();

  /// Returns, for each call, the inode that it addressed; zero if the history does not determine it.
  [[nodiscard]] const std::vector<InodeId>& get_subjects() const { return subjects_; }
  /// Returns whether call `index` was explained or reported as a violation.
  [[nodiscard]] bool is_checked(std::size_t index) const { return is_checked_[index]; }
  /// Returns the inodes that certainly exist from `since` on.
  [[nodiscard]] std::vector<InodeId> list_existing_inodes(Time since) {
    return is_stopped_ ? std::vector<InodeId>{} : model_.list_existing_inodes(since);
  }

 private:
  struct OpenMutation {
    Effects effects;
    Time revision_time = min_time;    ///< Its effects at all earlier moments are announced.
    Time min_update_time = max_time;  ///< The earliest of those moments at which it can have applied.
    std::vector<Register*> subscriptions;
    bool is_committed = false;
    bool is_queued = false;
    bool is_overdue = false;      ///< It gains no further effects. A read of one still commits it.
    bool is_incremental = false;  ///< It has too many executions; see announce_current_effects.
  };

  void add_created_inodes();
  [[nodiscard]] ExecutionInput make_input(CallIndex index, bool is_final) const;

  void start_call(CallIndex index);
  void end_call(CallIndex index);
  /// Their announced effects stay possible, until later writes supersede them.
  void close_overdue_mutations();
  void end_read(CallIndex index);
  /// Returns the pages that `call` continues with `cursor`.
  Traversal take_traversal(const Call& call, std::string_view cursor);
  /// Returns the executions in which the refused call `index` would have succeeded.
  [[nodiscard]] Evaluation evaluate_as_success(CallIndex index);
  void attribute_refused_writes(CallIndex index);
  void announce_to_quotas(CallIndex index);
  void check_quotas(CallIndex index);

  void announce(CallIndex index, OpenMutation& mutation, const Evaluation& evaluation);
  /// Announces what an uncommitted mutation does if it has applied since its last revision, or applies now.
  void revise_effects(CallIndex index, OpenMutation& mutation);
  void switch_to_incremental_search(CallIndex index, OpenMutation& mutation);
  /// Announces what the mutation does if it applies at this moment. Repeating that for each new version of
  /// its sources covers every moment. If even that has too many executions, the search is truncated.
  void announce_current_effects(CallIndex index, OpenMutation& mutation);
  void notify_subscribers(const Version& added);
  /// Returns whether `reader` can already read the value of `added`, which then gives it no new execution.
  [[nodiscard]] bool has_equivalent_version(const Version& added, CallIndex reader) const;
  void limit_link_versions(const Register& links);
  void watch_links(Register& links);
  /// Requires empty queues, because only then has every name all its possible versions.
  void expire_contradicted_links();
  void subscribe(CallIndex index, OpenMutation& mutation, Register& source);
  void commit(CallIndex index, const Version* observed);
  void run_queues();

  /// Counts the call's cases or its violation, and applies what it certainly observed.
  void conclude(CallIndex index, const Evaluation& evaluation);
  void apply_observation(const Observation& observation, const Evaluation& evaluation);
  void learn_from_stat(const Call& call, InodeId subject);

  const std::vector<Call>& calls_;
  const CheckOptions& options_;
  SearchLimits limits_;
  Report& report_;
  Model model_;
  QuotaChecker quotas_{model_, report_};
  Time now_ = min_time;
  bool is_stopped_ = false;
  std::vector<InodeId> subjects_;
  std::vector<bool> is_checked_;
  std::optional<CallIndex> first_truncated_call_;
  absl::node_hash_map<CallIndex, OpenMutation> open_mutations_;
  std::deque<CallIndex> announce_queue_;
  std::deque<CallIndex> abandoned_mutations_;  ///< With Status::unknown, by end time.
  std::deque<const Version*> commit_queue_;    ///< Observed versions of open mutations.
  std::vector<Register*> ambiguous_links_;     ///< Recently written, and with several live versions.
  /// By session and cursor, and then in the order of their last pages.
  std::multimap<std::pair<std::uint64_t, std::string_view>, Traversal> traversals_;
};

}  // namespace fieldlock::history
