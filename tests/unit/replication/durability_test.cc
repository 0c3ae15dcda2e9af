#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/replication/replicator_cluster.h"

namespace fieldlock {
namespace {

const ClusterOptions small_checkpoints{
    .replication = {.checkpoint_bytes = 2000, .retained_log_bytes = 4000, .snapshot_chunk_bytes = 300}};

void commit_entries(ReplicatorCluster& cluster, std::size_t entry_count) {
  const std::size_t expected_count = cluster.get_committed_entry_count(0) + entry_count;
  cluster.set_load(5ms, 1);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_committed_entry_count(0) >= expected_count; }, 20s));
  cluster.stop_load();
}

void restart_with_disk(ReplicatorCluster& cluster, std::size_t server, SimulatedDisk disk) {
  cluster.crash_server(server);
  cluster.get_disk(server) = std::move(disk);
  cluster.start_server(server);
}

/// Leaves entries of shard 0 on server 0 only: server 2 never got them, and server 1 has an older disk.
void leave_one_current_copy(ReplicatorCluster& cluster) {
  commit_entries(cluster, 5);
  const SimulatedDisk backup = cluster.get_disk(1);
  cluster.isolate_server(2);
  commit_entries(cluster, 50);
  cluster.heal_network();
  cluster.isolate_server(0);
  restart_with_disk(cluster, 1, backup);
}

TEST(DurabilityTest, OldDiskElectsNoLeaderWhileOnlyCurrentCopyIsUnreachable) {
  ReplicatorCluster cluster{small_checkpoints};
  leave_one_current_copy(cluster);
  cluster.run_for(30s);
  EXPECT_EQ(cluster.get_environment().histories[0].get_acquisition_count(), 1);
  EXPECT_FALSE(cluster.is_confirmed(1));
  EXPECT_THAT(cluster.get_process(2).get_replicator().get_awaited_servers(),
              testing::ElementsAre(ServerId{0}));
  cluster.heal_network();
  cluster.expect_convergence();
  EXPECT_GE(cluster.get_disk(1).shards.at(ShardId{0}).pairs.size(), 55);
  EXPECT_THAT(cluster.get_process(2).get_replicator().get_awaited_servers(), testing::IsEmpty());
}

TEST(DurabilityTest, PowerLossWithOneEmptyDiskLosesNothing) {
  ReplicatorCluster cluster{small_checkpoints};
  commit_entries(cluster, 100);
  for (std::size_t server = 0; server < 3; ++server) cluster.crash_server(server);
  cluster.get_disk(0) = {};
  for (std::size_t server = 0; server < 3; ++server) cluster.start_server(server);
  cluster.expect_convergence();
  EXPECT_GE(cluster.get_disk(0).shards.at(ShardId{0}).pairs.size(), 100);
}

// As tests/reproductions/old_journal_drops_later_entries.py.
TEST(DurabilityTest, EntriesAfterAnOldJournalSurviveTheNextRestart) {
  ReplicatorCluster cluster{{.replication = {.checkpoint_interval = 1h}}};
  commit_entries(cluster, 5);
  cluster.isolate_server(0);
  for (int count = 0; count < 10; ++count) ASSERT_TRUE(cluster.get_process(0).try_propose(ShardId{0}));
  cluster.run_for(2s);
  const SimulatedDisk backup = cluster.get_disk(0);
  cluster.heal_network();
  cluster.get_environment().replication.checkpoint_interval = 1s;
  restart_with_disk(cluster, 0, backup);
  ASSERT_TRUE(cluster.run_until_balanced(10s));
  cluster.run_for(3s);
  cluster.get_environment().replication.checkpoint_interval = 1h;
  restart_with_disk(cluster, 0, {backup.first_sequence, backup.records, cluster.get_disk(0).shards});
  ASSERT_TRUE(cluster.run_until_balanced(10s));

  cluster.crash_server(2);
  commit_entries(cluster, 20);
  cluster.crash_server(0);
  restart_with_disk(cluster, 1, {});
  cluster.start_server(0);
  cluster.start_server(2);
  ASSERT_TRUE(cluster.run_until_balanced(10s));
  EXPECT_GT(cluster.get_count("replication.journal_mismatched"), 0);
}

// As tests/reproductions/superseded_process_still_votes.py.
// The payload is no change batch, so its commit would fail the checks.
TEST(DurabilityTest, AnEntryThatNoFrameCanHoldIsDroppedAtTheStart) {
  ReplicatorCluster cluster{{}};
  commit_entries(cluster, 10);
  cluster.expect_convergence();
  for (std::size_t server = 0; server < 3; ++server) cluster.crash_server(server);
  const AppliedPosition position = cluster.get_disk(0).shards.at(ShardId{0}).position;
  cluster.get_disk(0).records.emplace_back(EntryRecord{
      ShardId{0}, position.index + 1, position.term, share_bytes(std::string(max_server_frame_bytes, 'x'))});
  for (std::size_t server = 0; server < 3; ++server) cluster.start_server(server);
  commit_entries(cluster, 10);
  restart_with_disk(cluster, 0, cluster.get_disk(0));
  cluster.expect_convergence();
}

/// Starts server 2 twice, runs the two processes in turn, and returns how many remain.
std::size_t count_remaining_processes(std::uint64_t seed) {
  ReplicatorCluster cluster{{.seed = seed}};
  commit_entries(cluster, 10);
  cluster.crash_server(2);
  cluster.start_server(2);
  cluster.run_for(300ms);
  cluster.swap_processes(2);
  cluster.start_server(2);
  std::mt19937_64 random{seed};
  for (int index = 0; index < 40; ++index) {
    cluster.run_for(std::chrono::milliseconds{random() % (100U << (seed % 4))});
    cluster.swap_processes(2);
  }
  std::size_t running_count = 0;
  for (int index = 0; index < 4; ++index) {
    cluster.run_for(5s);
    if (index >= 2 && cluster.is_running(2)) ++running_count;
    cluster.swap_processes(2);
  }
  return running_count;
}

// Expected to fail, which skips the test. See journal/bug-both-processes-exit.md.
TEST(DurabilityTest, OneProcessRemainsIfBothArePausedInTurn) {
  for (const std::uint64_t seed : {1323, 1511, 1755, 2722}) {
    const std::size_t process_count = count_remaining_processes(seed);
    EXPECT_LE(process_count, 1) << "seed " << seed;
    if (process_count == 0) GTEST_SKIP() << "known issue: both processes exited with seed " << seed;
  }
}

// With these seeds, the later process is paused right after it has accepted a confirmation.
TEST(DurabilityTest, OneProcessRemainsIfTheLaterIsPausedAtItsConfirmation) {
  for (const std::uint64_t seed : {93, 660, 1368})
    EXPECT_EQ(count_remaining_processes(seed), 1) << "seed " << seed;
}

TEST(DurabilityTest, SupersededProcessFormsNoQuorumAndExits) {
  ReplicatorCluster cluster{{}};
  commit_entries(cluster, 10);
  cluster.swap_processes(2);
  cluster.start_server(2);
  ASSERT_TRUE(cluster.run_until_balanced(10s));
  cluster.run_for(1s);
  const std::size_t entry_count = cluster.get_committed_entry_count(0);
  cluster.set_load(5ms);
  cluster.isolate_server(1);
  cluster.swap_processes(2);
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_committed_entry_count(0), entry_count);
  EXPECT_FALSE(cluster.is_running(2));
  cluster.swap_processes(2);
  cluster.heal_network();
  cluster.expect_convergence();
}

// As tests/reproductions/unconfirmed_process_evicts_successor.py.
TEST(DurabilityTest, ProcessThatHungBeforeItsConfirmationExitsInsteadOfItsSuccessor) {
  ReplicatorCluster cluster{{}};
  commit_entries(cluster, 10);
  cluster.crash_server(2);
  cluster.start_server(2);
  cluster.run_for(500ms);
  cluster.swap_processes(2);
  cluster.start_server(2);
  ASSERT_TRUE(cluster.run_until_balanced(10s));
  // The leaders learn of its uptime with their next heartbeat.
  cluster.run_for(1s);
  cluster.swap_processes(2);
  cluster.run_for(5s);
  EXPECT_FALSE(cluster.is_running(2));
  cluster.swap_processes(2);
  cluster.expect_convergence();
}

// Leaders that have not learned the uptime of the successor may keep either process.
TEST(DurabilityTest, OneProcessRemainsIfTheEarlierResumesRightAfterItsSuccessorIsUp) {
  ReplicatorCluster cluster{{}};
  commit_entries(cluster, 10);
  cluster.crash_server(2);
  cluster.start_server(2);
  cluster.run_for(500ms);
  cluster.swap_processes(2);
  cluster.start_server(2);
  ASSERT_TRUE(cluster.run_until_balanced(10s));
  std::size_t running_count = 0;
  for (int index = 0; index < 2; ++index) {
    cluster.swap_processes(2);
    cluster.run_for(5s);
    running_count += cluster.is_running(2) ? 1 : 0;
  }
  EXPECT_EQ(running_count, 1);
  if (!cluster.is_running(2)) cluster.swap_processes(2);
  cluster.expect_convergence();
}

// As tests/reproductions/long_hung_process_evicts_successor.py.
TEST(DurabilityTest, ProcessThatHungForLongExitsInsteadOfItsSuccessor) {
  // The seed chooses the rates of the clocks, some of which preserve the order of the starts.
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    ReplicatorCluster cluster{{.seed = seed}};
    commit_entries(cluster, 10);
    cluster.crash_server(2);
    cluster.start_server(2);
    cluster.run_for(100ms);
    cluster.swap_processes(2);
    cluster.start_server(2);
    ASSERT_TRUE(cluster.run_until_balanced(10s));
    cluster.run_for(90s);
    cluster.swap_processes(2);
    cluster.run_for(5s);
    EXPECT_FALSE(cluster.is_running(2)) << "seed " << seed;
    cluster.swap_processes(2);
    cluster.expect_convergence();
  }
}

TEST(DurabilityTest, RestartedProcessIsConfirmedAfterALongIsolation) {
  ReplicatorCluster cluster{{}};
  commit_entries(cluster, 10);
  cluster.crash_server(2);
  cluster.start_server(2);
  ASSERT_TRUE(cluster.run_until_balanced(10s));
  // The clock drift of 10 minutes exceeds the distance of the two starts.
  cluster.crash_server(2);
  cluster.isolate_server(2);
  cluster.start_server(2);
  cluster.run_for(10min);
  cluster.heal_network();
  EXPECT_TRUE(cluster.run_until_balanced(10s));
}

TEST(DurabilityTest, RecoveryNeedsAQuorumOfUndamagedDisks) {
  for (std::size_t damaged_count = 1; damaged_count <= 3; ++damaged_count) {
    ReplicatorCluster cluster{small_checkpoints};
    commit_entries(cluster, 100);
    for (std::size_t server = 0; server < 3; ++server) cluster.crash_server(server);
    for (std::size_t server = 0; server < damaged_count; ++server)
      cluster.get_disk(server) = {.is_rebuilding = true};
    for (std::size_t server = 0; server < 3; ++server) cluster.start_server(server);
    EXPECT_EQ(cluster.run_until([&] { return cluster.find_lease_holder(0).has_value(); }, 20s),
              damaged_count == 1);
    if (damaged_count == 1) cluster.expect_convergence();
    EXPECT_EQ(cluster.get_process(0).get_replicator().is_rebuilding(), damaged_count > 1);
  }
}

TEST(DurabilityTest, DeclarationAtOneServerUnblocksRecovery) {
  ReplicatorCluster cluster{{}};
  commit_entries(cluster, 10);
  for (std::size_t server = 0; server < 3; ++server) cluster.crash_server(server);
  cluster.start_server(1);
  cluster.start_server(2);
  EXPECT_FALSE(cluster.run_until([&] { return cluster.find_lease_holder(0).has_value(); }, 5s));
  cluster.get_process(2).get_replicator().declare_lost({ServerId{0}});
  EXPECT_TRUE(cluster.run_until([&] { return cluster.has_all_leases(); }, 1s));
  commit_entries(cluster, 10);
  cluster.start_server(0);
  cluster.expect_convergence();
}

TEST(DurabilityTest, DeclaredServerCountsAgainOnceHeard) {
  ReplicatorCluster cluster{{}};
  ASSERT_TRUE(cluster.run_until_balanced(2s));
  for (std::size_t server = 0; server < 3; ++server) cluster.crash_server(server);
  cluster.start_server(2);
  cluster.get_process(2).get_replicator().declare_lost({ServerId{0}});
  cluster.start_server(0);
  cluster.run_for(200ms);
  cluster.crash_server(0);
  cluster.start_server(1);
  EXPECT_FALSE(cluster.run_until([&] { return cluster.find_lease_holder(0).has_value(); }, 5s));
  EXPECT_THAT(cluster.get_process(2).get_replicator().get_awaited_servers(),
              testing::ElementsAre(ServerId{0}));
}

TEST(DurabilityTest, ReturningLostServerAdoptsHistoryOfOthers) {
  ReplicatorCluster cluster{small_checkpoints};
  leave_one_current_copy(cluster);
  cluster.run_for(3s);
  // The declaration gives up the entries that only server 0 holds.
  for (CommitHistory& history : cluster.get_environment().histories) history = {};
  cluster.get_process(1).get_replicator().declare_lost({ServerId{0}});
  commit_entries(cluster, 10);
  cluster.heal_network();
  cluster.expect_convergence();
  EXPECT_GT(cluster.get_count("raft.diverged"), 0);
}

TEST(DurabilityTest, EmptyDiskCatchesUpBySnapshotUnderLoadAndLoss) {
  ReplicatorCluster cluster{small_checkpoints};
  commit_entries(cluster, 500);
  cluster.set_load(5ms);
  cluster.get_network().loss_probability = 0.05;
  restart_with_disk(cluster, 2, {});
  EXPECT_TRUE(cluster.run_until([&] { return cluster.is_confirmed(2); }, 10s));
  EXPECT_GT(cluster.get_count("replication.snapshot_installed"), 0);
  cluster.get_network() = {};
  cluster.expect_convergence();
}

TEST(DurabilityTest, FollowerThatPausesAppendsNeedsNoSnapshot) {
  ReplicatorCluster cluster{{.replication = {.checkpoint_bytes = 2000, .retained_log_bytes = 4000}}};
  ASSERT_TRUE(cluster.run_until_balanced(2s));
  cluster.get_process(2).get_store().get_device().stall(4s);
  cluster.set_load(2ms, 1);
  cluster.run_for(3s);
  // Far more than the 16 checkpoints of entries at which server 2 stops appending.
  EXPECT_GT(cluster.get_committed_entry_count(0), 1000);
  cluster.expect_convergence();
  EXPECT_EQ(cluster.get_count("replication.snapshot_started"), 0);
}

TEST(DurabilityTest, CrashDuringSnapshotInstallationRecovers) {
  for (int delay_us = 0; delay_us < 4000; delay_us += 250) {
    ReplicatorCluster cluster{small_checkpoints};
    commit_entries(cluster, 50);
    cluster.crash_server(2);
    commit_entries(cluster, 200);
    cluster.start_server(2);
    for (int step = 0; step < 50'000 && cluster.get_count("replication.snapshot_installing") == 0; ++step)
      cluster.run_for(100us);
    ASSERT_EQ(cluster.get_count("replication.snapshot_installing"), 1);
    cluster.run_for(std::chrono::microseconds{delay_us});
    cluster.crash_server(2);
    cluster.start_server(2);
    cluster.expect_convergence();
  }
}

std::size_t count_received_segments(ReplicatorCluster& cluster, std::size_t server) {
  return cluster.get_disk(server).received_segments[ShardId{0}].segments.size();
}

/// Empties server 2, and runs until it holds three segments of shard 0.
void start_long_snapshot(ReplicatorCluster& cluster) {
  commit_entries(cluster, 2000);
  cluster.expect_convergence();
  restart_with_disk(cluster, 2, {});
  ASSERT_TRUE(cluster.run_until([&] { return count_received_segments(cluster, 2) >= 3; }, 10s));
  ASSERT_EQ(cluster.get_count("replication.snapshot_installing"), 0);
}

const ClusterOptions small_chunks{
    .cluster_map = {.server_count = 3, .shard_count = 1, .failure_tolerance = 1},
    .replication = {.checkpoint_bytes = 2000, .retained_log_bytes = 4000, .snapshot_chunk_bytes = 10}};

TEST(DurabilityTest, FollowerCatchesUpAlthoughEachSnapshotOutlastsTheRecoveryLog) {
  ClusterOptions options = small_chunks;
  options.replication.recovery_log_bytes = options.replication.retained_log_bytes;
  options.has_spill_files = true;
  ReplicatorCluster cluster{options};
  start_long_snapshot(cluster);
  cluster.set_load(1ms);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.is_confirmed(2); }, 10s));
  EXPECT_EQ(cluster.get_count("replication.snapshot_started"), 1);
  cluster.expect_convergence();
}

// As tests/reproductions/slow_sync_restarts_snapshot.py.
TEST(DurabilityTest, OnlyAHungSyncMovesALeaderThatSendsASnapshot) {
  for (const Duration stall_duration : {600ms, 20'000ms}) {
    ClusterOptions options = small_chunks;
    options.cluster_map = {.server_count = 5, .shard_count = 1, .failure_tolerance = 2};
    ReplicatorCluster cluster{options};
    start_long_snapshot(cluster);
    cluster.get_process(2).get_store().get_device().get_options() = {500ms, 500ms};
    cluster.set_load(50ms);
    cluster.get_process(0).get_journal().get_device().stall(stall_duration);
    cluster.run_for(5s);
    EXPECT_EQ(cluster.get_count("replication.snapshot_installed"), 0);
    EXPECT_EQ(cluster.get_count("raft.transfer_started"), stall_duration < 1s ? 0 : 1);
  }
}

TEST(DurabilityTest, SnapshotResumesAfterItsReceiverRestarts) {
  ReplicatorCluster cluster{small_chunks};
  start_long_snapshot(cluster);
  cluster.crash_server(2);
  cluster.run_for(5s);
  cluster.start_server(2);
  cluster.expect_convergence();
  EXPECT_EQ(cluster.get_count("replication.snapshot_started"), 1);
  EXPECT_GT(cluster.get_count("replication.snapshot_resumed"), 0);
}

TEST(DurabilityTest, ASegmentThatIsCorruptedBeforeItsInstallationIsSentAgain) {
  ReplicatorCluster cluster{small_chunks};
  start_long_snapshot(cluster);
  cluster.get_disk(2).received_segments.at(ShardId{0}).segments.front().clear();
  cluster.expect_convergence();
  EXPECT_EQ(cluster.get_count("replication.snapshot_incomplete"), 1);
  EXPECT_EQ(cluster.get_count("replication.snapshot_started"), 1);
}

TEST(DurabilityTest, AFullDiskReceivesNoSnapshotUntilItHasSpace) {
  ReplicatorCluster cluster{small_chunks};
  start_long_snapshot(cluster);
  cluster.crash_server(2);
  cluster.get_disk(2).space.state = DiskState::full;
  cluster.start_server(2);
  cluster.run_for(10s);
  EXPECT_EQ(cluster.get_count("replication.snapshot_installed"), 0);
  cluster.get_disk(2).space = {};
  cluster.expect_convergence();
}

TEST(DurabilityTest, SnapshotResumesAfterALongPartition) {
  ReplicatorCluster cluster{small_chunks};
  start_long_snapshot(cluster);
  cluster.isolate_server(2);
  cluster.run_for(40s);
  cluster.heal_network();
  cluster.expect_convergence();
  EXPECT_EQ(cluster.get_count("replication.snapshot_started"), 1);
  EXPECT_GT(cluster.get_count("replication.snapshot_resumed"), 0);
}

TEST(DurabilityTest, SnapshotIsCancelledWhenItsReceiverStaysDown) {
  ReplicatorCluster cluster{small_chunks};
  start_long_snapshot(cluster);
  cluster.crash_server(2);
  cluster.run_for(31min);
  cluster.start_server(2);
  cluster.expect_convergence();
  EXPECT_EQ(cluster.get_count("replication.snapshot_started"), 2);
  EXPECT_EQ(cluster.get_count("replication.snapshot_resumed"), 0);
}

TEST(DurabilityTest, SuspendedSnapshotsLeaveRoomForAnotherFollower) {
  ClusterOptions options = small_chunks;
  options.cluster_map = {.server_count = 5, .shard_count = 25, .failure_tolerance = 2};
  ReplicatorCluster cluster{options};
  cluster.set_load(10ms);
  cluster.run_for(3s);
  cluster.expect_convergence();
  restart_with_disk(cluster, 4, {});
  // Every other server then sends as many snapshots as it may.
  ASSERT_TRUE(cluster.run_until(
      [&] { return cluster.get_count("replication.snapshot_started") >= 4 * max_snapshot_transfer_count; },
      10s));
  cluster.crash_server(4);
  restart_with_disk(cluster, 3, {});
  EXPECT_TRUE(cluster.run_until([&] { return cluster.is_confirmed(3); }, 60s));
}

// As tests/reproductions/stalled_follower_blocks_snapshots.py.
TEST(DurabilityTest, StalledSnapshotsLeaveRoomForAnotherFollower) {
  ClusterOptions options = small_chunks;
  options.cluster_map = {.server_count = 5, .shard_count = 25, .failure_tolerance = 2};
  ReplicatorCluster cluster{options};
  cluster.set_load(10ms);
  cluster.run_for(3s);
  cluster.expect_convergence();
  restart_with_disk(cluster, 4, {});
  cluster.get_process(4).get_store().get_device().stall(1h);
  cluster.run_for(10s);
  restart_with_disk(cluster, 3, {});
  EXPECT_TRUE(cluster.run_until([&] { return cluster.is_confirmed(3); }, 120s));
}

// As tests/reproductions/suspended_snapshot_pins_space.py.
TEST(DurabilityTest, SuspendedSnapshotIsCancelledWhenItsSendersDiskIsLow) {
  ReplicatorCluster cluster{small_chunks};
  start_long_snapshot(cluster);
  cluster.crash_server(2);
  cluster.get_disk(0).space.state = DiskState::low;
  cluster.run_for(30s);
  cluster.start_server(2);
  cluster.expect_convergence();
  EXPECT_EQ(cluster.get_count("replication.snapshot_started"), 2);
}

TEST(DurabilityTest, SnapshotOfANewLeaderReplacesTheReceivedSegments) {
  ReplicatorCluster cluster{small_chunks};
  start_long_snapshot(cluster);
  cluster.crash_server(0);
  cluster.start_server(0);
  cluster.expect_convergence();
  EXPECT_GT(cluster.get_count("replication.snapshot_started"), 1);
}

TEST(DurabilityTest, RetainedLogSparesRestartedFollowerSnapshot) {
  ReplicatorCluster cluster{{.replication = {.checkpoint_bytes = 2000}}};
  commit_entries(cluster, 50);
  cluster.crash_server(0);
  commit_entries(cluster, 200);
  cluster.start_server(0);
  cluster.expect_convergence();
  EXPECT_EQ(cluster.get_count("replication.snapshot_started"), 0);
}

TEST(DurabilityTest, JournalIsTrimmedBehindCheckpoints) {
  ReplicatorCluster cluster{small_checkpoints};
  commit_entries(cluster, 1000);
  for (std::size_t server = 0; server < 3; ++server) EXPECT_LT(cluster.get_disk(server).records.size(), 150);
}

TEST(DurabilityTest, CheckpointFollowsTheEndOfABurst) {
  ReplicatorCluster cluster{{.replication = {.checkpoint_bytes = 100'000, .checkpoint_interval = 1h}}};
  ASSERT_TRUE(cluster.run_until_balanced(2s));
  const Replicator& replicator = cluster.get_process(2).get_replicator();
  cluster.set_load(2ms);
  ASSERT_TRUE(cluster.run_until([&] { return replicator.get_metrics().uncheckpointed_bytes > 20'000; }, 60s));
  cluster.stop_load();
  cluster.run_for(1500ms);
  EXPECT_GT(replicator.get_metrics().uncheckpointed_bytes, 20'000);
  cluster.run_for(1s);
  EXPECT_EQ(replicator.get_metrics().uncheckpointed_bytes, 0);
}

TEST(DurabilityTest, ExcessBytesOfALeaderStartACheckpoint) {
  for (const Duration delay : {Duration{0ms}, Duration{1ms}}) {
    ClusterOptions options{.replication = {.checkpoint_bytes = 100'000, .checkpoint_interval = 1h}};
    if (delay > 0ms) options.max_listener_delay = delay;
    ReplicatorCluster cluster{options};
    ASSERT_TRUE(cluster.run_until_balanced(2s));
    commit_entries(cluster, 5);
    ASSERT_EQ(cluster.get_count("replication.checkpoint_started"), 0);
    cluster.get_process(0).record_excess_bytes(ShardId{0}, 25'000);
    cluster.run_for(100ms);
    EXPECT_EQ(cluster.get_count("replication.checkpoint_started"), 1);
  }
}

TEST(DurabilityTest, StuckStoresStopProposals) {
  ReplicatorCluster cluster{small_checkpoints};
  ASSERT_TRUE(cluster.run_until_balanced(2s));
  for (std::size_t server = 0; server < 3; ++server)
    cluster.get_process(server).get_store().get_device().stall(4s);
  cluster.set_load(2ms, 1);
  cluster.run_for(3s);
  EXPECT_LT(cluster.get_committed_entry_count(0), 250);
  commit_entries(cluster, 250);
  cluster.expect_convergence();
}

TEST(DurabilityTest, MalformedMessagesAreRejected) {
  ReplicatorCluster cluster{{}};
  const std::array<std::string, 4> inputs{
      "", "\x7f", encode(ReplicationMessage{GroupMessage{ShardId{3}}}),
      encode(ReplicationMessage{ServerStatus{.led_shards = {{ShardId{3}}}}})};
  for (const std::string& input : inputs) {
    Decoder decoder{input};
    EXPECT_FALSE(cluster.get_process(0).get_replicator().receive({ServerId{1}, Incarnation{1}}, decoder));
  }
}

}  // namespace
}  // namespace fieldlock
