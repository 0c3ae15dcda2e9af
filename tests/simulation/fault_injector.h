#pragma once

#include "simulation/server_process.h"
#include "simulation/workload.h"

namespace fieldlock::simulation {

struct FaultTargets {
  Network& network;
  Workload& workload;
  std::vector<ServerProcess*> servers;
  std::vector<ClientProcess*> clients;
  std::uint32_t failure_tolerance = 0;
  bool has_mixed_images = false;  ///< See SimulationOptions.
  bool has_second_processes = false;
  bool has_gray_failures = false;
};

/// Injects a mix of faults that the seed selects, within the assumptions of the promises.
class FaultInjector {
 public:
  FaultInjector(World& world, std::uint64_t seed, FaultTargets targets);

  void start();
  /// Stops injecting, ends every network fault and pause, and starts all servers.
  void heal();
  /// In some seeds, blocks links between servers for the rest of the run. A spanning tree stays intact.
  void cut_redundant_links();
  void cut_power();

 private:
  struct Fault {
    std::string_view name;
    std::uint32_t weight = 0;
    void (FaultInjector::*inject)() = nullptr;
  };

  void schedule_fault();
  void record(std::string_view name);
  Duration draw_outage();
  ServerProcess& draw_server() { return *random_.pick_from(targets_.servers); }
  ClientProcess& draw_client() { return *random_.pick_from(targets_.clients); }

  void crash_server();
  void crash_minority();
  void cut_power_after_stall();
  void replace_disk();
  /// Returns false if `server` may not lose its disk, because too many others have.
  bool mark_disk_bad(const ServerProcess& server);
  void start_second_process();
  /// Once `second` is up, or at `deadline`, resumes `first` and gives each process half of the other servers.
  void partition_after_confirmation(ServerProcess& first, ServerProcess& second, Duration deadline);
  void stop_second_process_after(Duration delay);
  void stop_second_process();
  /// From now on, starts the servers that exit because of a second process, as an operator would.
  void restart_superseded_servers();
  void pause_server();
  void pause_loop();
  void change_loop_counts();
  void slow_down_server();
  void cycle_pauses();
  void delay_reads();
  void slow_down_links();
  /// Stops a server as SIGTERM does, and keeps an image of its disk for replace_disk.
  void restart_server();
  void start_after_stop(ServerProcess& server);
  void stall_disk();
  void step_wall_clock();
  void partition_servers();
  void isolate_server();
  /// Cuts off a session server and its clients, which then keep their grants, and may crash an authority.
  void isolate_holder();
  void block_link();
  void degrade_links();
  void pause_client();
  void cut_off_client();
  void reset_client_connections();
  void restart_client();

  void handle_probe(ServerProcess& server, std::string_view probe);
  void restart_later(ServerProcess& server);
  void isolate(ServerId server);
  /// Blocks both directions between the two sides, or only one of them.
  void block_between(const std::vector<Network::Host>& left, const std::vector<Network::Host>& right);

  World& world_;
  Random random_;
  FaultTargets targets_;
  std::vector<Fault> faults_;
  std::vector<std::uint32_t> weights_;
  Duration mean_interval_;
  std::uint64_t probe_salt_;
  std::uint32_t probe_fault_percent_;
  Duration next_probe_fault_time_{};
  bool is_active_ = false;
  std::map<ServerId, SimulatedDisk> backups_;
  std::set<ServerId> bad_disks_;  ///< Wiped or rolled back, and not seen confirmed since.
  std::deque<ServerProcess> second_processes_;
  bool has_second_process_ = false;  ///< The last one has not been stopped.
  /// Their first process may be superseded without knowing it, so that it only seems to be confirmed.
  std::set<ServerId> duplicated_servers_;
};

}  // namespace fieldlock::simulation
