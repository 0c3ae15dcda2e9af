#pragma once

#include <array>
#include <map>
#include <ostream>
#include <set>
#include <string_view>

#include "campaign/pending_change.h"
#include "cluster/support/child_process.h"
#include "cluster/support/controlled_cluster.h"
#include "simulation/world.h"

namespace fieldlock::campaign {

/// In one round. Each needs 3 further ports.
inline constexpr std::uint32_t max_added_server_count = 8;
/// The relay's host number of client 0, above every server id.
inline constexpr std::uint32_t first_client_host = max_server_count;

using FaultCounts = std::map<std::string, std::uint64_t>;

/// Each gray fault runs alone and takes about 10 s, so none is injected by default.
[[nodiscard]] std::vector<std::string> list_fault_names(bool includes_gray_faults);

/// Injects overlapping random faults, each of which ends after a random time, and one membership change at a
/// time. At most failure_tolerance data directories are old or empty at once. Methods throw
/// std::runtime_error if a server exits by itself or the healed cluster does not recover.
class FaultInjector {
 public:
  /// Client `index` must use the relay as host first_client_host + index.
  FaultInjector(ControlledCluster& cluster, std::vector<ChildProcess*> clients, std::uint64_t seed,
                std::ostream& log, FaultCounts& counts);

  /// Lets one pause or cut-off of a client at a time last for about a lock lease.
  void enable_long_client_faults() { next_long_client_fault_time_ = BootClock::now(); }
  /// Injects faults from `fault_names` until `end_time`.
  void inject_faults(const std::vector<std::string>& fault_names, TimePoint end_time);
  /// Ends all faults, and waits until the membership is stable, all members are up and every shard serves.
  void heal_cluster();
  void check_servers_running() const;

 private:
  using Hosts = std::vector<std::uint32_t>;

  struct Fault {
    std::string_view name;
    std::uint32_t weight;
    /// Returns the affected hosts; none if the fault is impossible in the current state.
    Hosts (FaultInjector::*inject)();
    bool is_membership_change = false;
    bool is_gray = false;
  };
  static const std::array<Fault, 19> faults;
  friend std::vector<std::string> list_fault_names(bool includes_gray_faults);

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
  // Defined in gray_faults.cc. They first heal the cluster, and throw unless it works around the fault.
  Hosts slow_down_server();
  Hosts delay_link();
  Hosts lose_packets();
  Hosts restart_beside_dead_server();
  [[nodiscard]] Hosts list_members() const;
  Hosts impair_link(std::chrono::milliseconds delay, std::uint32_t percent);
  /// Waits until every shard serves and `is_avoided` holds, and then lets the load run.
  void require_recovery(std::string_view expectation,
                        const std::function<bool(const ClusterStatus&)>& is_avoided);

  Hosts add_server();
  Hosts drain_server();
  Hosts resume_drained_server();
  Hosts remove_server();
  Hosts replace_dead_server();

  [[nodiscard]] std::map<std::uint32_t, ServerState> get_non_member_states() const;
  std::uint32_t draw_removable_server();
  ServerRecord make_server_record() const;
  /// Returns false if a change is pending, or if `change` exceeds a size limit or the failure tolerance.
  bool submit_change(MembershipChange change);
  /// Starts the servers that the pending change adds, and stops those that have left.
  void advance_change();
  void stop_server_permanently(std::uint32_t server);
  void update_recovered_servers();

  Hosts kill_servers(Hosts servers);
  Hosts kill_servers_for_bad_disks(Hosts candidates);
  void block_directions(const Hosts& senders, const Hosts& receivers, Duration duration);
  Hosts list_servers_except(const Hosts& excluded) const;
  Hosts list_running_servers() const;
  Hosts draw_subset(Hosts hosts, std::size_t count);
  Hosts draw_minority(Hosts hosts);
  Duration draw_fault_duration();
  Duration draw_client_fault_duration();
  void schedule_repair(Duration delay, std::string description, std::function<void()> repair);
  void run_repairs_due(TimePoint time);
  void log_event(std::string_view description);

  ControlledCluster& cluster_;
  std::vector<ChildProcess*> clients_;
  simulation::Random random_;
  std::ostream& log_;
  FaultCounts& counts_;
  std::uint32_t failure_tolerance_;  ///< During a change, the smaller of the two.
  Membership membership_;
  ShardPlacement expected_target_;
  std::optional<PendingChange> pending_change_;
  bool has_dead_member_ = false;
  TimePoint next_long_client_fault_time_ = TimePoint::max();
  std::set<std::uint32_t> removed_servers_;      ///< They stay in killed_servers_.
  std::set<std::uint32_t> unconfirmed_servers_;  ///< Killed, and not yet reported up.
  std::set<std::uint32_t> killed_servers_;
  std::set<std::uint32_t> servers_with_bad_disk_;
  std::set<std::uint32_t> servers_with_data_copy_;
  std::multimap<TimePoint, std::pair<std::string, std::function<void()>>> repairs_;
};

}  // namespace fieldlock::campaign
