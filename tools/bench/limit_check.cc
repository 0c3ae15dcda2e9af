#include "bench/limit_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <limits>

namespace fieldlock::bench {
namespace {

using Milliseconds = std::chrono::duration<double, std::milli>;

constexpr double required_share = 0.99;

/// Returns the latency that `limit` bounds. Failed calls and dropped jobs are infinitely slow.
Milliseconds get_limited_latency(const GroupResult& group, const LatencyLimit& limit) {
  const Series& series = group.get_series(limit.metric);
  if (series.latencies.get_count() == 0) return {};
  const Series& jobs = group.get_series(Metric::job);
  const auto ended_count = static_cast<double>(jobs.started_in_window_count + jobs.failed_count);
  const double offered_factor =
      std::max(1.0, static_cast<double>(group.offered_count) / std::max(1.0, ended_count));
  const double quantile =
      ((limit.is_on_max ? 1 : required_share) * offered_factor) +
      (static_cast<double>(series.failed_count) / static_cast<double>(series.latencies.get_count()));
  if (quantile > 1) return Milliseconds{std::numeric_limits<double>::infinity()};
  return series.latencies.get_quantile(quantile);
}

/// Returns whether every limit on a p99 holds for what started in the intervals from `begin` to `end`.
bool check_intervals(const Measurements& result, std::size_t begin, std::size_t end) {
  const auto check_series = [&](const Series& series) {
    IntervalCounts sum;
    for (std::size_t index = begin; index < std::min(end, series.timeline.size()); ++index)
      sum.add(series.timeline[index]);
    return sum.late_count * 100 <= sum.sample_count;
  };
  return std::ranges::all_of(result.groups, [&](const GroupResult& group) {
    return group.get_completed_share() >= required_share && std::ranges::all_of(group.series, check_series);
  });
}

}  // namespace

std::optional<Duration> find_recovery_time(const Workload& workload, const Measurements& result) {
  const Duration burst_end =
      std::max(workload.initial_burst.value_or(InitialBurst{}).duration - workload.warmup, Duration::zero());
  for (Duration time = burst_end; time + 1s <= workload.duration; time += timeline_interval) {
    const std::size_t begin = time / timeline_interval;
    if (check_intervals(result, begin, (time + 1s) / timeline_interval) &&
        check_intervals(result, begin, std::numeric_limits<std::size_t>::max())) {
      return time - burst_end;
    }
  }
  return std::nullopt;
}

std::vector<std::string> find_missed_limits(const Workload& workload, const Measurements& result) {
  std::vector<std::string> missed;
  if (result.violation_count > 0)
    missed.push_back(fmt::format("verification: {} violations", result.violation_count));
  if (const auto& burst = workload.initial_burst;
      burst && find_recovery_time(workload, result).value_or(Duration::max()) > burst->max_recovery_time) {
    missed.push_back(fmt::format("the limits do not hold {:g} ms after the burst",
                                 Milliseconds{burst->max_recovery_time}.count()));
  }
  for (std::size_t index = 0; index < result.groups.size(); ++index) {
    const ActorSpec& actor = workload.actors[index];
    if (const double share = result.groups[index].get_completed_share(); share < required_share)
      missed.push_back(fmt::format("{}: {:.2f}% of the offered jobs completed", actor.name, share * 100));
    for (const LatencyLimit& limit : actor.limits) {
      if (workload.initial_burst && !limit.is_on_max) continue;
      const Milliseconds max_latency = limit.add_network_tail(workload.network_tail);
      const Milliseconds latency = get_limited_latency(result.groups[index], limit);
      if (latency <= max_latency) continue;
      missed.push_back(
          fmt::format("{}: {} {} is {}, above {:g} ms", actor.name, get_metric_name(limit.metric),
                      limit.is_on_max ? "maximum" : "p99",
                      std::isinf(latency.count()) ? "infinite" : fmt::format("{:.2f} ms", latency.count()),
                      max_latency.count()));
    }
  }
  return missed;
}

}  // namespace fieldlock::bench
