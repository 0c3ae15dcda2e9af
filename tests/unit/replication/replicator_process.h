#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "server/replication/replicator.h"
#include "server/replication/shard_log_bridge.h"
#include "support/simulated_journal.h"
#include "support/simulated_membership.h"
#include "support/simulated_spill_files.h"
#include "support/simulated_store.h"
#include "unit/replication/commit_history.h"

namespace fieldlock {

/// What the processes of a simulated cluster share.
struct ClusterEnvironment {
  ClusterMap cluster_map;  ///< The latest that any server has learned.
  ClusterMap initial_map;
  bool has_membership_group = false;
  ReplicationOptions replication;
  bool has_spill_files = false;
  std::optional<Duration> max_listener_delay;  ///< See ClusterOptions.
  SimulatedDiskOptions disk;
  TimePoint time;
  std::mt19937_64 random;
  Counters counters;
  std::vector<CommitHistory> histories;  ///< By shard.
  std::vector<Duration> commit_latencies;
  std::function<void(ServerId sender, ServerId receiver, std::string_view frame)> send_frame;
  /// Called before an acquisition is recorded.
  std::function<void(ShardId shard, Term term)> on_acquisition;
};

/// One incarnation of a server that runs only a Replicator, on a clock with its own rate and origin.
/// Destroying it is a crash.
class ReplicatorProcess final : private Transport, private LeadershipListener {
 public:
  ReplicatorProcess(ClusterEnvironment& environment, ServerId server, SimulatedDisk& disk);

  /// Handles `frame`, unless it is empty, and all work that is due.
  void run(ServerId sender = {}, std::string_view frame = {});
  /// Returns when to call run, on the simulation's clock.
  [[nodiscard]] TimePoint get_next_deadline() const;
  /// Proposes one entry if this server leads `shard` and is ready. Returns whether it did.
  bool try_propose(ShardId shard);
  /// This server must lead `shard`.
  void record_excess_bytes(ShardId shard, std::size_t byte_count) {
    leaderships_.at(shard).log->record_excess_bytes(byte_count);
    run();
  }
  /// Returns the log of `shard` at the current time, or null unless this server leads it.
  [[nodiscard]] const ShardLog* find_log(ShardId shard);

  [[nodiscard]] const ClusterMap& get_cluster_map() const { return cluster_map_; }
  [[nodiscard]] Replicator& get_replicator() { return *replicator_; }
  [[nodiscard]] SimulatedJournal& get_journal() { return journal_; }
  [[nodiscard]] SimulatedStore& get_store() { return store_; }
  [[nodiscard]] SimulatedSpillFiles& get_spill_files() { return spill_files_; }
  [[nodiscard]] SimulatedMembershipStore& get_membership_store() { return membership_store_; }

 private:
  struct Proposal {
    LogIndex index = 0;
    std::string value;
    TimePoint time;
  };

  struct Leadership {
    ShardLog* log = nullptr;
    std::deque<Proposal> proposals;
  };

  /// Passes the replicator's events through a ShardLogBridge, whose actions wait for random delays.
  class BridgedListener final : public LeadershipListener {
   public:
    BridgedListener(ReplicatorProcess& process, Duration max_delay);
    void flush();
    void on_leadership_acquired(ShardId shard, ShardLog& log) override;
    void on_leadership_lost(ShardId shard) override { bridge_.end_term(shard); }
    void on_progress(ShardId shard) override { bridge_.record_progress(shard); }
    void on_membership_learned(const Membership& membership) override {
      process_.on_membership_learned(membership);
    }

   private:
    struct ActionQueue {
      std::vector<Action> actions;
      Timer timer;
    };

    void post_action(ActionQueue& queue, Action action);

    ReplicatorProcess& process_;
    Duration max_delay_;
    ActionQueue listener_queue_;
    ActionQueue replicator_queue_;
    ShardLogBridge bridge_;
  };

  void update_clock();
  [[nodiscard]] TimePoint to_simulation_time(TimePoint local_time) const;

  void send_to_server(ServerId server, std::string_view frame) override;
  void send_to_client(ConnectionId /*connection*/, std::string_view /*frame*/) override {}
  void close_client(ConnectionId /*connection*/) override {}
  void on_leadership_acquired(ShardId shard, ShardLog& log) override;
  void on_leadership_lost(ShardId shard) override;
  void on_progress(ShardId shard) override;
  void on_membership_learned(const Membership& membership) override;

  ClusterEnvironment& environment_;
  ServerId server_;
  SimulatedDisk& disk_;
  TimePoint start_time_;
  TimePoint local_start_time_;
  double clock_rate_;
  std::mt19937_64 random_;
  Scheduler scheduler_;
  SimulatedJournal journal_;
  SimulatedStore store_;
  SimulatedMembershipStore membership_store_;
  SimulatedSpillFiles spill_files_;
  ClusterMap cluster_map_;
  std::unique_ptr<Mesh> mesh_;
  std::map<ShardId, Leadership> leaderships_;
  std::optional<BridgedListener> bridged_listener_;
  std::unique_ptr<Replicator> replicator_;
};

}  // namespace fieldlock
