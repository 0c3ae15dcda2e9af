#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cstring>
#include <fstream>
#include <functional>

#include "bench/benchmark.h"
#include "bench/history_service.h"
#include "bench/report.h"
#include "bench/resource_usage.h"
#include "common/base/prefaulted_heap.h"
#include "common/base/thread_placement.h"
#include "common/config/client_config.h"
#include "common/config/files.h"
#include "common/json/terminal_escape.h"
#include "common/net/descriptor.h"

/// jemalloc's settings. The state of files is read in random order, so the heap uses huge pages. Thread
/// caches hold the coroutine frames of a burst of results.
extern "C" const char* malloc_conf;
// NOLINTNEXTLINE(*-non-const-global-variables)
const char* malloc_conf =
    "thp:always,narenas:8,oversize_threshold:0,dirty_decay_ms:120000,"
    "tcache_nslots_small_min:512,tcache_nslots_small_max:1024,tcache_gc_incr_bytes:8388608";

namespace fieldlock::bench {
namespace {

constexpr int violation_exit_code = 1;
constexpr int error_exit_code = 2;

struct Arguments {
  std::string config_path;
  std::string workload_path;
  std::string history_path;
  std::string clock_address;
  std::vector<std::string> mount_points;
  Overrides overrides;
  CoordinatorOptions coordination;
  double coordination_timeout_seconds = 600;
  std::uint32_t io_thread_count = std::clamp(get_usable_core_count() / 4, 1UZ, 16UZ);
  std::optional<double> network_tail_ms;
  bool is_across_machines = false;
  bool is_json = false;
  bool has_normal_priority = false;
};

void add_options(CLI::App& app, Arguments& arguments) {
  Overrides& overrides = arguments.overrides;
  app.add_option("--config", arguments.config_path, "The cluster's client.toml")
      ->envname("FIELDLOCK_CONFIG")
      ->required();
  app.add_option("--workload", arguments.workload_path,
                 "A workload file, such as workloads/hot-directory.toml")
      ->required();
  app.add_option("--rate", overrides.rate, "Jobs per second, which each rate_factor multiplies")
      ->check(CLI::Range(1e-6, 1e8));
  app.add_option("--duration", overrides.duration_seconds, "Measured seconds")->check(CLI::Range(1e-3, 1e6));
  app.add_option("--warmup", overrides.warmup_seconds, "Seconds of load before the measurement")
      ->check(CLI::Range(0.0, 1e6));
  app.add_option("--preload", overrides.preload_count, "Files created in the first directory beforehand")
      ->check(CLI::Range(0, 1'000'000'000));
  app.add_option("--sessions", overrides.session_count, "Sessions of the first actor group")
      ->check(CLI::Range(1, 1'000'000));
  app.add_option("--workers", overrides.workers_per_session, "Workers of each of those sessions")
      ->check(CLI::Range(1, 1'000'000));
  app.add_option("--seed", overrides.seed, "Seed of all random choices (default: random)");
  const auto set_temporary_names = [&overrides](const std::string& choice) {
    overrides.temporary_names = static_cast<TemporaryNames>(
        std::ranges::find(temporary_names_choices, choice) - temporary_names_choices.begin());
  };
  app.add_option_function<std::string>("--temporary-names", set_temporary_names,
                                       "Whether temporary names derive from the final name or are random")
      ->check(CLI::IsMember(
          std::vector<std::string>{temporary_names_choices.begin(), temporary_names_choices.end()}));
  app.add_option("--history", arguments.history_path,
                 "Write every call to this file; slows loops of cache hits");
  app.add_option("--mounts", arguments.mount_points,
                 "Mount points of the cluster, one for each session with system_calls in this process")
      ->excludes("--history");
  app.add_flag("--normal-priority", arguments.has_normal_priority,
               "Beside servers on this host, do not use real-time priority or choose cores");
  app.add_option("--io-threads", arguments.io_thread_count, "I/O threads of the client library")
      ->check(CLI::Range(1, 256))
      ->capture_default_str();
  app.add_option("--network-tail-ms", arguments.network_tail_ms,
                 "The result of fieldlock-echo. Each call's limit grows by 3 times this, and each job's by 8")
      ->check(CLI::Range(0.0, 1e6));
  app.add_flag("--across-machines", arguments.is_across_machines,
               "Without --network-tail-ms, use the idle round trip as the network tail");
  app.add_flag("--json", arguments.is_json, "Print the result as one JSON object");
}

void add_process_options(CLI::App& app, Arguments& arguments) {
  CoordinatorOptions& coordination = arguments.coordination;
  const auto validate_run_id = [](const std::string& text) -> std::string {
    return text.empty() || text.size() > 200 || text.contains('/') ? "needs 1 to 200 bytes and no '/'" : "";
  };
  CLI::Option* count =
      app.add_option("--process-count", coordination.process.count, "Processes that share the run")
          ->check(CLI::Range(1, 10'000));
  CLI::Option* index = app.add_option("--process-index", coordination.process.index,
                                      "This process, from 0. Process 0 prints the report");
  CLI::Option* run_id = app.add_option("--run-id", coordination.run_id,
                                       "A name that is new on the cluster, and the same in all processes")
                            ->check(validate_run_id);
  count->needs(index->needs(count), run_id->needs(count));
  app.add_option("--coordination-timeout", arguments.coordination_timeout_seconds,
                 "Seconds to wait for another process")
      ->check(CLI::Range(1e-3, 1e6))
      ->capture_default_str()
      ->needs(count);
  app.add_option("--clock-address", arguments.clock_address,
                 "HOST:PORT at which process 0 serves its clock over UDP, for a history of several processes")
      ->needs(count, "--history");
}

std::expected<std::unique_ptr<HistoryClock>, std::string> open_clock(const Arguments& arguments) {
  const CoordinatorOptions& coordination = arguments.coordination;
  if (arguments.history_path.empty() || coordination.process.count == 1)
    return std::make_unique<HistoryClock>();
  const OrError<Address> address = parse_address(arguments.clock_address);
  if (!address) return std::unexpected("--history in several processes needs --clock-address HOST:PORT");
  const ClockOptions options{*address, coordination.run_id,
                             convert_seconds(arguments.coordination_timeout_seconds)};
  try {
    return coordination.process.index == 0 ? serve_clock(options) : follow_clock(options);
  } catch (const RunError& error) {
    return std::unexpected(error.what());
  }
}

/// Omits the seed, which process 0 chooses for all.
std::uint64_t compute_fingerprint(std::string_view text, const Workload& workload, bool has_history) {
  return std::hash<std::string>{}(
      fmt::format("{} {} {} {} {} {} {} {}", text, has_history, std::to_underlying(workload.temporary_names),
                  workload.rate, workload.duration.count(), workload.warmup.count(),
                  workload.directories.front().preload_count, workload.actors.front().get_worker_count()));
}

int report_error(std::string_view message) {
  print_diagnostic("fieldlock-bench", message);
  return error_exit_code;
}

/// Beside local servers, the I/O threads stay off the servers' cores, and their delays must not count as
/// latency.
Result<Cluster> open_cluster(const Arguments& arguments) {
  const auto config = read_client_config(arguments.config_path);
  const bool is_beside_servers = config && is_local_cluster(*config);
  if (is_beside_servers && !arguments.has_normal_priority && arguments.coordination.process.count == 1 &&
      enable_thread_placement(config->servers.size())) {
    // The caches of all reader sessions double within the same second.
    constexpr std::size_t heap_lead_bytes = std::size_t{256} << 20U;
    use_prefaulted_heap_in_all_threads(heap_lead_bytes);
  }
  place_thread(ThreadRole::generator);
  Result<Cluster> cluster = Cluster::open(arguments.config_path, {arguments.io_thread_count});
  place_thread(ThreadRole::worker);
  return cluster;
}

/// Returns null if no group has system_calls.
std::expected<std::unique_ptr<MountService>, std::string> start_workers(const Arguments& arguments,
                                                                        const Workload& workload) {
  const auto actor = std::ranges::find_if(workload.actors, &ActorSpec::uses_system_calls);
  if (actor == workload.actors.end()) {
    if (arguments.mount_points.empty()) return nullptr;
    return std::unexpected("--mounts needs an actor group with system_calls");
  }
  const auto config = read_client_config(arguments.config_path);
  const bool is_beside_servers = config && is_local_cluster(*config) && !arguments.has_normal_priority;
  try {
    return std::make_unique<MountService>(arguments.mount_points, *actor, is_beside_servers);
  } catch (const RunError& error) {
    return std::unexpected(error.what());
  }
}

int run_command(const Arguments& arguments) {
  const Process process = arguments.coordination.process;
  if (process.index >= process.count)
    return report_error(
        fmt::format("--process-index {} must be below --process-count {}", process.index, process.count));
  const auto text = read_file(arguments.workload_path);
  if (!text) return report_error(text.error());
  const auto workload = parse_workload(*text, arguments.overrides);
  if (!workload) return report_error(fmt::format("{}: {}", arguments.workload_path, workload.error()));

  if (arguments.overrides.rate && std::ranges::none_of(workload->actors, &ActorSpec::rate_factor))
    fmt::print(stderr, "fieldlock-bench: --rate has no effect, because no actor group has a rate_factor\n");
  raise_descriptor_limit();                                 // Each session needs a descriptor.
  const auto mounts = start_workers(arguments, *workload);  // It must precede all threads.
  if (!mounts) return report_error(mounts.error());
  Result<Cluster> cluster = open_cluster(arguments);
  if (!cluster) return report_error(cluster.error().message);
  const std::unique_ptr<Service> service = make_cluster_service(std::move(*cluster));

  const bool has_history = !arguments.history_path.empty();
  RunOptions options{.mounts = mounts->get(), .coordination = arguments.coordination};
  if (arguments.is_across_machines) options.network_tail.reset();
  if (arguments.network_tail_ms) options.network_tail = convert_seconds(*arguments.network_tail_ms / 1000);
  options.coordination.fingerprint = compute_fingerprint(*text, *workload, has_history);
  options.coordination.timeout = convert_seconds(arguments.coordination_timeout_seconds);
  options.report_progress = [](std::string_view line) {
    fmt::print(stderr, "{}\n", escape_control_characters(line));
  };
  std::ofstream history;
  if (has_history) history.open(arguments.history_path);
  if (!history)
    return report_error(fmt::format("cannot write {}: {}", arguments.history_path, std::strerror(errno)));
  const auto clock = open_clock(arguments);
  if (!clock) return report_error(clock.error());
  HistoryService history_service{*service, history, **clock, process};
  if (has_history) options.history = &history_service;

  const auto result = run_benchmark(*workload, *service, options);
  if (*mounts) std::ranges::for_each((*mounts)->describe_failures(), options.report_progress);
  if (!result) return report_error(result.error());
  const int exit_code = result->violation_count == 0 ? 0 : violation_exit_code;
  if (process.index != 0) return exit_code;
  const nlohmann::ordered_json report = build_report(*workload, *result);
  fmt::print(
      "{}", arguments.is_json
                ? report.dump(-1, ' ', /*ensure_ascii=*/true, nlohmann::json::error_handler_t::replace) + "\n"
                : format_report(report));
  return exit_code;
}

}  // namespace
}  // namespace fieldlock::bench

int main(int argument_count, char** argument_values) {
  CLI::App app{"Runs a workload on a Fieldlock cluster, checks every answer and reports rates and latencies.",
               "fieldlock-bench"};
  fieldlock::bench::Arguments arguments;
  fieldlock::bench::add_options(app, arguments);
  fieldlock::bench::add_process_options(app, arguments);
  app.failure_message(fieldlock::format_parse_error);
  try {
    app.parse(argument_count, argument_values);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : fieldlock::bench::error_exit_code;
  }
  return fieldlock::bench::run_command(arguments);
}
