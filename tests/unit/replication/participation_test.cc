#include <gtest/gtest.h>

#include "common/protocol/server_health.h"
#include "unit/replication/replicator_cluster.h"

namespace fieldlock {
namespace {

class ParticipationTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.run_until_balanced(30s));
    cluster.run_for(1s);
    ASSERT_EQ(list_participants(), "012");
  }

  std::string list_participants() {
    std::string ids;
    for (std::size_t server = 0; server < cluster.get_server_count(); ++server) {
      if (cluster.is_running(server) && cluster.get_process(server).get_replicator().is_participating())
        ids += std::to_string(server);
    }
    return ids;
  }

  void expect_exclusion_of_server_2() {
    cluster.run_for(max_participation_lag + 1s);
    EXPECT_FALSE(cluster.run_until([&] { return list_participants() != "01"; }, 10s)) << list_participants();
  }

  void expect_recovery() {
    cluster.heal_network();
    EXPECT_TRUE(cluster.run_until([&] { return list_participants() == "012"; }, 30s));
  }

  ReplicatorCluster cluster{{}};
};

// tests/reproductions/upgrade_beside_cut_off_server.py
TEST_F(ParticipationTest, EndsWithoutLinks) {
  cluster.isolate_server(2);
  expect_exclusion_of_server_2();
  expect_recovery();
}

TEST_F(ParticipationTest, EndsIfNoPeerHearsTheServer) {
  cluster.block_link(2, 0);
  cluster.block_link(2, 1);
  expect_exclusion_of_server_2();
  expect_recovery();
}

// tests/reproductions/upgrade_beside_hung_disk.py
TEST_F(ParticipationTest, EndsWithAHungJournal) {
  cluster.set_load(10ms);
  cluster.get_process(2).get_journal().get_device().stall(20s);
  expect_exclusion_of_server_2();
  expect_recovery();
}

TEST_F(ParticipationTest, AProbeFindsTheHungJournalOfAnIdleServer) {
  cluster.run_for(30s);
  cluster.get_process(2).get_journal().get_device().stall(20s);
  cluster.get_process(2).get_replicator().probe_journal();
  expect_exclusion_of_server_2();
  expect_recovery();
}

// tests/reproductions/status_grows_idle_journal.py
TEST_F(ParticipationTest, ProbesAreTrimmedWithoutACommit) {
  constexpr std::size_t probe_count = 1000;
  cluster.run_for(30s);
  const JournalSequence first_sequence = cluster.get_disk(2).first_sequence;
  for (std::size_t count = 0; count < probe_count; ++count) {
    cluster.get_process(2).get_replicator().probe_journal();
    // The server's clock advances only with its events.
    cluster.run_for(2 * journal_probe_interval);
  }
  const SimulatedDisk& disk = cluster.get_disk(2);
  EXPECT_GE(disk.first_sequence + disk.records.size(), first_sequence + probe_count);
  EXPECT_LT(disk.records.size(), probe_count / 5);
  cluster.crash_server(2);
  cluster.start_server(2);
  cluster.expect_convergence();
}

TEST_F(ParticipationTest, OutlastsTheCrashOfAnotherServer) {
  cluster.set_load(10ms);
  cluster.crash_server(2);
  EXPECT_FALSE(cluster.run_until([&] { return list_participants() != "01"; }, 10s));
}

}  // namespace
}  // namespace fieldlock
