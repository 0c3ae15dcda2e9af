#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <fstream>

#include "campaign/file_lock_clients.h"
#include "campaign/random_clients.h"
#include "campaign/round.h"
#include "common/net/random_seed.h"

namespace fieldlock::campaign {
namespace {

using history::Verdict;

constexpr int error_exit_code = 2;
constexpr int undecided_exit_code = 3;
/// For each verdict, so that a long campaign needs bounded disk space.
constexpr std::uint32_t max_kept_round_count = 4;

std::atomic<bool> is_interrupted = false;

struct CampaignOptions {
  RoundOptions round{.server_count = 5,
                     .base_port = 16000,
                     .seed = read_random_seed() >> 32U,
                     .fault_names = list_fault_names(/*includes_gray_faults=*/false),
                     .fault_seconds = 45,
                     .jobs_per_second = 400,
                     .renamer_count = 8};
  std::uint32_t duration_seconds = 300;
  std::vector<std::string> workload_names = list_workload_names();
};

void add_campaign_options(CLI::App& app, CampaignOptions& options) {
  RoundOptions& round = options.round;
  app.option_defaults()->always_capture_default();
  app.add_option("--directory", round.directory,
                 "A new or empty directory for clusters and evidence (required)");
  app.add_option("--servers", round.server_count, "Servers of each cluster")->check(CLI::Range(3, 32));
  app.add_option("--duration", options.duration_seconds, "Seconds after which no further round starts");
  app.add_option("--seed", round.seed, "Seed of the first round; each further round adds 1");
  app.add_option("--workload", options.workload_names, "Workloads, which the rounds use in turn")
      ->delimiter(',')
      ->check(CLI::IsMember(list_workload_names()));
  app.add_option("--fault", round.fault_names, "Faults to inject")
      ->delimiter(',')
      ->check(CLI::IsMember(list_fault_names(/*includes_gray_faults=*/true)));
  app.add_option("--fault-seconds", round.fault_seconds, "Seconds of faults in each round")
      ->check(CLI::Range(1, 300));
  app.add_option("--rate", round.jobs_per_second, "Jobs per second of hot-directory and gather-crash")
      ->check(CLI::Range(1, 10'000));
  app.add_option("--renamers", round.renamer_count,
                 "Sessions of rename-storm. With many, the history is undecided")
      ->check(CLI::Range(1, 1000));
  app.add_option(
         "--base-port", round.base_port,
         fmt::format("First of 3 ports for each server, and for {} added ones", max_added_server_count))
      ->check(CLI::Range(1, 65'000));
}

CLI::App* add_clients_command(CLI::App& app, RandomClientOptions& options) {
  CLI::App* command =
      app.add_subcommand("clients", "One client process of the workload 'conflicts' or 'file-locks'")
          ->group("");
  command->add_option("--config", options.config_path)->required();
  command->add_option("--history", options.history_path)->required();
  command->add_option("--workload", options.workload_name)->required();
  command->add_option("--seed", options.seed);
  command->add_option("--index", options.process_index);
  return command;
}

std::string format_figures(const RoundResult& result) {
  std::uint64_t fault_count = 0;
  for (const auto& [name, count] : result.fault_counts) fault_count += count;
  const std::string locks =
      result.lock_hold_count == 0
          ? ""
          : fmt::format(" {} file locks held, {} lost,", result.lock_hold_count, result.lost_lock_count);
  return fmt::format(
      "{} faults, {} calls checked, {} acknowledged mutations,{} longest wait {} ms, recovery {} ms",
      fault_count, result.report.call_count, result.acknowledged_mutation_count, locks,
      result.longest_wait / 1ms, result.recovery_duration / 1ms);
}

void report_evidence(const RoundOptions& round, const RoundResult& result, bool is_kept) {
  std::string text = result.report.call_count > 0 ? format_report(result.report) : "";
  for (const std::string& failure : result.failures) text += fmt::format("failure: {}\n", failure);
  fmt::print("{}", text);
  if (!is_kept) return;
  std::ofstream{round.directory / "report.txt"} << text;
  fmt::print("evidence: {}\n", round.directory.string());
}

int run_campaign(const CampaignOptions& options) {
  const std::filesystem::path& directory = options.round.directory;
  if (directory.empty() || (exists(directory) && !is_empty(directory))) {
    throw std::runtime_error("--directory must name a new or empty directory");
  }
  for (const char* name : {"fieldlockd", "fieldlock", "fieldlock-bench", "fieldlock-campaign"}) {
    if (!exists(get_executable_path(name)))
      throw std::runtime_error(get_executable_path(name).string() + " is missing");
  }
  // Servers run in their own sessions, so only the end of the round stops them.
  for (const int signal_number : {SIGINT, SIGTERM})
    std::signal(signal_number, [](int) { is_interrupted = true; });
  const TimePoint end_time = BootClock::now() + (options.duration_seconds * 1s);
  RoundResult total;
  std::map<Verdict, std::uint32_t> round_counts;
  for (std::uint32_t index = 0; index == 0 || (BootClock::now() < end_time && !is_interrupted); ++index) {
    RoundOptions round = options.round;
    round.seed += index;
    round.directory = absolute(directory) / fmt::format("round-{}", round.seed);
    round.workload_name = options.workload_names[index % options.workload_names.size()];
    const RoundResult result = run_round(round);
    const Verdict verdict = result.get_verdict();
    fmt::print("seed {} {}: {}; {}\n", round.seed, round.workload_name, get_verdict_name(verdict),
               format_figures(result));
    const bool is_kept = ++round_counts[verdict] <= max_kept_round_count && verdict != Verdict::passed;
    if (verdict != Verdict::passed) report_evidence(round, result, is_kept);
    if (!is_kept) remove_all(round.directory);
    std::fflush(stdout);
    total.add_counts(result);
  }
  fmt::print(
      "\nhistories of all rounds:\n{}\nfaults: {}\ntotal: {}\nrounds: {} passed, {} undecided, {} failed\n",
      format_report(total.report), total.fault_counts, format_figures(total), round_counts[Verdict::passed],
      round_counts[Verdict::undecided], round_counts[Verdict::violated]);
  if (round_counts[Verdict::violated] > 0) return EXIT_FAILURE;
  return round_counts[Verdict::undecided] > 0 ? undecided_exit_code : EXIT_SUCCESS;
}

}  // namespace
}  // namespace fieldlock::campaign

int main(int argument_count, char** argument_values) {
  namespace campaign = fieldlock::campaign;
  CLI::App app{"Injects random faults into local clusters under load, and checks the history of every call.",
               "fieldlock-campaign"};
  campaign::CampaignOptions options;
  campaign::RandomClientOptions client_options;
  campaign::add_campaign_options(app, options);
  const CLI::App* clients_command = campaign::add_clients_command(app, client_options);
  CLI11_PARSE(app, argument_count, argument_values);
  try {
    if (!clients_command->parsed()) return campaign::run_campaign(options);
    const auto run_clients = client_options.workload_name == campaign::file_lock_workload_name
                                 ? campaign::run_file_lock_clients
                                 : campaign::run_random_clients;
    return run_clients(client_options) ? EXIT_SUCCESS : EXIT_FAILURE;
  } catch (const std::exception& error) {
    fmt::print(stderr, "fieldlock-campaign: {}\n", error.what());
    return campaign::error_exit_code;
  }
}
