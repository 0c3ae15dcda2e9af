#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/json/call_json.h"
#include "history/search_limits.h"

namespace fieldlock::history {

enum class Check : std::uint8_t {
  name,               ///< Each name is linearizable.
  field_group,        ///< Each simple group is linearizable.
  path,               ///< Every ancestor's name is fresh.
  permission,         ///< Every permission decision uses fresh ownership.
  cache_hit,          ///< The same four, for calls that sent no message.
  atomic_rename,      ///< Once one effect of a rename is visible, all are.
  resend,             ///< A resent mutation applies once and returns its first result.
  retry,              ///< A mutation that ended with `retry` or `lock_lost` has no effect.
  unknown,            ///< A mutation that ended with `unknown` applies wholly or not at all.
  listing,            ///< Each name present throughout appears once; no other name that did not exist.
  direct_statistics,  ///< Counts and bytes are within the bounds that concurrent changes allow.
  recursive_totals,   ///< Totals of a quiet subtree are exact.
  fencing,            ///< Explicit locks exclude, and their tokens increase.
  quota,              ///< No usage exceeds its limit, and each EDQUOT has a cause.
  audit,              ///< The final listings agree with link counts, statistics and totals.
  last = audit,
};
inline constexpr std::size_t check_count = std::to_underlying(Check::last) + 1;

[[nodiscard]] std::string_view get_check_name(Check check);

struct CheckCounts {
  /// Cases that could have failed. For a read: an older value existed that it was not allowed to return.
  std::uint64_t case_count = 0;
  std::uint64_t violation_count = 0;
  std::uint64_t undecided_count = 0;
};

struct Violation {
  Check check = Check::name;
  std::size_t record_index = 0;  ///< The call that the calls before it cannot explain.
  std::string message;
};

enum class Verdict : std::uint8_t { passed, undecided, violated };

[[nodiscard]] std::string_view get_verdict_name(Verdict verdict);

struct Report {
  static constexpr std::size_t max_listed_violation_count = 100;

  std::uint64_t call_count = 0;
  /// Calls that several executions explain. Each was checked, but not that one order explains them all.
  std::uint64_t ambiguous_call_count = 0;
  std::array<CheckCounts, check_count> checks{};
  std::vector<Violation> violations;   ///< The earliest ones. Later ones may follow from the first.
  bool is_step_limit_reached = false;  ///< The calls after that point are undecided.

  [[nodiscard]] CheckCounts& get_counts(Check check) { return checks.at(std::to_underlying(check)); }
  [[nodiscard]] const CheckCounts& get_counts(Check check) const {
    return checks.at(std::to_underlying(check));
  }
  void add_violation(Check check, std::size_t record_index, std::string message);
  /// Adds the counts of `other`.
  void add_counts(const Report& other);
  [[nodiscard]] Verdict get_verdict() const;
};

struct CheckOptions {
  /// Recursive totals must be exact this long after the last change in their subtree.
  std::int64_t quiet_duration_ns = 5'000'000'000;
  /// Quiet time counts from here at the earliest. Set it to the end of an outage that stopped whole shards.
  std::int64_t recovery_time_ns = std::numeric_limits<std::int64_t>::min() / 2;
  /// Limits the work of the first sweep, in steps of Execution::take_step_count.
  std::uint64_t max_step_count = std::numeric_limits<std::uint64_t>::max();
  std::size_t max_execution_count = SearchLimits{}.max_execution_count;  ///< For one call, in both sweeps.
  /// Requires that an `unknown` mutation, however late it applies, has found its directories by the end of
  /// its last attempt. The library does so, but no promise demands it.
  bool resolves_paths_during_calls = false;
  /// Requires that an `unknown` mutation applies at most this long after its last attempt. Servers drop
  /// abandoned requests, but no promise bounds the delay of a message.
  std::int64_t max_request_delay_ns = std::numeric_limits<std::int64_t>::max();
  /// The servers' wall clocks stay within 60 s of each other, so a directory's times must not decrease.
  bool has_synchronized_wall_clocks = false;
  /// The calls with this uid, and no others, have a single-user certificate.
  std::optional<std::uint32_t> single_user_uid;
};

/// Checks `records`, in any order, against the promises. They must share one clock and hold every mutation
/// since the cluster was created.
[[nodiscard]] Report check_history(std::span<const HistoryRecord> records, const CheckOptions& options = {});

[[nodiscard]] std::string format_violation(const Violation& violation);

/// Returns a table of the counts, the violations and the verdict, for people.
[[nodiscard]] std::string format_report(const Report& report);

}  // namespace fieldlock::history
