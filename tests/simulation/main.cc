#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <charconv>
#include <fstream>
#include <thread>

#include "common/protocol/membership.h"
#include "simulation/campaign.h"
#include "simulation/traffic.h"

namespace fieldlock::simulation {
namespace {

constexpr std::size_t max_listed_seed_count = 20;
constexpr int undecided_exit_code = 3;

bool parse_seed(std::string_view text, std::uint64_t& seed) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), seed);
  return error == std::errc{} && end == text.end() && seed < std::numeric_limits<std::uint64_t>::max();
}

bool parse_seed_range(std::string_view text, CampaignOptions& options) {
  const std::size_t separator = text.find("..");
  return separator != std::string_view::npos && parse_seed(text.substr(0, separator), options.first_seed) &&
         parse_seed(text.substr(separator + 2), options.last_seed) && options.first_seed <= options.last_seed;
}

void print_counters(const Counters::Map& counters) {
  for (const auto& [name, value] : counters) fmt::print("{:<56} {:>12}\n", name, value);
}

bool write_history(const std::string& path, const std::vector<HistoryRecord>& records) {
  std::string text;
  for (const HistoryRecord& record : records) append_history_record(text, record);
  return static_cast<bool>(std::ofstream{path} << text << std::flush);
}

int run_one_seed(const SimulationOptions& options, const std::string& history_path) {
  SimulationResult result = run_simulation(options);
  print_counters(result.counters);
  const bool is_undecided = result.report.get_verdict() == history::Verdict::undecided;
  result.report.violations.clear();
  fmt::print("{}", history::format_report(result.report));
  for (const std::string& failure : result.failures) fmt::print("FAILED: {}\n", failure);
  fmt::print("seed {}: {} simulated ms, digest {:016x}\n", options.seed, result.duration_ms, result.digest);
  if (!history_path.empty() && !write_history(history_path, result.records)) {
    fmt::print(stderr, "cannot write --history file {}\n", history_path);
    return 2;
  }
  if (!result.failures.empty()) return 1;
  return is_undecided ? undecided_exit_code : 0;
}

int run_seed_range(const CampaignOptions& options) {
  const CampaignResult result = run_campaign(options, [](std::uint64_t seed, const std::string& failure) {
    fmt::print("FAILED seed {}: {}\n", seed, failure);
    std::fflush(stdout);
  });
  print_counters(result.counters);
  fmt::print("{}", history::format_report(result.report));
  const std::span undecided{result.undecided_seeds};
  if (!undecided.empty()) {
    fmt::print("first undecided seeds: {}\n",
               fmt::join(undecided.first(std::min(undecided.size(), max_listed_seed_count)), " "));
  }
  fmt::print("{} seeds, {} simulated seconds: {} passed, {} undecided, {} failed\n", result.seed_count,
             result.duration_ms / 1000, result.seed_count - undecided.size() - result.failures.size(),
             undecided.size(), result.failures.size());
  if (!result.failures.empty()) return 1;
  return undecided.empty() ? 0 : undecided_exit_code;
}

int print_traffic(const std::vector<std::uint32_t>& server_counts, TrafficOptions options) {
  fmt::print("Sent by each server to other servers, per second: mean (maximum)\n");
  fmt::print("{:>7}  {:<15} {:>16} {:>16} {:>20} {:>18} {:>12}\n", "servers", "phase", "frames", "messages",
             "bytes", "slowest create ms", "failed calls");
  for (const std::uint32_t server_count : server_counts) {
    options.server_count = server_count;
    for (const TrafficPhase& phase : measure_traffic(options)) {
      const auto format_rate = [&](double TrafficRates::* rate) {
        return fmt::format("{:.0f} ({:.0f})", phase.mean.*rate, phase.maximum.*rate);
      };
      fmt::print("{:>7}  {:<15} {:>16} {:>16} {:>20} {:>18} {:>12}\n", server_count, phase.name,
                 format_rate(&TrafficRates::frames), format_rate(&TrafficRates::messages),
                 format_rate(&TrafficRates::bytes), phase.max_create_duration / 1ms, phase.failed_call_count);
    }
    std::fflush(stdout);
  }
  return 0;
}

int run_command(int argument_count, char** arguments) {
  CLI::App app{"Runs whole clusters under seeded faults and checks their histories.", "fieldlock-simulate"};
  SimulationOptions simulation;
  CampaignOptions campaign{.job_count = std::max(1U, std::thread::hardware_concurrency())};
  std::string seed_range;
  std::string history_path;
  bool is_fault_free = false;
  CLI::App* selection = app.add_option_group("Mode")->require_option(1);
  CLI::Option* seed = selection->add_option("--seed", simulation.seed, "Run one seed in this process");
  CLI::Option* seeds =
      selection->add_option("--seeds", seed_range, "Run the seeds FIRST..LAST, each in a child process");
  std::vector<std::uint32_t> server_counts;
  TrafficOptions traffic;
  CLI::Option* sizes =
      selection
          ->add_option("--traffic", server_counts, "Report the traffic per server at these server counts")
          ->delimiter(',')
          ->check(CLI::Range(3U, max_server_count));
  app.add_option("--calls-per-second", traffic.calls_per_second, "The load of each server's client")
      ->check(CLI::Range(1, 100'000))
      ->needs(sizes);
  app.add_option("--directories", traffic.directory_count_per_client, "Directories that each client uses")
      ->check(CLI::Range(1U, max_server_count))
      ->needs(sizes);
  app.add_option("--jobs", campaign.job_count, "Seeds that run at once")
      ->check(CLI::Range(1, 256))
      ->needs(seeds);
  app.add_flag("--trace", simulation.is_tracing, "Print every fault, probe and call")->needs(seed);
  app.add_option("--history", history_path, "Write the calls to this file")->needs(seed);
  app.add_flag("--no-faults", is_fault_free, "Run the same workloads without faults");
  app.add_flag("--small-result-limits", simulation.has_small_result_limits,
               "Expire and evict stored results within seconds");
  app.add_flag("--mixed-images", simulation.has_mixed_images,
               "Roll journals, stores and memberships back separately");
  const std::map<std::string, Variant> variants{{"second-process", Variant::second_process},
                                                {"stopped-servers", Variant::stopped_servers},
                                                {"idle-period", Variant::idle_period},
                                                {"single-user", Variant::single_user},
                                                {"altered-calls", Variant::altered_calls},
                                                {"acls", Variant::acls},
                                                {"quotas", Variant::quotas},
                                                {"publications", Variant::publications},
                                                {"gray-failures", Variant::gray_failures}};
  std::string variant_name;
  app.add_option("--variant", variant_name, "Add a kind of fault or client")->check(CLI::IsMember(variants));
  CLI11_PARSE(app, argument_count, arguments);
  if (sizes->count() != 0) return print_traffic(server_counts, traffic);
  if (!variant_name.empty()) simulation.variant = variants.at(variant_name);
  simulation.has_faults = !is_fault_free;
  campaign.simulation = simulation;
  if (seed->count() != 0) return run_one_seed(simulation, history_path);
  if (parse_seed_range(seed_range, campaign)) return run_seed_range(campaign);
  fmt::print(stderr, "--seeds: expected FIRST..LAST, not {}\n", seed_range);
  return 2;
}

}  // namespace
}  // namespace fieldlock::simulation

int main(int argument_count, char** arguments) {
  return fieldlock::simulation::run_command(argument_count, arguments);
}
