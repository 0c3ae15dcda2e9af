#include <fmt/format.h>

#include "bench/report.h"

namespace fieldlock::bench {
namespace {

using Json = nlohmann::ordered_json;

double get_number(const Json& object, const char* key) { return object.at(key).get<double>(); }

std::string format_row(const std::string& name, const Json& series) {
  return fmt::format("{:<28} {:>10.0f} {:>11.1f} {:>8.3f} {:>8.3f} {:>9.3f} {:>9.2f} {:>7.1f} {:>7.0f}\n",
                     name, get_number(series, "count"), get_number(series, "per_second"),
                     get_number(series, "p50_ms"), get_number(series, "p99_ms"),
                     get_number(series, "p999_ms"), get_number(series, "max_ms"),
                     get_number(series, "success_share") * 100, get_number(series, "failed_count"));
}

std::string format_table(const Json& actors) {
  std::string table = fmt::format("{:<28}{:>11}{:>12}{:>9}{:>9}{:>10}{:>10}{:>8}{:>8}\n", "", "count",
                                  "per second", "p50 ms", "p99 ms", "p99.9 ms", "max ms", "ok %", "failed");
  std::string notes;
  for (const auto& actor : actors.items()) {
    const Json& group = actor.value();
    table += format_row(actor.key() + (group.value("paced", false) ? " (paced)" : ""), group["jobs"]);
    for (const auto& operation : group["operations"].items()) {
      table += format_row("  " + operation.key(), operation.value());
      if (!operation.value().contains("entries_per_second")) continue;
      notes += fmt::format("{}: {:.0f} entries/s\n", actor.key(),
                           get_number(operation.value(), "entries_per_second"));
    }
    if (group.contains("totals_lag")) table += format_row("  totals_lag", group["totals_lag"]);
  }
  if (const Json& first = actors.front(); first.contains("slowest_worker_share")) {
    notes += fmt::format("Slowest worker: {:.0f}% of the mean job count\n",
                         get_number(first, "slowest_worker_share") * 100);
  }
  return table + "\n" + notes;
}

std::string format_resources(const Json& resources) {
  const std::string processes =
      resources["process_count"] == 1
          ? ""
          : fmt::format("Generator: {:.0f} processes; the busiest one's machine used {:.0f}% of its cores\n",
                        get_number(resources, "process_count"),
                        get_number(resources, "busiest_machine_share") * 100);
  return processes +
         fmt::format(
             "Set-up: {:.0f} cores, {:.0f} servers, {:.0f} copies, idle round trip {:.3f} ms\n"
             "CPU per job: {:.1f} us in the generator ({:.1f} cores), {:.1f} us on this machine ({:.1f} "
             "cores)\n",
             get_number(resources, "core_count"), get_number(resources, "server_count"),
             get_number(resources, "copy_count"), get_number(resources, "idle_round_trip_ms"),
             get_number(resources, "generator_cpu_us_per_job"), get_number(resources, "generator_busy_cores"),
             get_number(resources, "machine_cpu_us_per_job"), get_number(resources, "machine_busy_cores"));
}

std::string format_verification(const Json& verification) {
  const Json& totals_ms = verification["time_to_exact_totals_ms"];
  std::string text = fmt::format(
      "Recount: {:.0f} entries at {:.0f}/s; recursive totals {}\nVerification: {:.0f} checks, {:.0f} "
      "violations\n",
      get_number(verification, "recounted_entry_count"),
      get_number(verification, "recounted_entries_per_second"),
      totals_ms.is_null() ? "never exact"
                          : fmt::format("exact {:.0f} ms after the last job", totals_ms.get<double>()),
      get_number(verification, "checked_count"), get_number(verification, "violation_count"));
  for (const Json& violation : verification["violations"])
    text += fmt::format("  {:?}\n", violation.get<std::string>());
  return text;
}

}  // namespace

std::string format_report(const Json& report) {
  std::string text = format_table(report["actors"]) + format_resources(report["resources"]);
  if (const Json& revokes = report["revoked_grants"];
      !revokes.is_null() && revokes["directory_chmod_count"] > 0) {
    text += fmt::format("Grants revoked per directory chmod: {:.1f}\n",
                        get_number(revokes, "per_directory_chmod"));
  }
  if (const Json& work = report["server_work"]; !work.is_null()) {
    text += fmt::format(
        "Round trips per call: {:.2f}; totals reports per change: {:.2f}, and {:.2f} updates within a "
        "shard\n",
        get_number(work, "round_trips_per_call"), get_number(work, "totals_reports_per_change"),
        get_number(work, "local_totals_updates_per_change"));
  }
  text += fmt::format("Longest service gap: {:.1f} ms; longest wait of a call: {:.1f} ms\n",
                      get_number(report, "longest_service_gap_ms"), get_number(report, "longest_wait_ms"));
  if (report.contains("last_minute_share"))
    text += fmt::format("Last minute: {:.1f}% of the first\n", get_number(report, "last_minute_share") * 100);
  if (report.contains("history")) {
    const Json& history = report["history"];
    text += fmt::format(
        "History: {:.0f} calls; clock uncertainty p50 {:.2f} ms, p99 {:.2f} ms, max {:.2f} ms\n",
        get_number(history, "call_count"), get_number(history, "clock_uncertainty_p50_ms"),
        get_number(history, "clock_uncertainty_p99_ms"), get_number(history, "clock_uncertainty_max_ms"));
  }
  if (const double tail_ms = get_number(report, "network_tail_ms"); tail_ms > 0)
    text += fmt::format("Network tail in the limits: {:g} ms\n", tail_ms);
  if (report.contains("burst_recovery_ms")) {
    text += report["burst_recovery_ms"].is_null()
                ? "After the burst, the limits never hold for the rest of the run\n"
                : fmt::format("The limits hold from {:g} ms after the burst\n",
                              get_number(report, "burst_recovery_ms"));
  }
  text += format_verification(report["verification"]);
  text += fmt::format("\n{:.1f} jobs/s, job p99 {:.2f} ms. {}\n", get_number(report, "jobs_per_second"),
                      get_number(report, "job_p99_ms"),
                      report["rate_counts"].get<bool>() ? "Every limit holds, so the rate counts."
                                                        : "The rate does not count:");
  for (const Json& limit : report["missed_limits"]) text += fmt::format("  {}\n", limit.get<std::string>());
  return text;
}

}  // namespace fieldlock::bench
