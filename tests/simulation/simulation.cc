#include "simulation/simulation.h"

#include <algorithm>

#include "history/audit.h"
#include "simulation/altering_client.h"
#include "simulation/configuration.h"
#include "simulation/fault_injector.h"
#include "simulation/file_lock_workload.h"
#include "simulation/membership_changer.h"
#include "simulation/result_limits.h"
#include "simulation/tree_reader.h"
#include "simulation/wait_bounds.h"

namespace fieldlock::simulation {
namespace {

constexpr Duration convergence_timeout = 30s;
/// About 30 s in a release build, and 100 times the most that seeds 1001 to 2500 need.
constexpr std::uint64_t max_checker_step_count = 300'000'000;
/// Exceeds the pauses and frame delays that can hold a request between its deadline checks.
constexpr Duration max_request_delay = 10s;
/// Exceeds the lead that a request epoch may have, and is below the retention of results.
constexpr Duration idle_duration = 10min;
constexpr Duration journal_check_interval = 200ms;
constexpr std::uint32_t single_user_uid = 1002;
/// The first client builds the tree, and the last one may only poll.
constexpr std::size_t single_user_index = 1;

template <class Element>
std::vector<Element*> get_pointers(std::deque<Element>& elements) {
  std::vector<Element*> pointers;
  for (Element& element : elements) pointers.push_back(&element);
  return pointers;
}

class Simulation {
 public:
  explicit Simulation(const SimulationOptions& options)
      : options_(options),
        random_(options.seed),
        configuration_(draw_configuration(random_)),
        world_(options.is_tracing),
        network_(world_, random_.draw_seed(), configuration_.max_network_latency) {
    Random lock_random{~options.seed};
    configuration_.node.authority.file_locks = draw_file_lock_options(lock_random);
    if (options.has_small_result_limits) {
      Random limit_random{options.seed + (std::uint64_t{1} << 63U)};
      configuration_.node.authority.results = draw_small_result_limits(limit_random);
    }
    // The other seeds need a snapshot for each follower that lags behind the log in memory.
    if (options.variant != Variant::gray_failures) configuration_.node.replication.retained_log_percent = 0;
    const ClusterMap& map = configuration_.node.cluster_map;
    if (options.variant == Variant::stopped_servers && configuration_.spare_server_count == 0)
      configuration_.spare_server_count = random_.draw_between(1, 3);
    for (std::uint32_t id = 0; id < map.server_count + configuration_.spare_server_count; ++id) {
      NodeOptions node = configuration_.node;
      node.server = static_cast<ServerId>(id);
      servers_.emplace_back(world_, network_, random_.draw_seed(), node, configuration_.disk);
      if (has_publications()) servers_.back().set_content_store(bucket_);
      if (has_synchronized_wall_clocks()) servers_.back().synchronize_wall_clock();
    }
    for (std::uint32_t index = 0; index < configuration_.client_count; ++index) add_client();
    if (options.variant == Variant::single_user) add_single_user();
    if (options.variant == Variant::altered_calls) add_altering_client();
    workload_.emplace(world_, random_.draw_seed(), get_pointers(clients_), map.server_count);
    if (options.variant == Variant::single_user)
      workload_->add_handle_workers(clients_.at(single_user_index));
    if (options.variant == Variant::acls) workload_->add_acl_requests();
    if (has_publications()) workload_->add_publish_requests();
    if (options.variant == Variant::quotas) workload_->add_quota_requests();
    if (options.has_small_result_limits)
      workload_->set_expiry_predicate(std::bind_front(&Simulation::is_expiry_explained, this));
    // Lock calls keep sessions busy, which hides the faults of idle ones. So most seeds have none.
    const bool has_file_locks = lock_random.draw_percent(25) && options.variant != Variant::idle_period &&
                                options.variant != Variant::single_user;
    file_locks_.emplace(world_, lock_random.draw_seed(),
                        has_file_locks ? get_pointers(clients_) : std::vector<ClientProcess*>{});
    injector_.emplace(
        world_, random_.draw_seed(),
        FaultTargets{network_, *workload_, get_pointers(servers_), get_pointers(clients_),
                     map.failure_tolerance, options.has_mixed_images,
                     options.variant == Variant::second_process, options.variant == Variant::gray_failures});
    changer_.emplace(world_, random_.draw_seed(), get_pointers(servers_), map.failure_tolerance);
  }

  SimulationResult run() {
    world_.trace("{}", describe_configuration(configuration_));
    history::CheckOptions check_options{.max_step_count = max_checker_step_count,
                                        .resolves_paths_during_calls = true,
                                        .max_request_delay_ns = max_request_delay.count()};
    const bool is_healed = run_fault_phase() && run_healed_phase();
    if (options_.variant == Variant::single_user) check_options.single_user_uid = single_user_uid;
    check_options.has_synchronized_wall_clocks =
        has_synchronized_wall_clocks() && !world_.get_counters().get_all().contains("fault.wall_clock_step");
    const std::size_t audit_start_index = history_.records.size();
    check_options.recovery_time_ns = world_.get_time().count();
    if (is_healed) run_audit(Duration{check_options.quiet_duration_ns});
    result_.digest = world_.get_digest();
    result_.counters = world_.get_counters().get_all();
    result_.duration_ms = world_.get_time() / 1ms;
    // A call that has not finished may have had an effect, so it belongs in the history.
    for (ClientProcess& client : clients_) client.crash();
    for (ServerProcess& server : servers_) server.crash(true);
    result_.records = std::move(history_.records);
    result_.report = altering_client_
                         ? history::audit_tree(std::span{result_.records}.subspan(audit_start_index))
                         : history::check_history(result_.records, check_options);
    if (result_.counters.contains("txn.inconsistency_skipped"))
      result_.failures.emplace_back("a shard skipped a step that contradicts its rows");
    if (options_.variant != Variant::second_process && result_.counters.contains("server.superseded"))
      result_.failures.emplace_back("a server without a second process exited as superseded");
    if (!options_.has_faults && options_.variant == Variant::standard &&
        configuration_.spare_server_count == 0 && !configuration_.has_startup_faults) {
      std::ranges::copy(list_long_waits(result_.records, configuration_.node.cluster_map.lease_duration),
                        std::back_inserter(result_.failures));
    }
    if (result_.report.is_step_limit_reached)
      result_.failures.push_back(
          fmt::format("the history checker exceeded {} steps", max_checker_step_count));
    std::vector<std::string> violations;
    for (const history::Violation& violation : result_.report.violations) {
      violations.push_back(history::format_violation(violation));
    }
    result_.failures.insert(result_.failures.begin(), violations.begin(), violations.end());
    return std::move(result_);
  }

 private:
  ClientProcess& add_client() {
    return clients_.emplace_back(
        world_, network_, history_, random_.draw_seed(),
        SessionCoreOptions{.server_count = static_cast<std::uint32_t>(servers_.size()),
                           .max_cached_grant_count = configuration_.max_cached_grant_count});
  }

  void add_single_user() {
    const Credentials credentials{single_user_uid, 100};
    ClientProcess& client = clients_.at(single_user_index);
    client.set_single_user(credentials);
    for (ServerProcess& server : servers_)
      server.set_client_principal(client.get_host(),
                                  {Role::single_user, "user", CertificateSerial{2}, credentials});
  }

  void add_altering_client() {
    AlteringClient& altering_client =
        altering_client_.emplace(world_, network_, random_.draw_seed(), servers_.size());
    for (ClientProcess& client : clients_)
      client.set_call_observer(std::bind_front(&AlteringClient::repeat_call, &altering_client));
  }

  [[nodiscard]] bool has_publications() const {
    return options_.variant == Variant::publications ||
           (options_.variant == Variant::quotas && options_.seed % 3 == 0);
  }

  [[nodiscard]] bool has_synchronized_wall_clocks() const { return options_.seed % 2 == 0; }

  [[nodiscard]] bool is_expiry_explained(const ClientProcess& client, const Mutation& mutation) const {
    const std::uint32_t request_epoch =
        std::ranges::max_element(servers_, {}, &ServerProcess::get_max_request_epoch)
            ->get_max_request_epoch();
    return can_result_expire(configuration_.node.authority.results, mutation, request_epoch,
                             client.get_last_sequence(), client.get_first_epoch(mutation));
  }

  bool wait_until(std::string_view expectation, const std::function<bool()>& is_done,
                  Duration timeout = convergence_timeout) {
    const bool is_met = world_.run_until(is_done, timeout);
    world_.trace("{}: {}", expectation, is_met);
    if (!is_met)
      result_.failures.push_back(fmt::format("timeout of {} s waiting until {}", timeout / 1s, expectation));
    return is_met;
  }

  bool is_serving() {
    std::uint32_t led_shard_count = 0;
    for (ServerProcess& server : servers_) led_shard_count += server.get_led_shard_count();
    return led_shard_count == configuration_.node.cluster_map.shard_count &&
           std::ranges::all_of(servers_, &ServerProcess::is_up) && changer_->is_stable();
  }

  bool wait_for_setup() {
    return wait_until("the initial tree exists", [&] { return workload_->is_started(); });
  }

  /// The history shows dropped entries only if their other copies are lost too, which few seeds achieve.
  void monitor_journals() {
    if (std::ranges::any_of(servers_, &ServerProcess::has_unrecoverable_entries)) {
      result_.failures.emplace_back(
          "a restart would drop journal entries that a server has synced since its start");
      return;
    }
    world_.schedule(journal_check_interval, [this] { monitor_journals(); });
  }

  bool run_fault_phase() {
    for (ServerProcess& server : servers_) server.start();
    workload_->start();
    if (options_.has_mixed_images) monitor_journals();
    if (!configuration_.has_startup_faults && !wait_for_setup()) return false;
    file_locks_->start();
    if (options_.has_faults) injector_->start();
    if (configuration_.spare_server_count > 0) changer_->start();
    if (altering_client_) altering_client_->start();
    world_.run_for(configuration_.fault_duration);
    if (options_.variant == Variant::idle_period) run_idle_period();
    if (altering_client_) altering_client_->stop();
    changer_->stop();
    injector_->heal();
    // A server that leaves the membership stops relaying, which could disconnect the others.
    if (options_.has_faults && configuration_.spare_server_count == 0) injector_->cut_redundant_links();
    return true;
  }

  /// Calls that ended with `unknown` are resent afterwards.
  void run_idle_period() {
    changer_->stop();
    injector_->heal();
    workload_->suspend(idle_duration);
    world_.run_for(idle_duration - 1s);
    // A read gives a session the current request epoch, and unlike a mutation stores it nowhere.
    for (ClientProcess& client : clients_) {
      client.run_after(
          0s, [&client] { client.execute(List{"/"}, {{}, 1s}, [](const HistoryRecord& /*record*/) {}); });
    }
    world_.run_for(1s);
    injector_->cut_power();
    injector_->start();
    world_.run_for(configuration_.fault_duration);
  }

  void change_membership_with_stopped_servers() {
    for (std::uint32_t count = 0; count < configuration_.node.cluster_map.failure_tolerance; ++count) {
      world_.get_counters().record("fault.server_stopped");
      random_.pick_from(servers_).crash(true);
    }
    // Only a target with a lower failure tolerance can lack a quorum because of the stopped servers.
    if (random_.draw_percent(75)) changer_->set_min_failure_tolerance(0);
    changer_->start();
    world_.run_for(5s);
    changer_->stop();
  }

  bool wait_until_serving() {
    return wait_until("all servers are up and all shards serve", [&] { return is_serving(); });
  }

  bool run_healed_phase() {
    if (!wait_until_serving() || !wait_for_setup()) return false;
    if (options_.variant == Variant::stopped_servers) change_membership_with_stopped_servers();
    workload_->finish();
    file_locks_->finish();
    const bool is_finished = wait_until(
        "all calls finish", [&] { return workload_->is_finished() && file_locks_->is_finished(); },
        4 * long_timeout);
    std::ranges::copy(workload_->get_failures(), std::back_inserter(result_.failures));
    std::ranges::copy(file_locks_->get_failures(), std::back_inserter(result_.failures));
    if (!is_finished) return false;
    if (options_.variant == Variant::stopped_servers) {
      for (ServerProcess& server : servers_) server.start();
      if (!wait_until_serving()) return false;
    }
    for (ClientProcess& client : clients_) client.close();
    return wait_until("all sessions close",
                      [&] { return std::ranges::none_of(clients_, &Process::is_running); });
  }

  void run_audit(Duration quiet_duration) {
    world_.run_for(quiet_duration + 1ms);
    TreeReader& reader = tree_reader_.emplace(add_client());
    reader.start();
    if (!wait_until("the audit finishes", [&] { return reader.is_finished(); }, 2 * long_timeout)) return;
    if (reader.has_failed_call()) result_.failures.emplace_back("a call of the audit failed");
    wait_until("all servers are quiescent",
               [&] { return std::ranges::all_of(servers_, &ServerProcess::is_quiescent); });
  }

  SimulationOptions options_;
  Random random_;
  Configuration configuration_;
  MemoryBucket bucket_{
      .faults = {.max_latency = 5ms, .failure_probability = 0.02, .lost_reply_probability = 0.02}};
  World world_;
  Network network_;
  History history_;
  std::deque<ServerProcess> servers_;
  std::deque<ClientProcess> clients_;
  std::optional<AlteringClient> altering_client_;
  std::optional<Workload> workload_;
  std::optional<FileLockWorkload> file_locks_;
  std::optional<FaultInjector> injector_;
  std::optional<MembershipChanger> changer_;
  std::optional<TreeReader> tree_reader_;
  SimulationResult result_;
};

}  // namespace

SimulationResult run_simulation(const SimulationOptions& options) { return Simulation{options}.run(); }

}  // namespace fieldlock::simulation
