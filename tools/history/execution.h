#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>

#include <functional>
#include <map>

#include "history/model.h"

namespace fieldlock::history {

/// One read of a register by an execution.
struct Observation {
  Register* source = nullptr;
  absl::InlinedVector<Version*, 2> versions;  ///< It saw one of these. Empty: it proves nothing.
  Time since = 0;
  Check check = Check::name;
  bool is_update = false;    ///< Atomic with the execution's write to `source`, if there is one.
  bool is_consumed = false;  ///< Other updates have replaced all versions that give this result.
};

struct Write {
  Register* destination = nullptr;
  Value value;
  Links old_links;  ///< What a write of Field::links replaces.
};

struct Delta {
  CounterBounds* counter = nullptr;
  Range range;
  Range partial_range;  ///< The sum of any subset of the changes that `range` combines.
};

struct LoggedDelta : GroupDelta {
  ChangeLog* log = nullptr;
};

/// The pages of a listing before the current one.
struct Traversal {
  InodeId directory{};  ///< Zero if the pages do not determine it.
  Time start = 0;
  absl::flat_hash_set<std::string_view> names;
};

/// What one execution of a call read and changed.
struct Trace {
  std::vector<Observation> observations;
  std::vector<Write> writes;
  std::vector<Delta> deltas;
  std::vector<LoggedDelta> logged_deltas;  ///< The same, by group of counters.
  // A successful mutation applies between these times.
  Time min_update_time = min_time;
  Time max_update_time = max_time;
  InodeId subject{};             ///< The inode that the call addressed.
  InodeId oversized_file{};      ///< A file that grows beyond max_tracked_size_bytes.
  std::optional<Check> counted;  ///< A check without a register that could have failed.
  std::optional<Check> undecided;
  bool is_explained = false;  ///< The execution gives the recorded result.
  bool is_unbounded = false;  ///< The call used a handle that the model does not know.
  Check last_check = Check::name;
  std::string detail;  ///< What differed from the recorded result.

  [[nodiscard]] const Write* find_write(const Register* destination) const;
  [[nodiscard]] const GroupDelta* find_delta(const ChangeLog* log) const;
};

struct ExecutionInput {
  const Call& call;
  CallIndex index = no_call;
  Status status = Status::ok;  ///< The result to explain.
  InodeId created_inode{};
  bool is_final = true;  ///< False while the call is unfinished, when counters may still change.
  const Traversal* traversal = nullptr;
  const CheckOptions& options;
  /// Whether path walks that reach one state continue only once. The executions then have all possible
  /// results and writes, but not all possible reads.
  bool merges_walks = !is_final;
  Time update_start = call.start;  ///< The earliest time of the reads that are atomic with the writes.
  /// The call changed nothing, so another mutation may have replaced the versions that it read.
  bool is_hypothetical = false;
};

/// Enumerates the executions of one call. Each read may see any version that was current during the call, so
/// the semantics of an operation is a plain function that runs once for each sequence of choices.
class Execution {
 public:
  Execution(Model& model, const ExecutionInput& input) : model_(model), input_(input) {}

  /// Prepares the next sequence of choices. Returns false after the last one.
  bool advance();
  [[nodiscard]] Trace& get_trace() { return trace_; }
  [[nodiscard]] Model& get_model() { return model_; }
  [[nodiscard]] const ExecutionInput& get_input() const { return input_; }
  [[nodiscard]] const Credentials& get_credentials() const { return *input_.call.credentials; }
  [[nodiscard]] bool is_single_user() const {
    return input_.options.single_user_uid == get_credentials().uid;
  }
  [[nodiscard]] Time get_start() const { return input_.call.start; }
  [[nodiscard]] FileType get_type(InodeId inode) const { return model_.get_inode(inode).type; }

  /// Returns a measure of the CPU time since the last call: the versions that were visited or copied.
  std::uint64_t take_step_count() { return std::exchange(step_count_, 0); }

  /// Returns a number below `count`.
  std::size_t choose(std::size_t count);
  /// Chooses the result of a test that the model cannot evaluate.
  bool guess(Check check);

  /// Returns true, and the execution must end, if an earlier one has continued from `state` of a path walk.
  /// Always false without ExecutionInput::merges_walks.
  bool is_state_visited(std::initializer_list<std::uint64_t> state,
                        std::span<const std::uint64_t> continuation = {});
  /// Returns how many executions without merged walks the finished one represents.
  [[nodiscard]] double get_represented_count() const { return represented_count_; }
  /// Makes `result` of a finished walk a part of all later states.
  void record_walk_result(InodeId result);

  /// Between these calls, each read sees a version that was current no earlier than the previous one's. With
  /// ExecutionInput::merges_walks they have no effect, because a state of a walk has no time.
  void begin_ordered_reads() { is_ordering_reads_ = !input_.merges_walks; }
  void end_ordered_reads() { is_ordering_reads_ = false; }
  /// Lets the next ordered read precede the earlier ones.
  void reset_read_order() { min_read_time_ = get_start(); }

  /// Reads `key`, and branches only where `project` gives different results. Absent: it has no version yet.
  template <class Stored, class Projection>
  auto observe(const RegisterKey& key, Check check, bool is_update, Projection project) {
    using Result = std::invoke_result_t<Projection, const Stored&>;
    if (read_position_ == reads_.size())
      reads_.push_back(group_versions<Stored>(key, check, is_update, project));
    const Observation& observation = choose_observation();
    if (observation.versions.empty()) return std::optional<Result>{};
    return std::optional<Result>{project(std::get<Stored>(observation.versions.front()->value))};
  }

  /// Returns whether a version of `key` that was current at `since` or later satisfies `predicate`.
  template <class Stored, class Predicate>
  bool verify(const RegisterKey& key, Check check, Time since, Predicate predicate) {
    Observation& observation = trace_.observations.emplace_back(Observation{.since = since, .check = check});
    observation.source = &visit_versions(key, since, [&](Version& version) {
      if (predicate(std::get<Stored>(version.value))) observation.versions.push_back(&version);
    });
    trace_.last_check = check;
    return !observation.versions.empty();
  }

  /// Returns the inode of a name: zero if it is absent, any_file if it is untracked.
  InodeId look_up(InodeId directory, std::string_view name, Check check, bool is_update = false);
  /// Evaluates `predicate` on the ownership of `inode`. Always true for root.
  bool test_ownership(InodeId inode, const std::function<bool(const OwnershipGroup&)>& predicate);
  bool has_permission(InodeId inode, std::uint32_t access_mask);
  bool is_existing(InodeId inode);
  /// A read that proves nothing, because `directory` may never have been on the call's path.
  const std::vector<InodeId>& list_possible_parents(InodeId directory);

  /// A precondition that fails with `error`. Returns false if the execution ends here. The order of errors is
  /// not checked: an execution that must explain another error continues.
  bool require(bool condition, Status error);
  /// A precondition without which the execution cannot continue.
  bool require_strictly(bool condition, Status error);
  /// Ends the execution with Status::ok.
  void succeed();
  /// Returns whether the result to explain is Status::ok. If not, the execution ends unexplained.
  [[nodiscard]] bool expects_success() const { return input_.status == Status::ok; }

  void write(const RegisterKey& key, Value value);
  void add_delta(InodeId directory, Statistic statistic, Range range);
  /// Returns the change of the directory's statistics, to which the caller adds its keys.
  [[nodiscard]] GroupDelta& get_group_delta(InodeId directory);
  void add_link_count_delta(InodeId inode, std::int64_t change);

 private:
  struct Choice {
    std::size_t index = 0;
    std::size_t count = 0;
    std::size_t read_count = 0;  ///< Reads that do not depend on this choice.
  };

  using Alternatives = absl::InlinedVector<Observation, 1>;

  /// Returns one observation for each result of `project`, or one without versions.
  template <class Stored, class Projection>
  Alternatives group_versions(const RegisterKey& key, Check check, bool is_update, Projection project) {
    Alternatives alternatives;
    std::map<std::invoke_result_t<Projection, const Stored&>, std::size_t> indexes;
    const auto get_index = [&](const Version& version, std::size_t new_index) {
      return indexes.try_emplace(project(std::get<Stored>(version.value)), new_index).first->second;
    };
    const bool is_during_call =
        input_.options.resolves_paths_during_calls && check == Check::path && !is_update;
    const Time read_time = is_ordering_reads_ ? min_read_time_ : get_start();
    Register& source = visit_versions(key, is_update ? min_update_time_ : read_time, [&](Version& version) {
      if (is_update && version.announce_time > max_update_time_) return;
      if (is_during_call && version.announce_time > input_.call.end) return;
      // Most registers have one version, and need no table.
      if (!alternatives.empty() && indexes.empty()) get_index(*alternatives.front().versions.front(), 0);
      const std::size_t index = alternatives.empty() ? 0 : get_index(version, alternatives.size());
      if (index == alternatives.size())
        alternatives.push_back({version.owner, {}, get_start(), check, is_update, true});
      alternatives[index].versions.push_back(&version);
      alternatives[index].is_consumed &= version.is_consumed;
    });
    if (alternatives.empty()) alternatives.push_back({&source, {}, get_start(), check});
    return alternatives;
  }

  /// Adds one alternative of the next read to the trace.
  const Observation& choose_observation();

  [[nodiscard]] GroupDelta& get_group_delta(ChangeLog& log);
  void add_counter_delta(CounterBounds& counter, Range range);

  void narrow_update_time(const Observation& observation);

  template <class Visitor>
  Register& visit_versions(const RegisterKey& key, Time since, Visitor visit) {
    Register& source = model_.get_register(key);
    source.visit_candidates(since, [&](Version& version) {
      ++step_count_;
      if (version.writer != input_.index) visit(version);
    });
    return source;
  }

  Model& model_;
  const ExecutionInput& input_;
  std::vector<Choice> choices_;
  std::size_t choice_position_ = 0;
  /// The reads of the current execution. The next one repeats a prefix of them.
  std::vector<Alternatives> reads_;
  std::size_t read_position_ = 0;
  /// The number of unmerged executions that continue from each state. It can exceed 2^64.
  absl::node_hash_map<std::vector<std::uint64_t>, double> visited_states_;
  /// For each state of the current execution: the number of choices before it, and its count.
  std::vector<std::pair<std::size_t, double*>> current_states_;
  double represented_count_ = 1;
  std::vector<std::uint64_t> walk_results_;
  std::map<InodeId, std::vector<InodeId>> possible_parents_;  ///< The same in all executions.
  // A successful mutation applies at one instant, at which all that it updates is current. These bound it.
  Time min_update_time_ = input_.update_start;
  Time max_update_time_ = max_time;
  bool is_ordering_reads_ = false;
  Time min_read_time_ = input_.call.start;  ///< Of the next ordered read.
  std::uint64_t step_count_ = 0;
  Trace trace_;
};

inline OwnershipGroup to_group(const Ownership& ownership) {
  return {ownership.uid, ownership.gid, static_cast<std::uint16_t>(ownership.mode), 0, ownership.acls};
}

}  // namespace fieldlock::history
