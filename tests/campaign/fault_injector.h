#pragma once

#include <array>
#include <map>
#include <ostream>
#include <set>
#include <string_view>

#include "cluster/support/child_process.h"
#include "cluster/support/controlled_cluster.h"
#include "simulation/world.h"

namespace fieldlock::campaign {

using FaultCounts = std::map<std::string, std::uint64_t>;

[[nodiscard]] std::vector<std::string> list_fault_names();

/// Injects overlapping random faults, each of which ends after a random time. At most failure_tolerance data
/// directories are old or empty at once. Methods throw std::runtime_error if a server exits by itself or the
/// healed cluster does not recover.
class FaultInjector {
 public:
  /// Client `index` must use the relay as host cluster.get_server_count() + index.
  FaultInjector(ControlledCluster& cluster, std::vector<ChildProcess*> clients, std::uint64_t seed,
                std::ostream& log, FaultCounts& counts);

  /// Injects faults from `fault_names` until `end_time`.
  void inject_faults(const std::vector<std::string>& fault_names, TimePoint end_time);
  /// Ends all faults, and waits until all servers are up and every shard serves.
  void heal_cluster();
  void check_servers_running() const;

 private:
  using Hosts = std::vector<std::uint32_t>;

  struct Fault {
    std::string_view name;
    std::uint32_t weight;
    /// Returns the affected hosts; none if the fault is impossible in the current state.
    Hosts (FaultInjector::*inject)();
  };
  static const std::array<Fault, 10> faults;
  friend std::vector<std::string> list_fault_names();

  Hosts kill_one_server();
  Hosts kill_minority();
  Hosts kill_all_servers();
  Hosts wipe_disks();
  Hosts restore_old_disks();
  Hosts pause_servers();
  Hosts pause_client();
  Hosts partition_symmetrically();
  Hosts partition_asymmetrically();
  Hosts cut_off_client();

  Hosts kill_servers(Hosts servers);
  Hosts kill_servers_for_bad_disks(Hosts candidates);
  void block_directions(const Hosts& senders, const Hosts& receivers, Duration duration);
  Hosts list_servers_except(const Hosts& excluded) const;
  Hosts list_running_servers() const;
  Hosts draw_subset(Hosts hosts, std::size_t count);
  Hosts draw_minority(Hosts hosts);
  Duration draw_fault_duration();
  void schedule_repair(Duration delay, std::string description, std::function<void()> repair);
  void run_repairs_due(TimePoint time);
  void log_event(std::string_view description);

  ControlledCluster& cluster_;
  std::vector<ChildProcess*> clients_;
  simulation::Random random_;
  std::ostream& log_;
  FaultCounts& counts_;
  std::uint32_t failure_tolerance_;
  std::set<std::uint32_t> killed_servers_;
  std::set<std::uint32_t> servers_with_bad_disk_;
  std::set<std::uint32_t> servers_with_data_copy_;
  std::multimap<TimePoint, std::pair<std::string, std::function<void()>>> repairs_;
};

}  // namespace fieldlock::campaign
