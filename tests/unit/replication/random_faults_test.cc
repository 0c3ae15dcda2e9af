// FIELDLOCK_FIRST_SEED and FIELDLOCK_SEED_COUNT select the seeds.

#include <gtest/gtest.h>

#include <array>
#include <cstdlib>

#include "unit/replication/replicator_cluster.h"

namespace fieldlock {
namespace {

std::uint64_t read_number_variable(const char* name, std::uint64_t default_value) {
  const char* text = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return text == nullptr ? default_value : std::stoull(text);
}

ClusterOptions draw_options(std::uint64_t seed) {
  std::mt19937_64 random{seed};
  const std::array<ClusterMap, 6> maps{{{1, 2, 0}, {3, 3, 1}, {3, 3, 1}, {4, 4, 1}, {5, 5, 2}, {9, 9, 4}}};
  ClusterOptions options{.cluster_map = maps.at(random() % maps.size()), .seed = seed};
  options.cluster_map.lease_duration = random() % 4 == 0 ? 3s : 1500ms;
  options.replication = {.checkpoint_bytes = std::size_t{1000} << (random() % 8),
                         .retained_log_bytes = std::size_t{2000} << (random() % 8),
                         .snapshot_chunk_bytes = std::size_t{500} << (random() % 4),
                         .checkpoint_interval = 2s,
                         .pipeline = {.max_in_flight_entry_count = 1 + (random() % 4),
                                      .spare_eager_follower_count = random() % 2,
                                      .max_message_bytes = std::size_t{100} << (random() % 6),
                                      .max_unacknowledged_bytes = std::size_t{500} << (random() % 6)}};
  options.disk.max_latency = random() % 3 == 0 ? 30ms : 2ms;
  if (seed % 2 == 1) options.spare_server_count = 1 + (random() % 6);
  return options;
}

/// Injects random faults. A server counts against the failure tolerance from the rollback of its disk until
/// it is confirmed again.
class FaultInjector {
 public:
  explicit FaultInjector(ReplicatorCluster& cluster)
      : cluster_(cluster), backups_(cluster.get_server_count()) {}

  void inject_fault() {
    std::erase_if(outdated_servers_,
                  [&](std::size_t server) { return cluster_.is_up(server) && server != duplicated_server_; });
    const std::size_t server = draw_server();
    const std::size_t kind = draw(16);
    if (kind < 3) {
      restart_server(server);
    } else if (kind < 4) {
      cluster_.crash_server(server);
    } else if (kind < 7) {
      recover();
    } else if (kind < 8) {
      backups_[server] = cluster_.get_disk(server);
    } else if (kind < 9) {
      if (draw(3) == 0) lose_power();
    } else if (kind < 12) {
      slow_down_server(server);
    } else {
      disturb_network(server);
    }
  }

  /// Injects an operator's mistake with disks or processes, or continues one.
  void inject_mistake() {
    const std::size_t kind = draw(6);
    if (kind == 0) restore_mixed_images(draw_server());
    if (kind == 1 || kind == 2) run_second_process();
    if (kind == 3 && draw(4) == 0) remove_second_process();
    // Before its next checkpoint, a server has only its journal.
    if (kind == 4 && restored_server_) {
      cluster_.crash_server(*restored_server_);
      cluster_.start_server(*restored_server_);
    }
  }

  /// Stops a server in order. It may restart at once, and its stopped disk may later replace a newer one.
  void stop_server() {
    const std::size_t server = draw_server();
    if (draw(2) == 0 || !cluster_.is_running(server)) return;
    cluster_.stop_server(server, draw_duration() / 8);
    if (draw(2) == 0) backups_[server] = cluster_.get_disk(server);
    if (draw(4) != 0) cluster_.start_server(server);
  }

  /// The remaining process may be the superseded one, so it counts as current only after a restart.
  void remove_second_process() {
    if (!duplicated_server_) return;
    cluster_.remove_second_process(*duplicated_server_);
    cluster_.crash_server(*duplicated_server_);
    cluster_.start_server(*duplicated_server_);
    duplicated_server_.reset();
  }

  void change_membership() {
    ClusterEnvironment& environment = cluster_.get_environment();
    const Membership membership = environment.cluster_map.get_membership();
    if (!environment.has_membership_group || (membership.phase != MembershipPhase::stable && draw(8) != 0))
      return;
    cluster_.request_membership_change(draw_membership_change(membership, cluster_.get_server_count(),
                                                              environment.initial_map.failure_tolerance,
                                                              environment.random()));
  }

  void recover() {
    cluster_.heal_network();
    cluster_.get_network() = {};
    for (std::size_t server = 0; server < cluster_.get_server_count(); ++server)
      cluster_.start_server(server);
  }

  Duration draw_duration() { return std::chrono::milliseconds{draw(draw(3) == 0 ? 50 : 2000)}; }

 private:
  std::size_t draw(std::size_t bound) { return cluster_.get_environment().random() % bound; }
  std::size_t draw_server() { return draw(cluster_.get_server_count()); }

  bool can_outdate(std::size_t server) {
    return outdated_servers_.contains(server) ||
           outdated_servers_.size() < cluster_.get_environment().initial_map.failure_tolerance;
  }

  void restore_mixed_images(std::size_t server) {
    if (!can_outdate(server)) return;
    outdated_servers_.insert(server);
    restored_server_ = server;
    cluster_.crash_server(server);
    cluster_.get_disk(server).restore_parts(backups_[server], cluster_.get_environment().random());
    cluster_.start_server(server);
  }

  void run_second_process() {
    if (duplicated_server_) {
      for (std::size_t count = 1 + draw(6); count > 0; --count) {
        cluster_.swap_processes(*duplicated_server_);
        cluster_.run_for(draw_duration() / 4);
      }
    } else if (const std::size_t server = draw_server(); can_outdate(server)) {
      outdated_servers_.insert(server);
      duplicated_server_ = server;
      const SimulatedDisk copy = cluster_.get_disk(server);
      cluster_.swap_processes(server);
      cluster_.get_disk(server) = draw(2) == 0 ? SimulatedDisk{} : copy;
      cluster_.start_server(server);
    }
  }

  void restart_server(std::size_t server) {
    cluster_.crash_server(server);
    if (can_outdate(server) && draw(3) != 0) {
      outdated_servers_.insert(server);
      cluster_.get_disk(server) = draw(2) == 0 ? SimulatedDisk{} : backups_[server];
    }
    cluster_.start_server(server);
  }

  void lose_power() {
    for (std::size_t server = 0; server < cluster_.get_server_count(); ++server) restart_server(server);
  }

  void slow_down_server(std::size_t server) {
    if (!cluster_.is_running(server)) return;
    const std::size_t kind = draw(3);
    if (kind == 0) cluster_.pause_server(server, draw_duration());
    if (kind == 1) cluster_.get_process(server).get_journal().get_device().stall(draw_duration());
    if (kind == 2) cluster_.get_process(server).get_store().get_device().stall(2 * draw_duration());
  }

  void disturb_network(std::size_t server) {
    const std::size_t kind = draw(4);
    if (kind == 0) cluster_.isolate_server(server);
    if (kind == 1) {
      cluster_.get_network() = {.max_delay = draw(2) == 0 ? 1ms : 150ms,
                                .loss_probability = 0.1,
                                .duplication_probability = 0.1,
                                .long_delay_probability = 0.1};
    }
    for (std::size_t other = 0; other < cluster_.get_server_count(); ++other) {
      if (kind == 2 && draw(4) != 0) cluster_.block_link(server, other);
      if (kind == 3 && draw(4) != 0) cluster_.block_link(other, server);
    }
  }

  ReplicatorCluster& cluster_;
  std::vector<SimulatedDisk> backups_;
  std::set<std::size_t> outdated_servers_;
  std::optional<std::size_t> restored_server_;
  std::optional<std::size_t> duplicated_server_;
};

void run_seed(std::uint64_t seed, Counters& totals, std::optional<Duration> max_listener_delay = {},
              bool has_mistakes = false, bool has_spill_files = false, bool has_stops = false) {
  constexpr int fault_count = 40;
  SCOPED_TRACE("seed " + std::to_string(seed));
  ClusterOptions options = draw_options(seed);
  options.max_listener_delay = max_listener_delay;
  options.has_spill_files = has_spill_files;
  if (has_spill_files) {
    options.replication.retained_log_bytes /= 16;
    options.replication.recovery_log_bytes = options.replication.retained_log_bytes;
  }
  ReplicatorCluster cluster{options};
  FaultInjector injector{cluster};
  cluster.set_load(seed % 4 == 0 ? 11ms : 47ms, 3);
  for (int index = 0; index < fault_count && !testing::Test::HasFailure(); ++index) {
    cluster.run_for(injector.draw_duration());
    injector.change_membership();
    injector.inject_fault();
    if (has_mistakes) injector.inject_mistake();
    if (has_stops) injector.stop_server();
  }
  injector.remove_second_process();
  injector.recover();
  // A change that was proposed may still be unknown to every server.
  if (cluster.get_environment().has_membership_group) cluster.run_for(10s);
  ASSERT_TRUE(cluster.run_until_balanced(40s));
  const std::size_t entry_count = cluster.get_committed_entry_count(0);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_committed_entry_count(0) > entry_count; }, 10s));
  cluster.expect_convergence();
  EXPECT_EQ(cluster.get_count("raft.diverged"), 0);
  // With one copy, a mismatch keeps the server from starting.
  if (!has_mistakes) EXPECT_EQ(cluster.get_count("replication.journal_mismatched"), 0);
  for (const auto& [name, count] : cluster.get_environment().counters.get_all()) totals.get(name) += count;
}

TEST(RandomFaultsTest, KeepsGuaranteesAndConverges) {
  constexpr std::uint64_t default_seed_count = 100;
  const std::uint64_t first_seed = read_number_variable("FIELDLOCK_FIRST_SEED", 1);
  const std::uint64_t seed_count = read_number_variable("FIELDLOCK_SEED_COUNT", default_seed_count);
  Counters totals;
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count && !HasFailure(); ++seed)
    run_seed(seed, totals);
  if (seed_count < default_seed_count || HasFailure()) return;
  for (const char* event :
       {"raft.election_won", "raft.recovery_election_won", "raft.log_truncated", "raft.follower_restarted",
        "raft.quorum_lost", "raft.transfer_started", "raft.transfer_abandoned", "raft.commit_hedged",
        "replication.slow_sync", "replication.snapshot_installed", "replication.snapshot_chunks_resent",
        "test.membership_changed", "membership.replica_erased"})
    EXPECT_GT(totals.get(event), 0) << event;
}

TEST(RandomFaultsTest, KeepsGuaranteesForListenerOnAnotherLoop) {
  constexpr std::uint64_t default_seed_count = 30;
  const std::uint64_t first_seed = read_number_variable("FIELDLOCK_FIRST_SEED", 1);
  const std::uint64_t seed_count = read_number_variable("FIELDLOCK_SEED_COUNT", default_seed_count);
  Counters totals;
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count && !HasFailure(); ++seed)
    run_seed(seed, totals, seed % 3 == 0 ? 1ms : 150ms);
  if (seed_count < default_seed_count || HasFailure()) return;
  EXPECT_GT(totals.get("raft.transfer_started"), 0);
}

TEST(RandomFaultsTest, KeepsGuaranteesWithMixedImagesAndSecondProcesses) {
  constexpr std::uint64_t default_seed_count = 100;
  const std::uint64_t first_seed = read_number_variable("FIELDLOCK_FIRST_SEED", 1);
  const std::uint64_t seed_count = read_number_variable("FIELDLOCK_SEED_COUNT", default_seed_count);
  Counters totals;
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count && !HasFailure(); ++seed)
    run_seed(seed, totals, std::nullopt, true);
  if (seed_count < default_seed_count || HasFailure()) return;
  EXPECT_GT(totals.get("replication.journal_mismatched"), 0);
  EXPECT_GT(totals.get("test.superseded"), 0);
}

TEST(RandomFaultsTest, KeepsGuaranteesWithTheRetainedLogOnDisk) {
  const std::uint64_t first_seed = read_number_variable("FIELDLOCK_FIRST_SEED", 1);
  const std::uint64_t seed_count = read_number_variable("FIELDLOCK_SEED_COUNT", 60);
  Counters totals;
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count && !HasFailure(); ++seed)
    run_seed(seed, totals, std::nullopt, seed % 3 == 0, true);
  EXPECT_GT(totals.get("raft.retained_entries_sent"), 0);
}

TEST(RandomFaultsTest, KeepsGuaranteesWithCleanRestartsAndTheirImages) {
  const std::uint64_t first_seed = read_number_variable("FIELDLOCK_FIRST_SEED", 1);
  const std::uint64_t seed_count = read_number_variable("FIELDLOCK_SEED_COUNT", 60);
  Counters totals;
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count && !HasFailure(); ++seed)
    run_seed(seed, totals, std::nullopt, seed % 3 == 0, false, true);
  EXPECT_GT(totals.get("raft.confirmation_resumed"), 0);
}

TEST(RandomFaultsTest, NoChangeStopsAClusterWhoseServersStayDown) {
  const std::uint64_t first_seed = read_number_variable("FIELDLOCK_FIRST_SEED", 1);
  const std::uint64_t seed_count = read_number_variable("FIELDLOCK_SEED_COUNT", 40);
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    ReplicatorCluster cluster{draw_options((2 * seed) + 1)};
    ClusterEnvironment& environment = cluster.get_environment();
    cluster.set_load(47ms, 3);
    ASSERT_TRUE(cluster.run_until_balanced(20s));
    for (std::uint32_t count = 0; count < environment.initial_map.failure_tolerance; ++count)
      cluster.crash_server(environment.random() % environment.initial_map.server_count);
    for (int count = 0; count < 3; ++count) {
      cluster.run_for(3s);
      cluster.request_membership_change(draw_membership_change(
          environment.cluster_map.get_membership(), cluster.get_server_count(), 0, environment.random()));
      cluster.run_for(7s);
      EXPECT_TRUE(cluster.run_until([&] { return cluster.has_all_leases(); }, 20s));
    }
  }
}

TEST(RandomFaultsTest, SeedDeterminesRun) {
  Counters first_totals;
  Counters second_totals;
  run_seed(7, first_totals);
  run_seed(7, second_totals);
  EXPECT_EQ(first_totals.get_all(), second_totals.get_all());
}

}  // namespace
}  // namespace fieldlock
