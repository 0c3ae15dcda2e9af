#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <vector>

#include "history/evaluation.h"

namespace fieldlock::history {

/// Compares the limits of quotas with the usage that the model of a sweep allows: no usage exceeds its limit,
/// each EDQUOT has a cause, and GetQuota reports a possible usage.
class QuotaChecker {
 public:
  QuotaChecker(Model& model, Report& report) : model_(model), report_(report) {}

  void add_directory(InodeId directory) { directories_.push_back(directory); }
  void add_link(const Call& call) { first_link_time_ = std::min(first_link_time_, call.start); }
  /// `call` is a SetQuota or a RemoveQuota that starts now. `directory` is zero if it is uncertain.
  void add_change(const Call& call, InodeId directory);
  /// Records the possible executions of `call` that both remove and add bytes in one directory.
  void add_replacements(const Call& call, const std::vector<Trace>& explanations);

  // Each of these follows the end of `call`.

  void check_limits(const Call& call);
  /// `successes` are the executions in which the call would have succeeded.
  void check_refusal(const Call& call, const Evaluation& successes);
  void check_reply(const Call& call, const QuotaReply& reply);

 private:
  /// Files, then bytes.
  template <class Value>
  using PerLimit = std::array<Value, 2>;

  struct LimitChange {
    Time start = min_time;
    Time end = min_time;  ///< max_time if the result is unknown.
    std::int64_t limit = 0;
  };
  struct QuotaModel {
    PerLimit<std::vector<LimitChange>> changes;
    /// The limit, or the usage since it was set if that is higher.
    PerLimit<std::int64_t> ceilings{};
    /// A hard link from before this time may cross the boundary, and bring bytes in when another is removed.
    Time enforcement_time = max_time;
  };
  struct Subtree {
    std::vector<InodeId> directories;  ///< Those that may be in it.
    PerLimit<Range> usage{};
    bool has_untracked_bytes = false;
  };

  /// Returns the limits that may have applied at some time from `since` on.
  [[nodiscard]] static Range get_limits(const std::vector<LimitChange>& changes, Time since);
  [[nodiscard]] Subtree sum_subtree(InodeId top, Time since);
  /// Returns the bytes by which the usage since `since` may lie outside `subtree.usage`, because shards
  /// report at different times and a replacement removes and adds bytes on different shards.
  [[nodiscard]] std::int64_t get_byte_margin(const Subtree& subtree, Time since);
  /// Returns whether some chain of possible parents leads from `directory` to `goal` and avoids `excluded`.
  [[nodiscard]] bool may_reach(InodeId directory, InodeId goal, InodeId excluded, Time since);
  [[nodiscard]] bool may_exceed_limit(InodeId top, const Call& call, const Evaluation& successes);

  Model& model_;
  Report& report_;
  std::vector<InodeId> directories_{root_inode};
  std::map<InodeId, QuotaModel> quotas_;
  /// For each counter and call, the bytes that the call both removes and adds.
  std::map<const CounterBounds*, std::map<const Call*, std::int64_t>> replaced_byte_counts_;
  Time first_link_time_ = max_time;
  bool has_uncertain_quota_ = false;
};

}  // namespace fieldlock::history
