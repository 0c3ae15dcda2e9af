// Fault sequences that random seeds rarely produce. Each test repeats its sequence with different latencies,
// clock rates and phases of the leases.

#include "simulation/scenario.h"
#include "simulation/directed_cluster.h"

namespace fieldlock::simulation {
namespace {

TEST(DurabilityScenario, WriteIsNotAcknowledgedUntilAQuorumHasSynced) {
  for (std::size_t synced_index = 0; synced_index < 3; ++synced_index) {
    run_scenario(3, [&](Scenario& scenario) {
      for (ServerProcess& server : scenario.get_servers()) {
        if (&server != &scenario.get_server(synced_index)) server.stall_disk(1s);
      }
      EXPECT_FALSE(scenario.execute(scenario.add_client(0), Chmod{"/f", new_mode}, 250ms).result);
      for (ServerProcess& server : scenario.get_servers()) server.crash(true);
      scenario.get_server(synced_index).get_disk() = {};
      for (ServerProcess& server : scenario.get_servers()) server.start();
      EXPECT_TRUE(scenario.execute(scenario.add_client(1), Stat{"/f", Groups::ownership}).result);
    });
  }
}

TEST(DurabilityScenario, RolledBackServerElectsNoLeaderWithoutTheCurrentCopy) {
  run_scenario(3, [](Scenario& scenario) {
    const SimulatedDisk backup = scenario.get_server(1).get_disk();
    scenario.isolate_server(2);
    scenario.change_mode(0);
    scenario.get_server(0).crash(true);
    scenario.get_server(1).crash(true);
    scenario.get_server(1).get_disk() = backup;
    scenario.get_server(1).start();
    scenario.heal_network();
    EXPECT_FALSE(scenario.execute(scenario.add_client(2), Stat{"/f", Groups::ownership}, 8s).result);
    scenario.get_server(0).start();
    EXPECT_TRUE(scenario.execute(scenario.add_client(2), Stat{"/f", Groups::ownership}).result);
  });
}

TEST(DurabilityScenario, DeclaringAServerLostRestoresServiceAfterPowerLoss) {
  for (std::size_t lost_index = 0; lost_index < 3; ++lost_index) {
    run_scenario(3, [&](Scenario& scenario) {
      EXPECT_TRUE(scenario.execute(scenario.add_client(0), SetSize{"/f", 1}).result);
      for (ServerProcess& server : scenario.get_servers()) server.crash(true);
      for (const std::size_t offset : {1, 2}) scenario.get_server((lost_index + offset) % 3).start();
      ClientProcess& client = scenario.add_client((lost_index + 1) % 3);
      EXPECT_FALSE(scenario.execute(client, Stat{"/f"}, 5s).result);
      scenario.declare_lost(lost_index);
      EXPECT_TRUE(scenario.execute(client, Stat{"/f"}).result);
      EXPECT_TRUE(scenario.execute(client, SetSize{"/f", 2}).result);
      scenario.get_server(lost_index).start();
      scenario.wait_until_up();
      EXPECT_TRUE(scenario.execute(scenario.add_client(lost_index), Stat{"/f"}).result);
    });
  }
}

TEST(LeaseScenario, WriteRevokesEveryHolderWithoutWaitingForALease) {
  run_scenario(3, [](Scenario& scenario) {
    for (const std::size_t server_index : {0, 1, 1, 2, 2}) scenario.add_holder(server_index);
    EXPECT_LT(scenario.change_mode(0), write_margin);
  });
}

TEST(LeaseScenario, WriteWaitsOneLeaseForAllCutOffClients) {
  run_scenario(3, [](Scenario& scenario) {
    // These keep the server leases alive, whose expiry would otherwise end the wait as well.
    for (const std::size_t server_index : {0, 1, 2}) scenario.add_holder(server_index);
    const std::array holders{&scenario.add_holder(0), &scenario.add_holder(1), &scenario.add_holder(2)};
    for (std::size_t index = 0; index < holders.size(); ++index)
      scenario.block_link(holders.at(index)->get_host(), index);
    EXPECT_LT(scenario.change_mode(0), lease_duration + write_margin);
  });
}

TEST(LeaseScenario, WriteWaitsOneLeaseForACutOffSessionServer) {
  run_scenario(5, [](Scenario& scenario) {
    scenario.block_link(scenario.add_holder(4).get_host(), 4);
    scenario.isolate_server(4);
    EXPECT_LT(scenario.change_mode(1), lease_duration + write_margin);
  });
}

TEST(LeaseScenario, NewAuthorityWaitsForASilentSessionServer) {
  run_scenario(5, [](Scenario& scenario) {
    scenario.fail_over_with_silent_holder("/f");
    EXPECT_LT(scenario.change_mode(1), max_election_duration + lease_duration + write_margin);
  });
}

TEST(LeaseScenario, NewAuthorityDoesNotWaitForAServerWhoseGrantsHaveEnded) {
  run_scenario(5, [](Scenario& scenario) {
    scenario.add_holder(4).crash();
    scenario.run_for(10 * lease_duration);
    scenario.isolate_server(4);
    // The client that created "/f" is idle, so server 0 holds no grant either.
    scenario.get_server(0).crash(true);
    EXPECT_LT(scenario.change_mode(1), max_election_duration);
  });
}

TEST(LeaseScenario, NewAuthorityPublishesANewFileWithoutWaitingForASilentHolder) {
  run_scenario(5, [](Scenario& scenario) {
    scenario.fail_over_with_silent_holder("/f");
    ClientProcess& writer = scenario.add_client(1);
    Duration latency = scenario.measure_write(writer, Create{"/temporary"});
    latency += scenario.measure_write(writer, SetSize{"/temporary", 1});
    latency += scenario.measure_write(writer, Rename{"/temporary", "/published"});
    EXPECT_LT(latency, max_election_duration);
  });
}

TEST(LeaseScenario, NewAuthorityWaitsForASilentHolderOfAnAbsentName) {
  run_scenario(5, [](Scenario& scenario) {
    scenario.fail_over_with_silent_holder("/absent");
    EXPECT_GT(scenario.measure_write(scenario.add_client(1), Create{"/absent"}), max_election_duration);
    scenario.run_for(lease_duration);
  });
}

// See the script create_waits_after_absent_lookup.
TEST(LeaseScenario, NewAuthorityCreatesANameBesideAPolledOneWithoutWaiting) {
  run_scenario(5, [](Scenario& scenario) {
    scenario.fail_over_with_silent_holder("/absent");
    EXPECT_LT(scenario.measure_write(scenario.add_client(1), Create{"/other"}), max_election_duration);
  });
}

TEST(LeaseScenario, NewAuthorityCreatesANameBesideManyPolledOnesWithoutWaiting) {
  Scenario scenario{1, 5, 1};
  ClientProcess& poller = scenario.add_client(4);
  const auto poll_name = [&](int index) {
    const std::uint64_t initial_count = scenario.get_probe_count("recall.absent_names_registered");
    for (int count = 0; count < 3; ++count) scenario.execute(poller, Stat{fmt::format("/absent{}", index)});
    return scenario.get_probe_count("recall.absent_names_registered") > initial_count;
  };
  for (int index = 0; index < 1100; ++index) poll_name(index);
  EXPECT_FALSE(poll_name(1100));
  // The full row is replaced.
  scenario.run_for(35s);
  EXPECT_TRUE(poll_name(1100));
  for (int index = 0; index < 1100; ++index) poll_name(index);
  scenario.fail_over_with_silent_holder("/absent0");
  EXPECT_LT(scenario.measure_write(scenario.add_client(1), Create{"/other"}), max_election_duration);
  for (const char* path : {"/absent1099", "/absent0"})
    scenario.measure_write(scenario.add_client(1), Create{path});
  scenario.run_for(lease_duration);
}

// See the script long_lease_waits_twice.
TEST(LeaseScenario, AQuickRestartDelaysAWriteByOneLongLease) {
  constexpr Duration long_lease = 20s;
  DirectedCluster cluster;
  cluster.options.cluster_map = {3, 1, 1};
  cluster.options.cluster_map.lease_duration = long_lease;
  ASSERT_TRUE(cluster.start_servers());
  ASSERT_TRUE(cluster.world.run_until([&] { return cluster.servers[0].get_led_shard_count() == 1; }, 15s));
  ClientProcess& writer = cluster.add_client(ServerId{1});
  ASSERT_TRUE(cluster.execute(writer, Create{"/f"}).result);
  ClientProcess& holder = cluster.add_client();
  for (int count = 0; count < 3; ++count) ASSERT_TRUE(cluster.execute(holder, Stat{"/f"}).result);
  cluster.servers[0].crash(true);
  cluster.world.run_for(2s);
  cluster.servers[0].start();
  const HistoryRecord write = cluster.execute_concurrently(writer, {Chmod{"/f", new_mode}}, 60s).front();
  EXPECT_TRUE(write.result);
  EXPECT_LT(Duration{write.end_ns - write.start_ns}, long_lease + max_election_duration);
  EXPECT_TRUE(cluster.world.run_until([&] { return cluster.servers[0].get_led_shard_count() == 1; }, 15s));
}

TEST(LeaseScenario, AHotDirectoryEndsItsGrantsOfAbsentNames) {
  run_scenario(5, [](Scenario& scenario) {
    scenario.add_holder(4, "/absent");
    ClientProcess& writer = scenario.add_client(1);
    for (int index = 0; index < 300; ++index) {
      scenario.measure_write(writer, Create{fmt::format("/{}", index)});
      scenario.run_for(8ms);
    }
    scenario.isolate_server(4);
    scenario.get_server(0).crash(true);
    EXPECT_LT(scenario.measure_write(writer, Create{"/absent"}), max_election_duration);
    scenario.run_for(lease_duration);
  });
}

TEST(LeaseScenario, NewAuthorityWaitsForTheClientsOfARestartedSessionServer) {
  run_scenario(5, [](Scenario& scenario) {
    scenario.block_link(scenario.add_holder(4).get_host(), 4);
    for (const std::size_t index : {0, 4}) {
      scenario.get_server(index).crash(true);
      scenario.get_server(index).start();
    }
    EXPECT_LT(scenario.change_mode(1), max_election_duration + lease_duration + write_margin);
  });
}

TEST(LockOrderScenario, OpposingRenamesAcrossShardsDoNotDeadlock) {
  const auto run_renames = [](Scenario& scenario) {
    ClientProcess& client = scenario.add_client(0);
    ASSERT_TRUE(scenario.execute(client, Mkdir{"/d", 0777, 4, 3}).result);
    for (int round = 0; round < 16; ++round) {
      const std::string left = fmt::format("/d/left{}", round);
      const std::string right = fmt::format("/d/right{}", round);
      scenario.execute_concurrently(client, {Create{left}, Create{right}}, 1s);
      for (const HistoryRecord& record :
           scenario.execute_concurrently(client, {Rename{left, right}, Rename{right, left}}, 1s)) {
        ASSERT_TRUE(record.result) << "round " << round;
      }
    }
  };
  run_scenario(3, run_renames, 3);
}

TEST(LockOrderScenario, StreamsOfLocksOnBothInodesDoNotStarveARename) {
  const auto run_rename = [](Scenario& scenario) {
    ClientProcess& client = scenario.add_client(0);
    ASSERT_TRUE(scenario.execute(client, Mkdir{"/d", 0777, 4, 3}).result);
    for (const auto& [path, hold_duration] : {std::pair{"/d/source", 400ms}, {"/d/target", 900ms}}) {
      ASSERT_TRUE(scenario.execute(client, Create{path}).result);
      for (int index = 0; index < 3; ++index) scenario.add_locker(path, hold_duration);
    }
    scenario.run_for(1s);
    // One pass through the queues takes 3.9 s, and the second pass must succeed.
    EXPECT_TRUE(scenario.execute(client, Rename{"/d/source", "/d/target"}, 9s).result);
  };
  for (const std::uint32_t shard_count : {1, 3}) run_scenario(3, run_rename, shard_count);
}

}  // namespace
}  // namespace fieldlock::simulation
