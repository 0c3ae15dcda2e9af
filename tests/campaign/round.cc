#include "campaign/round.h"

#include <algorithm>
#include <deque>
#include <thread>

#include "campaign/file_lock_clients.h"
#include "campaign/lock_holds.h"
#include "campaign/recorded_session.h"
#include "cli/cluster/cluster_files.h"
#include "cluster/support/take_value.h"
#include "common/config/files.h"

namespace fieldlock::campaign {
namespace {

constexpr std::string_view random_workload_name = "conflicts";
constexpr std::ptrdiff_t max_listed_overlap_count = 10;
constexpr std::uint32_t random_client_count = 3;
/// fieldlock-bench starts its recount when its load ends, so the load must outlast the recovery.
constexpr std::uint32_t recovery_load_seconds = 10;
constexpr std::uint64_t audit_session_id = 1'000'000;

const std::map<std::string, std::string>& get_embedded_workloads() {
  static const std::map<std::string, std::string> workloads{
#include "embedded_workloads.inc"
  };
  return workloads;
}

class Round {
 public:
  Round(const RoundOptions& options, RoundResult& result)
      : options_(options),
        result_(result),
        random_(options.seed),
        cluster_({.directory = options.directory / "cluster",
                  .server_count = options.server_count,
                  .settings = {.base_port = options.base_port},
                  .server_executable = get_executable_path("fieldlockd"),
                  .timeout = 120s},
                 true) {}

  /// Returns the time at which the cluster had recovered.
  std::int64_t run_load_and_faults() {
    const bool uses_bench = get_embedded_workloads().contains(options_.workload_name);
    const bool has_file_locks = options_.workload_name == file_lock_workload_name;
    if (uses_bench) start_bench();
    while (!uses_bench && clients_.size() < random_client_count) start_random_clients();
    std::vector<ChildProcess*> clients;
    for (ChildProcess& client : clients_) clients.push_back(&client);
    std::ofstream log{options_.directory / "faults.log"};
    FaultInjector injector{cluster_, clients, random_.draw_seed(), log, result_.fault_counts};
    if (has_file_locks) injector.enable_long_client_faults();
    injector.inject_faults(options_.fault_names, BootClock::now() + (options_.fault_seconds * 1s));
    const TimePoint heal_time = BootClock::now();
    injector.heal_cluster();
    result_.recovery_duration = BootClock::now() - heal_time;
    const std::int64_t recovery_time_ns = read_history_time_ns();
    for (std::size_t index = 0; index < clients_.size(); ++index) wait_for_client(index);
    if (has_file_locks) check_lock_holds();
    if (!uses_bench) audit_tree();
    scrub_cluster();
    injector.check_servers_running();
    return recovery_time_ns;
  }

  [[nodiscard]] std::vector<HistoryRecord> read_histories() const {
    std::vector<HistoryRecord> records;
    for (const std::filesystem::path& path : history_paths_) read_history_file(path, records);
    return records;
  }

 private:
  std::filesystem::path add_history_path() {
    return history_paths_.emplace_back(options_.directory /
                                       fmt::format("history-{}.jsonl", history_paths_.size()));
  }

  ChildProcess& start_client(std::vector<std::string> arguments) {
    const auto host = static_cast<std::uint32_t>(first_client_host + clients_.size());
    arguments.insert(arguments.end(),
                     {"--config", cluster_.write_relayed_client_config(host), "--history", add_history_path(),
                      "--seed", std::to_string(random_.draw_seed() >> 1U)});
    return clients_.emplace_back(arguments);
  }

  void start_bench() {
    const std::filesystem::path path = options_.directory / "workload.toml";
    take_value(replace_file(path, get_embedded_workloads().at(options_.workload_name), public_file_mode));
    std::vector<std::string> arguments{get_executable_path("fieldlock-bench"),
                                       "--json",
                                       "--workload",
                                       path,
                                       "--warmup",
                                       "0",
                                       "--duration",
                                       std::to_string(options_.fault_seconds + recovery_load_seconds)};
    const std::string rate = std::to_string(options_.jobs_per_second);
    if (options_.workload_name == "rename-storm") {
      arguments.insert(arguments.end(), {"--sessions", std::to_string(options_.renamer_count)});
    } else {
      arguments.insert(arguments.end(), {"--sessions", "20", "--rate", rate, "--preload", "2000"});
    }
    ChildProcess& client = start_client(std::move(arguments));
    // The first progress line follows the set-up, which does not tolerate failed calls.
    if (!client.wait_for_error_output("jobs/s")) throw_start_failure(client);
  }

  void start_random_clients() {
    ChildProcess& client = start_client({get_executable_path("fieldlock-campaign"), "clients", "--workload",
                                         options_.workload_name, "--index", std::to_string(clients_.size())});
    if (!client.read_line()) throw_start_failure(client);
  }

  static void throw_start_failure(ChildProcess& client) {
    throw std::runtime_error("a client did not start: " + client.wait_for_exit(1s).standard_error);
  }

  void wait_for_client(std::size_t index) {
    const CommandResult exit = clients_[index].wait_for_exit(300s);
    const std::filesystem::path path = options_.directory / fmt::format("client-{}.log", index);
    take_value(replace_file(path, exit.standard_error + exit.standard_output, public_file_mode));
    if (exit.exit_code == 0) return;
    result_.failures.push_back(
        fmt::format("a client exited with code {}; see {}", exit.exit_code, path.string()));
  }

  void check_lock_holds() {
    std::vector<LockHold> holds;
    for (const std::filesystem::path& path : history_paths_)
      read_lock_holds(get_lock_holds_path(path), holds);
    result_.lock_hold_count = holds.size();
    result_.lost_lock_count = std::ranges::count_if(holds, &LockHold::is_lost);
    const std::vector<std::string> overlaps = find_overlapping_holds(std::move(holds));
    std::ranges::copy_n(overlaps.begin(), std::min(std::ssize(overlaps), max_listed_overlap_count),
                        std::back_inserter(result_.failures));
  }

  void audit_tree() {
    std::this_thread::sleep_for(Duration{history::CheckOptions{}.quiet_duration_ns} + 10ms);
    HistoryFile history{add_history_path()};
    RecordedSession session{cluster_.open_session(), audit_session_id, history};
    read_directory_tree(session, "/");
  }

  void scrub_cluster() {
    constexpr int problems_exit_code = 4;
    const std::filesystem::path config_path = get_client_config_path(cluster_.get_start_options().directory);
    CommandResult scrub;
    // A scrub is repeated only if it could not compare all replicas.
    const auto is_conclusive = [&] {
      scrub = run_executable("fieldlock", {"scrub", "--quiet", "--config", config_path});
      return scrub.exit_code == 0 || scrub.exit_code == problems_exit_code;
    };
    if (wait_until(is_conclusive, 120s) && scrub.exit_code == 0) return;
    result_.failures.push_back(fmt::format("scrub exited with code {}: {}{}", scrub.exit_code,
                                           scrub.standard_output, scrub.standard_error));
  }

  const RoundOptions& options_;
  RoundResult& result_;
  simulation::Random random_;
  ControlledCluster cluster_;
  std::deque<ChildProcess> clients_;
  std::vector<std::filesystem::path> history_paths_;
};

void check_records(const std::vector<HistoryRecord>& records, std::int64_t recovery_time_ns,
                   RoundResult& result) {
  for (const HistoryRecord& record : records) {
    result.longest_wait = std::max(result.longest_wait, Duration{record.end_ns - record.start_ns});
    if (record.result && !is_read_request(record.request)) ++result.acknowledged_mutation_count;
  }
  result.report = history::check_history(records, {.recovery_time_ns = recovery_time_ns});
}

}  // namespace

std::vector<std::string> list_workload_names() {
  std::vector<std::string> names{std::string{random_workload_name}, std::string{file_lock_workload_name}};
  for (const auto& [name, text] : get_embedded_workloads()) names.push_back(name);
  return names;
}

history::Verdict RoundResult::get_verdict() const {
  return failures.empty() ? report.get_verdict() : history::Verdict::violated;
}

void RoundResult::add_counts(const RoundResult& other) {
  for (const auto& [name, count] : other.fault_counts) fault_counts[name] += count;
  report.add_counts(other.report);
  acknowledged_mutation_count += other.acknowledged_mutation_count;
  lock_hold_count += other.lock_hold_count;
  lost_lock_count += other.lost_lock_count;
  longest_wait = std::max(longest_wait, other.longest_wait);
  recovery_duration = std::max(recovery_duration, other.recovery_duration);
}

RoundResult run_round(const RoundOptions& options) {
  RoundResult result;
  std::vector<HistoryRecord> records;
  std::int64_t recovery_time_ns = 0;
  try {
    std::filesystem::create_directories(options.directory);
    Round round{options, result};
    recovery_time_ns = round.run_load_and_faults();
    records = round.read_histories();
  } catch (const std::exception& error) {
    result.failures.emplace_back(error.what());
  }
  if (const auto stopped = stop_cluster(options.directory / "cluster"); !stopped) {
    result.failures.push_back(stopped.error());
  }
  if (!records.empty()) check_records(records, recovery_time_ns, result);
  return result;
}

}  // namespace fieldlock::campaign
