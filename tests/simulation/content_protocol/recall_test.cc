#include "simulation/content_protocol/content_cluster.h"

namespace fieldlock::simulation {
namespace {

constexpr Duration margin = 200ms;
constexpr Duration release_timeout = ContentOptions{}.release_timeout;

class Recalls : public ContentCluster {
 protected:
  void SetUp() override {
    start_cluster();
    lease = create_file(add_mount(), "/f");
    run_in_loop(*lease.client, [this](ContentCalls& calls) { calls.add_open_file(lease.inode); });
  }

  LeaseRecall wait_for_recall() {
    std::vector<LeaseRecall>& recalls = lease.client->recalls;
    recalls.clear();
    EXPECT_TRUE(wait_until([&] { return !recalls.empty(); }));
    return recalls.at(0);
  }

  Duration measure_duration(const auto& outcome) {
    const Duration start_time = world.get_time();
    EXPECT_TRUE(wait_for_result(outcome));
    return world.get_time() - start_time;
  }

  Outcome<AnyReply> start_touch() {
    return start_request(*admin, SetTimes{.location = lease.inode, .mtime = {TimeUpdate::Kind::value, 7}});
  }

  HeldLease lease;
};

TEST_F(Recalls, ARecallIsPushedAndTheHoldersWritesComeFirst) {
  const Duration start_time = world.get_time();
  const auto truncation = start_request(*admin, SetSize{lease.inode, 3});
  const LeaseRecall recall = wait_for_recall();
  EXPECT_LT(world.get_time() - start_time, 10ms);
  EXPECT_EQ(recall, (LeaseRecall{lease.inode, 1, RecallKind::release, recall.recall_id}));
  EXPECT_EQ(send_step(lease, lease.make_write(0, "abcdef", true)), Status::ok);
  EXPECT_LT(measure_duration(truncation), 20ms);
  EXPECT_EQ(read_file(*admin, lease.inode), "abc");
  // The skipped generation shows the holder that another client has changed the file.
  EXPECT_EQ(acquire_lease(*lease.client, lease.inode).generation, 3U);
}

TEST_F(Recalls, ASilentHolderLosesItsLeaseAfterOneLeaseAndIsFenced) {
  lease.client->process.pause(10s);
  const Duration duration = measure_duration(start_step(*admin, lease.inode, AcquireLease{}));
  EXPECT_GE(duration, lease_duration);
  EXPECT_LT(duration, lease_duration + margin);
  EXPECT_EQ(send_step(lease, lease.make_write(0, make_bytes(1000))), Status::lock_lost);
  EXPECT_EQ(get_size_group(lease.inode).size, 0U);
}

TEST_F(Recalls, OutagesAloneEndNoLease) {
  cut_off_client(*lease.client);
  for (ServerProcess& server : servers) server.crash(true);
  for (ServerProcess& server : servers) server.start();
  world.run_for(2min);
  EXPECT_TRUE(call(*admin, FlushRequest{lease.inode}));
  // Nor does a conflicting call that has given up.
  admin->options.timeout = 500ms;
  EXPECT_FALSE(wait_for_result(start_touch()));
  world.run_for(10s);
  network.heal();
  EXPECT_EQ(send_step(lease, lease.make_write(0, "kept")), Status::ok);
}

TEST_F(Recalls, AHolderThatAnswersButNeverReleasesIsBounded) {
  const Duration start_time = world.get_time();
  const auto touch = start_touch();
  while (!touch->has_value() && world.get_time() - start_time < 2 * release_timeout)
    std::ignore = send_step(lease, lease.make_write(0, make_bytes(1000)));
  EXPECT_GE(world.get_time() - start_time, release_timeout);
  EXPECT_LT(world.get_time() - start_time, release_timeout + lease_duration + 1s);
}

TEST_F(Recalls, AStoreOutageDoesNotCountAgainstAnUploadingHolder) {
  bucket.faults.is_down = true;
  const auto touch = start_touch();
  world.run_for(3 * release_timeout);
  EXPECT_FALSE(touch->has_value());
  bucket.faults.is_down = false;
  world.run_for(release_timeout / 2);
  Publication publication = upload_block(lease, 0, make_bytes(50'000));
  publication.should_release = true;
  EXPECT_EQ(send_step(lease, publication), Status::ok);
  EXPECT_TRUE(wait_for_result(touch));
  EXPECT_EQ(get_size_group(lease.inode).mtime_ns, 7);
}

TEST_F(Recalls, APublicationThatWaitsForTheShardStopsTheHoldersTime) {
  // Only probes succeed.
  bucket.on_request = [this](const StoreRequest& request) {
    const auto* put = std::get_if<PutRequest>(&request);
    if (put != nullptr && put->count_bytes() > 1000) bucket.objects[put->name];
  };
  const auto write = start_step(*lease.client, lease.inode, lease.make_write(0, make_bytes(1000), true));
  const auto touch = start_touch();
  world.run_for(2 * release_timeout);
  EXPECT_FALSE(touch->has_value());
  bucket.on_request = nullptr;
  EXPECT_TRUE(wait_for_result(write));
  EXPECT_TRUE(wait_for_result(touch));
}

TEST_F(Recalls, ARecallFindsAnIdleHolderAfterItsServerHasFailed) {
  world.run_for(1min);
  servers[1].crash(true);
  world.run_for(3s);
  const auto touch = start_touch();
  wait_for_recall();
  world.run_for(2 * lease_duration);
  EXPECT_EQ(send_step(lease, lease.make_write(0, "kept", true)), Status::ok);
  EXPECT_TRUE(wait_for_result(touch));
}

TEST_F(Recalls, WaitersAcquireInTheirOrder) {
  std::vector<HeldLease> waiters;
  std::vector<Outcome<std::uint64_t>> outcomes;
  for (std::uint64_t generation = 2; generation < 7; ++generation) {
    waiters.push_back({&add_mount(), lease.inode, generation});
    outcomes.push_back(start_step(*waiters.back().client, lease.inode, AcquireLease{}));
    world.run_for(50ms);
  }
  for (std::size_t index = 0; index < waiters.size(); ++index) {
    EXPECT_EQ(wait_for_recall().generation, lease.generation);
    EXPECT_EQ(send_step(lease, ReleaseLease{lease.generation}), Status::ok);
    lease = waiters[index];
    EXPECT_EQ(wait_for_result(outcomes[index]).value(), lease.generation);
  }
}

TEST_F(Recalls, PausedWaitersAddNoLease) {
  lease.client->process.pause(1min);
  for (int index = 0; index < 4; ++index) {
    RawClient& waiter = add_mount();
    start_step(waiter, lease.inode, AcquireLease{});
    world.run_for(10ms);
    waiter.process.pause(1min);
  }
  EXPECT_LT(measure_duration(start_touch()), lease_duration + margin);
}

TEST_F(Recalls, TheHoldersOwnChangesAndOtherGroupsRecallNothing) {
  EXPECT_TRUE(execute(*lease.client, SetTimes{.location = lease.inode, .mtime = {TimeUpdate::Kind::now}}));
  EXPECT_TRUE(call(*lease.client, FlushRequest{lease.inode}));
  EXPECT_TRUE(execute(*admin, SetTimes{.location = lease.inode, .atime = {TimeUpdate::Kind::now}}));
  EXPECT_TRUE(execute(*admin, Chmod{lease.inode, 0600}));
  EXPECT_TRUE(execute(*admin, Rename{"/f", "/g"}));
  EXPECT_TRUE(execute(*admin, Unlink{"/g"}));
  EXPECT_EQ(get_probe_count("contents.recall_sent"), 0U);
  EXPECT_EQ(send_step(lease, lease.make_write(0, "kept")), Status::ok);
}

TEST_F(Recalls, AFlushAwaitsTheAnswerToItsOwnRecall) {
  const auto first = start_file_call(*admin, FlushRequest{lease.inode});
  const LeaseRecall first_recall = wait_for_recall();
  EXPECT_EQ(first_recall.kind, RecallKind::flush);
  const auto second = start_file_call(*admin, FlushRequest{lease.inode});
  const LeaseRecall second_recall = wait_for_recall();
  EXPECT_EQ(send_step(lease, lease.make_write(0, "ab")), Status::ok);
  EXPECT_TRUE(call(*lease.client, RecallAnswer{first_recall, true}));
  EXPECT_EQ(wait_for_result(first).value().size, 2U);
  EXPECT_EQ(send_step(lease, lease.make_write(2, "cd")), Status::ok);
  EXPECT_TRUE(call(*lease.client, RecallAnswer{second_recall, true}));
  EXPECT_EQ(wait_for_result(second).value().size, 4U);
}

TEST_F(Recalls, ReadersWaitOnceForAHolderThatCannotPublish) {
  bucket.faults.is_paused = true;
  const auto write = start_step(*lease.client, lease.inode, lease.make_write(0, make_bytes(1000)));
  EXPECT_LT(measure_duration(start_file_call(*admin, FlushRequest{lease.inode})), lease_duration + margin);
  EXPECT_LT(measure_duration(start_file_call(*admin, FlushRequest{lease.inode})), margin);
  bucket.faults.is_paused = false;
  EXPECT_TRUE(wait_for_result(write));
  EXPECT_TRUE(call(*lease.client, RecallAnswer{lease.client->recalls.back(), true}));
  EXPECT_GE(measure_duration(start_file_call(*admin, FlushRequest{lease.inode})),
            subtract_drift(lease_duration));
}

using OverloadedRecalls = ContentCluster;

TEST_F(OverloadedRecalls, AHolderAnswersWhileItsOtherCallsAreRefused) {
  NodeOptions options;
  options.session.max_calls_per_session = 1;
  start_cluster(options);
  HeldLease lease = create_file(add_mount(), "/f");
  bucket.faults.is_paused = true;
  const auto write = start_step(*lease.client, lease.inode, lease.make_write(0, make_bytes(1000), true));
  const auto truncation = start_request(*admin, SetSize{lease.inode, 3});
  world.run_for(3 * lease_duration);
  bucket.faults.is_paused = false;
  EXPECT_TRUE(wait_for_result(write));
  EXPECT_TRUE(wait_for_result(truncation));
}

}  // namespace
}  // namespace fieldlock::simulation
