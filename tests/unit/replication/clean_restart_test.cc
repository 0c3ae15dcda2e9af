#include <gtest/gtest.h>

#include "unit/replication/replicator_cluster.h"

namespace fieldlock {
namespace {

class CleanRestartTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.run_until_balanced(5s));
    cluster.set_load(10ms);
    cluster.run_for(3s);
  }

  /// Returns whether every shard commits an entry within 10 s.
  bool resumes_service() {
    cluster.run_for(1s);
    const std::size_t entry_count = cluster.get_committed_entry_count(0);
    return cluster.run_until(
        [&] { return cluster.has_all_leases() && cluster.get_committed_entry_count(0) > entry_count; }, 10s);
  }

  void restart_with_disk(std::size_t server, const SimulatedDisk& disk) {
    cluster.crash_server(server);
    cluster.get_disk(server) = disk;
    cluster.start_server(server);
  }

  void TearDown() override {
    cluster.heal_network();
    for (std::size_t server = 0; server < 3; ++server) cluster.start_server(server);
    cluster.expect_convergence();
  }

  ReplicatorCluster cluster{{}};
};

TEST_F(CleanRestartTest, ServersRestartInTurnBesideADeadOne) {
  cluster.crash_server(2);
  for (const std::size_t server : {0, 1, 0}) {
    ASSERT_TRUE(resumes_service());
    cluster.stop_server(server);
    cluster.start_server(server);
  }
  EXPECT_TRUE(resumes_service());
}

TEST_F(CleanRestartTest, ACrashBesideADeadServerStillNeedsThatServer) {
  cluster.crash_server(2);
  cluster.stop_server(0);
  cluster.start_server(0);
  ASSERT_TRUE(resumes_service());
  cluster.crash_server(0);
  cluster.start_server(0);
  EXPECT_FALSE(resumes_service());
}

TEST_F(CleanRestartTest, AnImageOfTheStoppedDiskDoesNotVoteAfterTheDiskHasResumed) {
  cluster.stop_server(0);
  const SimulatedDisk image = cluster.get_disk(0);
  cluster.start_server(0);
  cluster.run_for(500ms);
  cluster.isolate_server(2);
  ASSERT_TRUE(resumes_service());
  // Only servers 0 and 1 have the latest entries.
  cluster.crash_server(1);
  cluster.heal_network();
  restart_with_disk(0, image);
  EXPECT_FALSE(resumes_service());
}

TEST_F(CleanRestartTest, OneOfTwoWitnessesResumesNothing) {
  cluster.stop_server(0);
  cluster.isolate_server(2);
  cluster.start_server(0);
  EXPECT_FALSE(resumes_service());
  EXPECT_EQ(cluster.get_count("raft.confirmation_resumed"), 0);
  cluster.heal_network();
  EXPECT_TRUE(resumes_service());
}

TEST_F(CleanRestartTest, ARecordBesideAnOlderJournalAndStoreResumesNothing) {
  cluster.crash_server(2);
  SimulatedDisk image = cluster.get_disk(0);
  ASSERT_TRUE(resumes_service());
  cluster.stop_server(0);
  image.stop_record = cluster.get_disk(0).stop_record;
  restart_with_disk(0, image);
  EXPECT_FALSE(resumes_service());
}

TEST_F(CleanRestartTest, AnUnusedImageYieldsToTheStampOfALaterProcess) {
  cluster.stop_server(0);
  const SimulatedDisk image = cluster.get_disk(0);
  restart_with_disk(0, {});
  ASSERT_TRUE(cluster.run_until_balanced(20s));
  restart_with_disk(0, image);
  EXPECT_TRUE(cluster.run_until_balanced(20s));
  EXPECT_GT(cluster.get_count("raft.confirmation_resumed"), 0);
  EXPECT_EQ(cluster.get_count("test.superseded"), 0);
}

}  // namespace
}  // namespace fieldlock
