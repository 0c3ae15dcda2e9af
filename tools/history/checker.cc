#include "history/checker.h"

#include <fmt/format.h>

#include "history/audit.h"
#include "history/directory_times.h"
#include "history/fencing.h"
#include "history/sweep.h"

namespace fieldlock::history {
namespace {

constexpr std::array<std::int64_t, 2> assumed_request_delays_ns{200'000'000, 10'000'000'000};

/// Adds the results of one sweep to `report`.
Report check_calls(const std::vector<Call>& calls, const CheckOptions& options, const SearchLimits& limits,
                   Report report) {
  Sweep sweep{calls, options, limits, report};
  sweep.run();
  check_fencing(calls, sweep.get_subjects(), report);
  if (options.has_synchronized_wall_clocks)
    check_directory_times(calls, sweep.get_subjects(), options.max_request_delay_ns, report);
  audit_final_state(calls, sweep, options, report);
  if (limits.allows_incremental_search) require_checked_audit(calls, sweep, options, report);
  return report;
}

SearchLimits make_default_limits(const CheckOptions& options) {
  return {.max_tracked_execution_count =
              std::min(SearchLimits{}.max_tracked_execution_count, options.max_execution_count),
          .max_execution_count = options.max_execution_count,
          .remaining_step_count = options.max_step_count};
}

SearchLimits make_wide_limits(std::size_t call_count, const CheckOptions& options) {
  return {.max_link_version_count = 8192,
          .max_contended_link_version_count = 256,
          .max_tracked_execution_count = std::min<std::size_t>(50'000, options.max_execution_count),
          .max_execution_count = options.max_execution_count,
          .allows_incremental_search = false,
          .remaining_step_count = 60'000'000 + (1000 * call_count)};
}

Report run_sweeps(const std::vector<Call>& calls, const CheckOptions& options, bool stops_at_violation,
                  const Report& report) {
  const auto run_sweep = [&](SearchLimits limits) {
    limits.stops_at_violation = stops_at_violation;
    return check_calls(calls, options, limits, report);
  };
  Report first = run_sweep(make_default_limits(options));
  if (first.get_verdict() != Verdict::undecided || first.is_step_limit_reached) return first;
  // Wide limits decide more, but often exceed any affordable time.
  Report second = run_sweep(make_wide_limits(calls.size(), options));
  return second.get_verdict() != Verdict::undecided ? second : first;
}

}  // namespace

std::string_view get_check_name(Check check) {
  constexpr std::array<std::string_view, check_count> names{
      "name",    "field_group", "path",    "permission", "cache_hit",         "atomic_rename",
      "resend",  "retry",       "unknown", "listing",    "direct_statistics", "recursive_totals",
      "fencing", "quota",       "audit"};
  return names.at(std::to_underlying(check));
}

std::string_view get_verdict_name(Verdict verdict) {
  constexpr std::array<std::string_view, 3> names{"passed", "undecided", "violated"};
  return names.at(std::to_underlying(verdict));
}

void Report::add_violation(Check check, std::size_t record_index, std::string message) {
  ++get_counts(check).violation_count;
  if (violations.size() < max_listed_violation_count)
    violations.push_back({check, record_index, std::move(message)});
}

void Report::add_counts(const Report& other) {
  call_count += other.call_count;
  ambiguous_call_count += other.ambiguous_call_count;
  for (std::size_t index = 0; index < check_count; ++index) {
    checks.at(index).case_count += other.checks.at(index).case_count;
    checks.at(index).violation_count += other.checks.at(index).violation_count;
    checks.at(index).undecided_count += other.checks.at(index).undecided_count;
  }
}

Verdict Report::get_verdict() const {
  if (std::ranges::any_of(checks, &CheckCounts::violation_count)) return Verdict::violated;
  return call_count == 0 || std::ranges::any_of(checks, &CheckCounts::undecided_count) ? Verdict::undecided
                                                                                       : Verdict::passed;
}

Report check_history(std::span<const HistoryRecord> records, const CheckOptions& options) {
  Report report;
  const std::vector<Call> calls = collect_calls(records, report);
  report.call_count = calls.size();
  const auto is_abandoned = [](const Call& call) {
    return call.is_mutation() && call.status == Status::unknown;
  };
  // An abandoned mutation that may apply at any time makes each later call on its names ambiguous. Nearly
  // all apply soon or never, and assuming that only removes explanations, so it can hide no violation.
  for (const std::int64_t delay_ns : assumed_request_delays_ns) {
    if (delay_ns >= options.max_request_delay_ns || std::ranges::none_of(calls, is_abandoned)) break;
    CheckOptions strict_options = options;
    strict_options.resolves_paths_during_calls = true;
    strict_options.max_request_delay_ns = delay_ns;
    Report strict = run_sweeps(calls, strict_options, /*stops_at_violation=*/true, report);
    if (strict.get_verdict() != Verdict::violated) return strict;
  }
  return run_sweeps(calls, options, /*stops_at_violation=*/false, report);
}

std::string format_violation(const Violation& violation) {
  return fmt::format("{}: record {}: {}", get_check_name(violation.check), violation.record_index + 1,
                     violation.message);
}

std::string format_report(const Report& report) {
  constexpr std::string_view row_format = "{:<18} {:>14} {:>11} {:>10}\n";
  std::string text = fmt::format(row_format, "check", "could fail", "violations", "undecided");
  for (std::size_t index = 0; index < check_count; ++index) {
    const CheckCounts& counts = report.checks.at(index);
    text += fmt::format(row_format, get_check_name(static_cast<Check>(index)), counts.case_count,
                        counts.violation_count, counts.undecided_count);
  }
  for (const Violation& violation : report.violations) text += format_violation(violation) + "\n";
  return text + fmt::format("{} calls, {} with several explanations: {}\n", report.call_count,
                            report.ambiguous_call_count, get_verdict_name(report.get_verdict()));
}

}  // namespace fieldlock::history
