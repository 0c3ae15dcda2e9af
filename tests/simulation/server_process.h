#pragma once

#include "server/runtime/node/node.h"
#include "simulation/network.h"
#include "simulation/process.h"
#include "simulation/stale_journal.h"
#include "support/memory_object_store.h"
#include "support/simulated_journal.h"
#include "support/simulated_membership.h"
#include "support/simulated_spill_files.h"
#include "support/simulated_store.h"

namespace fieldlock::simulation {

/// What one incarnation has sent to other servers.
struct SentTraffic {
  std::uint64_t frame_count = 0;
  std::uint64_t message_count = 0;
  std::uint64_t byte_count = 0;
};

/// The time for which one iteration of the event loop occupies that loop.
struct CpuCost {
  Duration per_iteration{};
  Duration per_received_byte{};
  std::optional<LoopId> loop;  ///< The only loop that has this cost.
};

/// The largest units of work of a server, over all its incarnations.
struct WorkPeaks {
  Duration step_duration{};  ///< Without the CpuCost.
  std::size_t frame_bytes = 0;
  std::uint64_t mutation_count = 0;  ///< Executed in one iteration.
};

/// Hosts a Node on a simulated disk, as fieldlockd does on a real one.
class ServerProcess final : public Process, public ServerEndpoint, private Transport {
 public:
  using ProbeObserver = std::function<void(ServerProcess& server, std::string_view probe)>;

  ServerProcess(World& world, Network& network, std::uint64_t seed, NodeOptions options,
                const SimulatedDiskOptions& disk_options);
  /// Creates a second process with the id of `first` and an empty disk. It accepts no clients.
  ServerProcess(const ServerProcess& first, std::uint64_t seed);

  void start();
  /// With `is_power_loss`, clients see no closed connection.
  void crash(bool is_power_loss);
  /// Hands over and then exits, as fieldlockd does after SIGTERM.
  void stop();
  /// Crashes at the end of the current step, for use inside a ProbeObserver. The step may still send frames.
  void request_crash(bool is_output_sent);
  void stall_disk(Duration duration);
  /// Leaves the journal working.
  void stall_store(Duration duration);
  /// See SimulatedStore::set_read_delay. It lasts until the next start.
  void set_read_delay(Duration delay);
  void stall_membership_writes(Duration duration);
  /// Applies to the connections that it accepts later.
  void set_client_principal(Principal principal) { client_principal_ = std::move(principal); }
  /// Takes precedence for the connections of `host`.
  void set_client_principal(Network::Host host, Principal principal) {
    host_principals_[host] = std::move(principal);
  }
  void set_cpu_cost(CpuCost cost) { cpu_cost_ = cost; }
  /// Takes effect at the next start.
  void set_loop_options(const LoopOptions& loops) { options_.loops = loops; }
  /// Likewise.
  void set_lease_duration(Duration duration) { options_.cluster_map.lease_duration = duration; }
  /// Likewise. It makes `bucket` the content store, which acts as an S3 service.
  void set_content_store(MemoryBucket& bucket);
  void request_membership_change(MembershipChange change);

  void set_probe_observer(ProbeObserver observer) { probe_observer_ = std::move(observer); }
  [[nodiscard]] ServerId get_id() const { return options_.server; }
  [[nodiscard]] SimulatedDisk& get_disk() { return disk_; }
  /// Returns the peaks since the previous call.
  WorkPeaks take_work_peaks() { return std::exchange(work_peaks_, {}); }
  [[nodiscard]] SentTraffic get_sent_traffic() const { return sent_traffic_; }
  /// Returns the highest request epoch of all its incarnations.
  [[nodiscard]] std::uint32_t get_max_request_epoch() const {
    return std::max(max_request_epoch_, node_ ? node_->get_request_epoch() : 0);
  }
  /// Returns the initial map while it does not run.
  [[nodiscard]] const ClusterMap& get_cluster_map() const {
    return node_ ? node_->get_cluster_map() : options_.cluster_map;
  }
  /// Returns whether it runs and is confirmed in all its shards.
  [[nodiscard]] bool is_up() {
    return is_running() && !is_stopping_ && node_->is_confirmed() && !node_->has_stalled_loop();
  }
  /// See JournalMonitor.
  [[nodiscard]] bool has_unrecoverable_entries() const {
    return journal_monitor_ && journal_monitor_->has_unrecoverable_entries();
  }
  [[nodiscard]] bool is_stopping() const { return is_running() && is_stopping_; }
  [[nodiscard]] bool is_quiescent() const { return is_running() && node_->is_quiescent(); }
  [[nodiscard]] StatusResult get_status() { return is_running() ? node_->get_status() : StatusResult{}; }
  [[nodiscard]] std::uint32_t get_led_shard_count() {
    return is_running() ? node_->get_status().led_shard_count : 0;
  }

  [[nodiscard]] bool is_listening() const override { return is_running(); }
  void receive_from_server(ServerId server, std::string frame) override;
  void receive_from_client(ConnectionId connection, std::optional<std::string> frame) override;

 private:
  struct LoopWork {
    std::uint64_t* background_row_count = nullptr;  ///< A counter of node_.
    std::uint64_t* mutation_count = nullptr;        ///< Likewise.
    std::uint64_t previous_mutation_count = 0;
    Duration last_iteration_duration{};
  };

  [[nodiscard]] std::string describe() const;
  [[nodiscard]] LoopId get_session_loop(ConnectionId connection) const;
  void flush() override;
  void report_admission_counts(LoopId loop);
  /// Returns the time for the frames and the background rows of this iteration.
  Duration charge_work(LoopWork& work);
  void account_sent_frame(std::string_view frame);
  void send_to_server(ServerId server, std::string_view frame) override;
  void send_to_client(ConnectionId connection, std::string_view frame) override;
  void close_client(ConnectionId connection) override;

  Network& network_;
  NodeOptions options_;
  SimulatedDiskOptions disk_options_;
  Principal client_principal_{Role::admin};
  std::map<Network::Host, Principal> host_principals_;
  bool is_second_process_ = false;
  ProbeObserver probe_observer_;
  bool is_crash_requested_ = false;
  bool is_stopping_ = false;
  bool is_output_dropped_ = false;
  std::set<ConnectionId> accepted_connections_;
  std::set<ConnectionId> closed_connections_;
  SentTraffic sent_traffic_;
  std::uint32_t max_request_epoch_ = 0;  ///< Of the earlier incarnations.
  CpuCost cpu_cost_;
  std::int64_t received_byte_count_ = 0;  ///< In this iteration.
  std::int64_t sent_byte_count_ = 0;      ///< In this iteration.
  std::vector<LoopWork> loop_work_;       ///< By LoopId.
  WorkPeaks work_peaks_;
  SimulatedDisk disk_;
  std::optional<JournalMonitor> journal_monitor_;
  std::optional<SimulatedJournal> journal_;
  std::optional<SimulatedStore> store_;
  std::optional<SimulatedMembershipStore> membership_store_;
  MemoryBucket* bucket_ = nullptr;
  std::deque<MemoryObjectStore> object_stores_;  ///< By LoopId.
  std::optional<SimulatedSpillFiles> spill_files_;
  std::optional<Node> node_;
};

}  // namespace fieldlock::simulation
