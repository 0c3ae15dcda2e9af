#include "bench/report.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

#include "bench/limit_check.h"
#include "bench/service.h"

namespace fieldlock::bench {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::string_view revoke_counter_name = "session.revoked_directory_ownership_grants";

double round_figure(double value) { return std::round(value * 1e4) / 1e4; }
double get_seconds(Duration duration) { return std::chrono::duration<double>{duration}.count(); }
double get_milliseconds(Duration duration) { return round_figure(get_seconds(duration) * 1000); }
double divide(auto dividend, auto divisor) {
  return divisor == 0 ? 0 : round_figure(static_cast<double>(dividend) / static_cast<double>(divisor));
}

Json describe_series(const Series& series, Duration duration) {
  const Histogram& latencies = series.latencies;
  const std::uint64_t count = latencies.get_count() - series.failed_count;
  Json json{{"count", count},
            {"per_second", divide(series.ended_in_window_count, get_seconds(duration))},
            {"p50_ms", get_milliseconds(latencies.get_quantile(0.5))},
            {"p99_ms", get_milliseconds(latencies.get_quantile(0.99))},
            {"p999_ms", get_milliseconds(latencies.get_quantile(0.999))},
            {"max_ms", get_milliseconds(latencies.get_max())},
            {"failed_count", series.failed_count},
            {"success_share", divide(count - series.expected_error_count, latencies.get_count())}};
  if (series.entry_count > 0) json["entries_per_second"] = divide(series.entry_count, get_seconds(duration));
  return json;
}

/// Merges the calls of the groups from `begin` to `end` by their labels.
Json describe_operations(const Workload& workload, const RunResult& result, std::size_t begin,
                         std::size_t end, bool uses_labels) {
  std::map<std::string, Series> merged;
  for (std::size_t group = begin; group < end; ++group) {
    const std::string& label = workload.actors[group].label;
    for (std::size_t metric = 0; metric < call_metric_count; ++metric) {
      const Series& series = result.groups[group].series.at(metric);
      if (series.latencies.get_count() == 0) continue;
      merged[uses_labels && !label.empty() ? label : std::string{metric_names.at(metric)}].merge(series);
    }
  }
  Json json = Json::object();
  for (const auto& [label, series] : merged) json[label] = describe_series(series, workload.duration);
  return json;
}

Json describe_groups(const Workload& workload, const RunResult& result) {
  Json groups;
  for (std::size_t index = 0; index < result.groups.size(); ++index) {
    const ActorSpec& actor = workload.actors[index];
    const GroupResult& group = result.groups[index];
    Json& json = groups[actor.name];
    json = {{"session_count", actor.session_count},
            {"offered_count", group.offered_count},
            {"completed_share", round_figure(group.get_completed_share())},
            {"longest_service_gap_ms", get_milliseconds(group.longest_service_gap)},
            {"jobs", describe_series(group.get_series(Metric::job), workload.duration)},
            {"operations", describe_operations(workload, result, index, index + 1, false)}};
    if (const Series& lag = group.get_series(Metric::totals_lag); lag.latencies.get_count() > 0)
      json["totals_lag"] = describe_series(lag, workload.duration);
    if (actor.is_open_loop()) continue;
    json["slowest_worker_share"] =
        divide(group.least_job_count * actor.get_worker_count(), group.offered_count);
    json["paced"] = group.is_paced;
  }
  return groups;
}

/// A restart resets all counters. One of them may since have passed its earlier value.
bool has_restarted(const ServerReport& before, const ServerReport& after) {
  return std::ranges::any_of(before.counters, [&](const auto& counter) {
    return get_counter(after, counter.first) < counter.second;
  });
}

/// Returns the sum over all servers, or nothing if one's counter is unavailable or was reset.
std::optional<std::uint64_t> get_counter_increase(const RunResult& result, std::string_view name) {
  if (!result.status_after) return std::nullopt;
  std::uint64_t increase = 0;
  for (std::size_t id = 0; id < result.status_before.servers.size(); ++id) {
    const ServerReport& before = result.status_before.servers[id];
    const ServerReport& after = result.status_after->servers.at(id);
    if (before.state != after.state || has_restarted(before, after)) return std::nullopt;
    increase += get_counter(after, name) - get_counter(before, name);
  }
  return increase;
}

/// Returns null if no server has the counter.
Json describe_revokes(const RunResult& result) {
  const std::optional<std::uint64_t> revoke_count = get_counter_increase(result, revoke_counter_name);
  const auto has_counter = [](const ServerReport& server) {
    return get_counter(server, revoke_counter_name) != 0;
  };
  if (!revoke_count || std::ranges::none_of(result.status_after->servers, has_counter)) return nullptr;
  return {{"count", *revoke_count},
          {"directory_chmod_count", result.directory_chmod_count},
          {"per_directory_chmod", divide(*revoke_count, result.directory_chmod_count)}};
}

bool changes_totals(Metric metric) {
  using enum Metric;
  return metric == create || metric == set_size || metric == rename || metric == link || metric == unlink ||
         metric == mkdir;
}

/// Returns null after a warm-up, which the servers' counters include.
Json describe_server_work(const Workload& workload, const RunResult& result) {
  const std::optional<std::uint64_t> round_trip_count = get_counter_increase(result, "session.calls");
  if (workload.warmup != Duration::zero() || round_trip_count.value_or(0) == 0) return nullptr;
  std::uint64_t call_count = 0;
  std::uint64_t change_count = 0;
  for (const GroupResult& group : result.groups) {
    for (std::size_t index = 0; index < call_metric_count; ++index) {
      const std::uint64_t count = group.series.at(index).latencies.get_count();
      call_count += count;
      if (changes_totals(static_cast<Metric>(index))) change_count += count;
    }
  }
  const auto count_reports = [&](std::string_view name) {
    return get_counter_increase(result, name).value_or(0);
  };
  return {
      // A chained mutation arrives in the message of its lookup.
      {"round_trips_per_call",
       divide(*round_trip_count - count_reports("session.chained_calls"), call_count)},
      {"changes_per_call", divide(change_count, call_count)},
      {"totals_reports_per_change",
       divide(count_reports("report.totals_accounted") + count_reports("report.contribution_accounted"),
              change_count)},
      {"local_totals_updates_per_change", divide(count_reports("report.accounted_locally"), change_count)}};
}

Json describe_resources(const Workload& workload, const RunResult& result) {
  const ProcessUsage& first = result.processes.front();
  const double machine_seconds = get_seconds(first.machine_cpu_time);
  double process_seconds = 0;
  double busiest_share = 0;
  std::uint64_t peak_resident_kib = 0;
  for (const ProcessUsage& usage : result.processes) {
    process_seconds += get_seconds(usage.process_cpu_time);
    busiest_share = std::max(
        busiest_share, divide(usage.machine_cpu_time.count(), workload.duration.count() * usage.core_count));
    peak_resident_kib = std::max(peak_resident_kib, usage.peak_resident_kib);
  }
  const std::uint64_t job_count = result.groups.front().get_series(Metric::job).ended_in_window_count;
  return {
      {"process_count", result.processes.size()},
      {"core_count", first.core_count},
      {"server_count", std::ranges::count_if(result.status_before.servers, &ServerReport::is_member)},
      {"copy_count", (2 * result.status_before.failure_tolerance) + 1},
      {"idle_round_trip_ms", get_milliseconds(result.idle_round_trip)},
      {"generator_cpu_us_per_job", divide(process_seconds * 1e6, job_count)},
      {"machine_cpu_us_per_job", divide(machine_seconds * 1e6, job_count)},
      {"generator_busy_cores", divide(process_seconds, get_seconds(workload.duration))},
      {"machine_busy_cores", divide(machine_seconds, get_seconds(workload.duration))},
      {"machine_stolen_cores", divide(get_seconds(first.stolen_cpu_time), get_seconds(workload.duration))},
      {"busiest_machine_share", busiest_share},
      {"generator_peak_resident_mib", peak_resident_kib / 1024}};
}

Json describe_verification(const RunResult& result) {
  const AuditReport& audit = result.audit;
  return {{"checked_count", result.checked_count},
          {"violation_count", result.violation_count},
          {"violations", result.violations},
          {"compared_file_count", result.compared_file_count},
          {"recounted_entry_count", audit.entry_count},
          {"recounted_entries_per_second", divide(audit.entry_count, get_seconds(audit.listing_time))},
          {"time_to_exact_totals_ms",
           audit.time_to_exact_totals ? Json(get_milliseconds(*audit.time_to_exact_totals)) : Json()}};
}

}  // namespace

Json build_report(Workload workload, const RunResult& result) {
  workload.network_tail = std::min(result.network_tail, max_network_tail);
  const Json jobs = describe_series(result.groups.front().get_series(Metric::job), workload.duration);
  const Json operations = describe_operations(workload, result, 0, result.groups.size(), true);
  const std::vector<std::string> missed_limits = find_missed_limits(workload, result);
  double longest_wait_ms = 0;
  for (const Json& operation : operations)
    longest_wait_ms = std::max(longest_wait_ms, operation["max_ms"].get<double>());
  Json report{{"jobs_per_second", jobs["per_second"]},
              {"job_p50_ms", jobs["p50_ms"]},
              {"job_p99_ms", jobs["p99_ms"]},
              {"offered_jobs_per_second",
               divide(result.groups.front().offered_count, get_seconds(workload.duration))},
              {"rate_counts", missed_limits.empty()},
              {"missed_limits", missed_limits},
              {"network_tail_ms", get_milliseconds(workload.network_tail)},
              {"longest_service_gap_ms", get_milliseconds(result.groups.front().longest_service_gap)},
              {"longest_wait_ms", longest_wait_ms},
              {"operations", operations},
              {"verification", describe_verification(result)},
              {"resources", describe_resources(workload, result)},
              {"revoked_grants", describe_revokes(result)},
              {"server_work", describe_server_work(workload, result)},
              {"actors", describe_groups(workload, result)},
              {"seed", workload.seed},
              {"directory", result.top_path},
              {"duration_seconds", get_seconds(workload.duration)},
              {"jobs_by_second", result.jobs_by_second}};
  if (workload.initial_burst) {
    const std::optional<Duration> recovery_time = find_recovery_time(workload, result);
    report["burst_recovery_ms"] = recovery_time ? Json(get_milliseconds(*recovery_time)) : Json();
  }
  if (const Histogram& uncertainties = result.clock_uncertainties; uncertainties.get_count() > 0) {
    report["history"] = {{"call_count", uncertainties.get_count()},
                         {"clock_uncertainty_p50_ms", get_milliseconds(uncertainties.get_quantile(0.5))},
                         {"clock_uncertainty_p99_ms", get_milliseconds(uncertainties.get_quantile(0.99))},
                         {"clock_uncertainty_max_ms", get_milliseconds(uncertainties.get_max())}};
  }
  if (const auto& counts = result.jobs_by_second; counts.size() >= 120) {
    report["last_minute_share"] = divide(std::reduce(counts.end() - 60, counts.end()),
                                         std::reduce(counts.begin(), counts.begin() + 60));
  }
  return report;
}

}  // namespace fieldlock::bench
