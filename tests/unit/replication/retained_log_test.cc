#include <gtest/gtest.h>

#include "unit/replication/replicator_cluster.h"

namespace fieldlock {
namespace {

/// Server 2 has missed 5 s of commits, which is about 100 times what the others keep in memory.
class RetainedLogTest : public testing::Test {
 protected:
  void run_outage(std::uint64_t spare_bytes = DiskSpace{}.spare_bytes) {
    for (std::size_t server = 0; server < 3; ++server)
      cluster.get_disk(server).space.spare_bytes = spare_bytes;
    ASSERT_TRUE(cluster.run_until_balanced(5s));
    cluster.set_load(1ms);
    cluster.run_for(1s);
    cluster.crash_server(2);
    cluster.run_for(5s);
  }

  /// Returns the number of snapshots that server 2 needs while the load continues.
  std::uint64_t catch_up() {
    cluster.start_server(2);
    EXPECT_TRUE(cluster.run_until([&] { return cluster.is_confirmed(2); }, 10s));
    cluster.run_for(1s);
    cluster.expect_convergence();
    return cluster.get_count("replication.snapshot_started");
  }

  std::uint64_t get_retained_bytes(std::size_t server) {
    return cluster.get_process(server).get_replicator().get_metrics().retained_log_bytes;
  }

  ReplicatorCluster cluster{{.cluster_map = {.server_count = 3, .shard_count = 1, .failure_tolerance = 1},
                             .replication = {.checkpoint_bytes = 8000,
                                             .retained_log_bytes = 4000,
                                             .recovery_log_bytes = 4000,
                                             .pipeline = {.max_message_bytes = 1000}},
                             .has_spill_files = true}};
};

TEST_F(RetainedLogTest, AFollowerNeedsNoSnapshotAndTheFilesAreThenRemoved) {
  run_outage();
  EXPECT_GT(get_retained_bytes(0), 300'000);
  EXPECT_EQ(catch_up(), 0);
  for (std::size_t server = 0; server < 3; ++server) {
    EXPECT_EQ(get_retained_bytes(server), 0);
    EXPECT_EQ(cluster.get_process(server).get_spill_files().get_file_count(), 0);
  }
}

TEST_F(RetainedLogTest, ANewLeaderSendsWhatItRetainedAsAFollower) {
  run_outage();
  cluster.get_process(0).get_replicator().set_demoted(true);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.find_lease_holder(0) == 1; }, 5s));
  cluster.start_server(2);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.is_confirmed(2); }, 10s));
  cluster.get_process(0).get_replicator().set_demoted(false);
  EXPECT_EQ(catch_up(), 0);
}

TEST_F(RetainedLogTest, ALossyNetworkCausesNoSnapshot) {
  run_outage();
  cluster.get_network().loss_probability = 0.02;
  EXPECT_EQ(catch_up(), 0);
}

TEST_F(RetainedLogTest, AnOutageBeyondTheShareOfTheDiskNeedsASnapshot) {
  run_outage(300'000);
  EXPECT_GT(get_retained_bytes(0), 50'000);
  // The simulated space does not shrink, so a quarter of it and of the files is a third of it.
  EXPECT_LT(get_retained_bytes(0), 110'000);
  EXPECT_EQ(catch_up(), 1);
}

TEST_F(RetainedLogTest, ALowDiskRetainsNothing) {
  run_outage();
  cluster.get_disk(0).space.state = DiskState::low;
  cluster.run_for(200ms);
  EXPECT_EQ(get_retained_bytes(0), 0);
  EXPECT_EQ(catch_up(), 1);
}

TEST_F(RetainedLogTest, ASnapshotReplacesUnreadableFiles) {
  run_outage();
  cluster.get_process(0).get_spill_files().corrupt_files();
  EXPECT_EQ(catch_up(), 1);
  EXPECT_GT(cluster.get_count("replication.retained_log_unreadable"), 0);
}

}  // namespace
}  // namespace fieldlock
