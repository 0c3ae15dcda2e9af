#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "unit/replication/replicator_process.h"

namespace fieldlock {

struct NetworkOptions {
  Duration min_delay = 50us;
  Duration max_delay = 200us;
  double loss_probability = 0;
  double duplication_probability = 0;
  /// Of a frame that takes up to 3 s and lets others pass.
  double long_delay_probability = 0;
};

struct ClusterOptions {
  ClusterMap cluster_map{.server_count = 3, .shard_count = 3, .failure_tolerance = 1};
  ReplicationOptions replication;
  SimulatedDiskOptions disk;
  std::uint64_t seed = 1;
  /// Servers that run from the start, and that a change can add. With none, the membership is fixed.
  std::size_t spare_server_count = 0;
  /// If it is set, leaders use their logs as from another loop, with up to this delay in each direction.
  std::optional<Duration> max_listener_delay;
  bool has_spill_files = false;
};

/// A deterministic cluster of Replicators that checks the guarantees of ShardLog as it runs. Servers and
/// shards are given by index.
class ReplicatorCluster {
 public:
  explicit ReplicatorCluster(const ClusterOptions& options);

  void start_server(std::size_t server);
  void crash_server(std::size_t server);
  /// Stops `server` in order, which takes `duration` and leaves a stop record on its disk.
  void stop_server(std::size_t server, Duration duration = 200ms);
  void pause_server(std::size_t server, Duration duration);
  /// Pauses the process of `server`, and resumes the one that the previous call paused. Each has its own
  /// disk. After the first call the server has an empty disk, and does not run.
  void swap_processes(std::size_t server);
  /// Ends the process that swap_processes has paused, and erases its disk.
  void remove_second_process(std::size_t server);
  void block_link(std::size_t sender, std::size_t receiver) { blocked_links_.emplace(sender, receiver); }
  void isolate_server(std::size_t server);
  void heal_network() { blocked_links_.clear(); }
  /// Every `interval`, each leader of a shard below `shard_count` tries to propose an entry.
  void set_load(Duration interval, std::size_t shard_count = max_shard_count);
  void stop_load() { next_proposal_time_ = TimePoint::max(); }

  /// Sends `change` to every running server, as the command does.
  void request_membership_change(const MembershipChange& change);

  void run_for(Duration duration);
  /// Returns whether `condition` held within `timeout`.
  [[nodiscard]] bool run_until(const std::function<bool()>& condition, Duration timeout);
  /// Returns whether the membership was stable, and all shards at their confirmed preferred leaders, within
  /// `timeout`.
  [[nodiscard]] bool run_until_balanced(Duration timeout);
  /// Stops the load, and expects that every voter's store comes to hold exactly the committed entries.
  void expect_convergence();

  /// Returns the server that has the read lease of `shard`.
  [[nodiscard]] std::optional<std::size_t> find_lease_holder(std::size_t shard);
  [[nodiscard]] bool has_all_leases();
  [[nodiscard]] std::size_t get_committed_entry_count(std::size_t shard) const;
  [[nodiscard]] std::uint64_t get_count(std::string_view counter) {
    return environment_.counters.get(counter);
  }
  [[nodiscard]] bool is_running(std::size_t server) const { return servers_.at(server).process != nullptr; }
  /// Returns whether `server` reports that its disk is current.
  [[nodiscard]] bool is_up(std::size_t server);
  /// Returns whether `server` has the latest membership, and is confirmed in all its groups.
  [[nodiscard]] bool is_confirmed(std::size_t server);
  [[nodiscard]] ReplicatorProcess& get_process(std::size_t server) { return *servers_.at(server).process; }
  [[nodiscard]] SimulatedDisk& get_disk(std::size_t server) { return *servers_.at(server).disk; }
  [[nodiscard]] ClusterEnvironment& get_environment() { return environment_; }
  [[nodiscard]] NetworkOptions& get_network() { return network_; }
  [[nodiscard]] std::size_t get_server_count() const { return servers_.size(); }

 private:
  struct Server {
    std::unique_ptr<SimulatedDisk> disk = std::make_unique<SimulatedDisk>();
    std::unique_ptr<ReplicatorProcess> process;
    std::unique_ptr<SimulatedDisk> second_disk = std::make_unique<SimulatedDisk>();
    std::unique_ptr<ReplicatorProcess> second_process;
    TimePoint pause_end;
  };

  struct Frame {
    ServerId sender{};
    ServerId receiver{};
    std::string bytes;
  };

  void send_frame(ServerId sender, ServerId receiver, std::string_view frame);
  void expect_no_earlier_lease(ShardId shard, Term term);
  /// Runs the next event, or advances the time to `limit` if that comes first.
  void run_next_event(TimePoint limit);
  void deliver_next_frame();
  void propose_entries();
  [[nodiscard]] bool has_converged();

  ClusterEnvironment environment_;
  NetworkOptions network_;
  std::vector<Server> servers_;
  std::multimap<TimePoint, Frame> frames_;
  std::set<std::pair<std::size_t, std::size_t>> blocked_links_;
  std::set<ServerId> duplicated_servers_;  ///< Those that have had two processes at once.
  std::map<std::pair<ServerId, ServerId>, TimePoint> last_arrival_times_;
  Duration proposal_interval_{};
  std::size_t loaded_shard_count_ = 0;
  TimePoint next_proposal_time_ = TimePoint::max();
};

}  // namespace fieldlock
