#include "simulation/file_lock_scenario.h"

namespace fieldlock::simulation {
namespace {

using enum FileLockMode;

class FileLockOutageScenario : public FileLockScenario, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(ClockDrift, FileLockOutageScenario, testing::Bool());

TEST_P(FileLockOutageScenario, AHolderKeepsItsLockThroughOutagesAndWaitersKeepTheirOrder) {
  const bool has_clock_drift = GetParam();
  if (!has_clock_drift) {
    for (ClientProcess& client : cluster_.clients) client.remove_clock_drift();
  }
  ASSERT_EQ(try_lock(0, {}), Status::ok);
  std::vector<PendingStatus> waiters;
  for (std::size_t index = 1; index < 5; ++index) {
    waiters.push_back(start_lock(index, {}));
    // start_lock takes 100 ms. Drifting clocks diverge by up to 1% of this test's 180 s.
    if (has_clock_drift) cluster_.world.run_for(2s);
  }
  for (ServerProcess& server : cluster_.servers) {
    server.crash(true);
    cluster_.world.run_for(15s);
    server.start();
    ASSERT_TRUE(cluster_.wait_until_up());
  }
  for (ServerProcess& server : cluster_.servers) server.pause(30s);
  cluster_.world.run_for(45s);
  restart_servers(60s);
  cluster_.world.run_for(15s);
  EXPECT_EQ(confirm_locks(0), Status::ok);
  for (std::size_t index = 0; index < waiters.size(); ++index) {
    EXPECT_EQ(*waiters[index], std::nullopt);
    EXPECT_EQ(try_lock(index, {.mode = unlocked}), Status::ok);
    ASSERT_EQ(*waiters[index], Status::ok) << "waiter " << index;
  }
}

// See the script file_lock_order_after_failover.
TEST_F(FileLockScenario, WaitersKeepTheirOrderIfTheHolderUnlocksDuringAnOutage) {
  for (ClientProcess& client : cluster_.clients) client.remove_clock_drift();
  for (int round = 0; round < 8; ++round) {
    ASSERT_EQ(try_lock(0, {}), Status::ok);
    std::vector<PendingStatus> waiters;
    for (std::size_t index = 1; index < 5; ++index) waiters.push_back(start_lock(index, {}));
    for (ServerProcess& server : cluster_.servers) server.crash(true);
    start_lock(0, {.mode = unlocked});
    restart_servers(100ms);
    for (std::size_t index = 0; index < waiters.size(); ++index) {
      ASSERT_EQ(wait_for_status(waiters[index]), Status::ok) << "round " << round << ", waiter " << index;
      ASSERT_EQ(try_lock(index + 1, {.mode = unlocked}), Status::ok);
    }
  }
}

TEST_F(FileLockScenario, APausedHolderLosesItsLockAfterTheLease) {
  ASSERT_EQ(try_lock(0, {}), Status::ok);
  cluster_.clients[0].pause(12s);
  const PendingStatus waiter = start_lock(1, {});
  EXPECT_EQ(wait_for_status(waiter, 9700ms), std::nullopt);
  EXPECT_EQ(wait_for_status(waiter, 1s), Status::ok);
  EXPECT_EQ(confirm_locks(0), Status::lock_lost);
  EXPECT_EQ(try_lock(1, {.mode = unlocked}), Status::ok);
  EXPECT_EQ(try_lock(0, {}), Status::lock_lost);
  EXPECT_EQ(try_lock(0, {.mode = unlocked}), Status::lock_lost);
  EXPECT_EQ(try_lock(0, {}), Status::ok);
}

// See the script dead_file_lock_survives_elections.
TEST_F(FileLockScenario, RepeatedElectionsEndOnlyTheLockOfADeadHolder) {
  ASSERT_EQ(try_lock(0, {.length = 1}), Status::ok);
  ASSERT_EQ(try_lock(2, {.start = 1, .length = 1}), Status::ok);
  cluster_.clients[0].crash();
  const PendingStatus waiter = start_lock(1, {.length = 1});
  for (int index = 0; index < 6; ++index) {
    cluster_.world.run_for(3s);
    restart_servers(100ms);
  }
  EXPECT_EQ(wait_for_status(waiter), Status::ok);
  EXPECT_EQ(confirm_locks(2), Status::ok);
}

TEST_F(FileLockScenario, ARenewalRestoresTheWholeLeaseAtTheNextAuthority) {
  ASSERT_EQ(try_lock(0, {}), Status::ok);
  cluster_.clients[0].pause(8s);
  cluster_.world.run_for(8500ms);
  cluster_.clients[0].pause(30s);
  restart_servers(100ms);
  EXPECT_EQ(wait_for_status(start_lock(1, {}), 8s), std::nullopt);
}

TEST_F(FileLockScenario, ALeaseShrinksAfterTheGrantLeaseWasLowered) {
  for (ServerProcess& server : cluster_.servers) server.set_lease_duration(8s);
  restart_servers(2s);
  ASSERT_EQ(wait_for_status(start_lock(0, {}), 20s), Status::ok);
  for (ServerProcess& server : cluster_.servers) server.set_lease_duration(ClusterMap{}.lease_duration);
  restart_servers(8s);
  cluster_.world.run_for(60s);
  ASSERT_EQ(confirm_locks(0), Status::ok);
  cluster_.clients[0].pause(1h);
  EXPECT_EQ(wait_for_status(start_lock(1, {}), 11s), Status::ok);
}

// See the script lowered_lease_ends_confirmed_lock.
TEST_F(FileLockScenario, ALeaseKeepsItsConfirmedTimeAfterTheGrantLeaseWasLowered) {
  for (ServerProcess& server : cluster_.servers) server.set_lease_duration(30s);
  restart_servers(2s);
  ASSERT_EQ(wait_for_status(start_lock(0, {}), 60s), Status::ok);
  const Duration confirmed_end_time = cluster_.world.get_time() + 110s;
  cluster_.clients[0].pause(70s);
  for (ServerProcess& server : cluster_.servers) server.set_lease_duration(ClusterMap{}.lease_duration);
  restart_servers(0s);
  cluster_.world.run_for(75s);
  cluster_.clients[0].pause(1h);
  EXPECT_EQ(wait_for_status(start_lock(1, {}), 120s), Status::ok);
  EXPECT_GE(cluster_.world.get_time(), confirmed_end_time);
}

TEST_F(FileLockScenario, ALeaseEndsInSlicesAndStaysEndedAtTheNextAuthority) {
  ASSERT_EQ(try_lock(0, {.length = 1}), Status::ok);
  for (std::uint64_t owner = 1; owner < 8; ++owner)
    ASSERT_EQ(try_lock(0, {.start = owner, .length = 1, .owner = owner}), Status::ok);
  // The slow loop replicates the first slices, and crashes before the last one.
  ServerProcess* authority = nullptr;
  for (ServerProcess& server : cluster_.servers) {
    server.set_probe_observer([&](ServerProcess& observed, std::string_view probe) {
      if (probe != "file_lock.lease_partly_erased" || authority != nullptr) return;
      authority = &observed;
      observed.set_cpu_cost({.per_iteration = 15ms});
    });
  }
  cluster_.clients[0].pause(12s);
  const PendingStatus waiter = start_lock(2, {.length = 1});
  ASSERT_TRUE(cluster_.world.run_until([&] { return authority != nullptr; }, 11s));
  cluster_.world.run_for(50ms);
  authority->crash(false);
  EXPECT_LT(cluster_.world.get_counters().get("file_lock.lease_partly_erased"), 7);
  cluster_.world.run_for(2s);
  EXPECT_EQ(confirm_locks(0), Status::lock_lost);
  EXPECT_EQ(try_lock(1, {.start = 1}), Status::ok);
  EXPECT_EQ(wait_for_status(waiter), Status::ok);
}

TEST_F(FileLockScenario, ClosingASessionReleasesItsLocks) {
  ASSERT_EQ(try_lock(0, {}), Status::ok);
  const PendingStatus closed_waiter = start_lock(1, {});
  const PendingStatus waiter = start_lock(2, {});
  cluster_.clients[1].close();
  EXPECT_EQ(wait_for_status(closed_waiter), Status::busy);
  cluster_.clients[0].close();
  EXPECT_EQ(wait_for_status(waiter, 100ms), Status::ok);
}

TEST_F(FileLockScenario, CancelledAndDeadWaitersLeaveTheQueue) {
  ASSERT_EQ(try_lock(0, {}), Status::ok);
  const PendingStatus cancelled = start_lock(1, {});
  start_call(1, [this](auto& locks, const auto& /*callback*/) { locks.cancel_wait(last_call_id_); });
  EXPECT_EQ(*cancelled, Status::busy);
  start_lock(2, {});
  cluster_.clients[2].crash();
  const PendingStatus waiter = start_lock(3, {});
  ASSERT_EQ(try_lock(0, {.mode = unlocked}), Status::ok);
  EXPECT_EQ(wait_for_status(waiter, 1300ms), Status::ok);
}

// The reproduction restarted_lock_wait_starves.
TEST_F(FileLockScenario, ARepeatedWaitKeepsItsPositionOnlyDirectlyAfterItsCancellation) {
  ASSERT_EQ(try_lock(0, {}), Status::ok);
  start_lock(1, {});
  cancel_wait(1, last_call_id_);
  start_lock(2, {});
  const std::uint64_t restarted_call_id = last_call_id_;
  const PendingStatus later_waiter = start_lock(3, {});
  cluster_.world.run_for(1s);
  const PendingStatus late_repeat = start_lock(1, {});
  cancel_wait(2, restarted_call_id);
  const PendingStatus restarted_waiter = start_lock(2, {});
  ASSERT_EQ(try_lock(0, {.mode = unlocked}), Status::ok);
  ASSERT_EQ(wait_for_status(restarted_waiter), Status::ok);
  ASSERT_EQ(try_lock(2, {.mode = unlocked}), Status::ok);
  EXPECT_EQ(wait_for_status(later_waiter), Status::ok);
  EXPECT_EQ(*late_repeat, std::nullopt);
}

// The reproduction false_edeadlk_after_eintr.
TEST_F(FileLockScenario, ACancelledWaitHasLeftTheQueueWhenItReturns) {
  for (std::size_t index = 0; index < 2; ++index)
    ASSERT_EQ(try_lock(index, {.start = index, .length = 1}), Status::ok);
  ClientProcess& client = cluster_.clients[0];
  const PendingStatus cancelled =
      start_call(0, [&, call_id = ++last_call_id_](auto& locks, const auto& callback) {
        locks.set_lock(call_id, {.inode = inode_, .start = 1, .length = 1}, /*should_wait=*/true, {},
                       [&client, callback](Result<void> result) {
                         client.pause(2s);
                         callback(result);
                       });
      });
  // The cancellation must wait for the batch of another owner.
  client.run_after(0s, [&client, lock = FileLock{.inode = inode_, .start = 2, .owner = 1}] {
    client.get_file_locks().set_lock(UINT64_MAX, lock, /*should_wait=*/false, {}, [](auto /*result*/) {});
  });
  client.run_after(10us,
                   [&client, call_id = last_call_id_] { client.get_file_locks().cancel_wait(call_id); });
  ASSERT_EQ(wait_for_status(cancelled), Status::busy);
  EXPECT_EQ(wait_for_status(start_lock(1, {.start = 0, .length = 1}), 1s), std::nullopt);
}

TEST_F(FileLockScenario, AReaderWaitsBehindAWriterButNotForever) {
  ASSERT_EQ(try_lock(0, {.mode = shared}), Status::ok);
  const PendingStatus writer = start_lock(1, {});
  const PendingStatus overtaking_reader = start_lock(2, {.mode = shared});
  EXPECT_EQ(wait_for_status(overtaking_reader, 9s), std::nullopt);
  EXPECT_EQ(wait_for_status(overtaking_reader, 2s), Status::ok);
  const PendingStatus later_reader = start_lock(3, {.mode = shared});
  for (const std::size_t index : {0, 2}) ASSERT_EQ(try_lock(index, {.mode = unlocked}), Status::ok);
  EXPECT_EQ(*writer, Status::ok);
  EXPECT_EQ(*later_reader, std::nullopt);
  ASSERT_EQ(try_lock(1, {.mode = shared}), Status::ok);
  EXPECT_EQ(*later_reader, Status::ok);
}

TEST_F(FileLockScenario, ACycleOfThreeOwnersIsADeadlock) {
  for (std::size_t index = 0; index < 3; ++index)
    ASSERT_EQ(try_lock(index, {.start = index, .length = 1}), Status::ok);
  const PendingStatus first = start_lock(0, {.start = 1, .length = 1});
  const PendingStatus second = start_lock(1, {.start = 2, .length = 1});
  EXPECT_EQ(*start_lock(2, {.start = 0, .length = 1}), Status::deadlock);
  ASSERT_EQ(try_lock(2, {.mode = unlocked}), Status::ok);
  EXPECT_EQ(*second, Status::ok);
  EXPECT_EQ(*first, std::nullopt);
}

TEST_F(FileLockScenario, AWaitThatTimedOutCausesNoDeadlock) {
  for (std::size_t index = 0; index < 2; ++index)
    ASSERT_EQ(try_lock(index, {.start = index, .length = 1}), Status::ok);
  leave_stale_waiter(0, {.inode = inode_, .start = 1, .length = 1});
  const PendingStatus waiter = start_lock(1, {.start = 0, .length = 1});
  EXPECT_EQ(wait_for_status(waiter), std::nullopt);
  cluster_.network.heal();
  ASSERT_EQ(try_lock(0, {.mode = unlocked}), Status::ok);
  EXPECT_EQ(wait_for_status(waiter), Status::ok);
}

// See the script lock_deadlock_across_files.
TEST_F(FileLockScenario, ACycleAcrossFilesHasOneVictim) {
  constexpr std::size_t count = 4;
  std::vector<FileLock> locks;
  for (std::size_t index = 0; index < count; ++index)
    ASSERT_EQ(try_lock(index, locks.emplace_back(create_mounted_file(index))), Status::ok);
  std::vector<PendingStatus> waiters;
  for (std::size_t index = 0; index + 1 < count; ++index)
    waiters.push_back(start_lock(index, locks[index + 1]));
  const auto count_ended = [&] {
    return std::ranges::count_if(waiters, [](const PendingStatus& status) { return status->has_value(); });
  };
  // A chain is no deadlock, and a new authority learns of its waits again.
  restart_servers(1s);
  cluster_.world.run_for(10s);
  ASSERT_EQ(count_ended(), 0);
  waiters.push_back(start_lock(count - 1, locks[0]));
  ASSERT_TRUE(cluster_.world.run_until([&] { return count_ended() != 0; }, 17s));
  cluster_.world.run_for(10s);
  ASSERT_EQ(count_ended(), 1);
  // The clients' wall clocks select it.
  std::size_t victim = 0;
  while (!*waiters[victim]) ++victim;
  EXPECT_EQ(*waiters[victim], Status::deadlock);
  ASSERT_EQ(try_lock(victim, {.inode = locks[victim].inode, .mode = unlocked}), Status::ok);
  EXPECT_EQ(wait_for_status(waiters[(victim + count - 1) % count]), Status::ok);
}

TEST_F(FileLockScenario, AWaitThatTimedOutCausesNoDeadlockAcrossFiles) {
  // Only the client with the later wall clock searches this cycle.
  for (std::size_t stale_index = 0; stale_index < 2; ++stale_index) {
    std::vector<FileLock> locks;
    for (std::size_t index = 0; index < 2; ++index)
      ASSERT_EQ(try_lock(index, locks.emplace_back(create_mounted_file((2 * stale_index) + index))),
                Status::ok);
    leave_stale_waiter(stale_index, locks[1 - stale_index]);
    // The lease of the other client ends.
    EXPECT_EQ(wait_for_status(start_lock(1 - stale_index, locks[stale_index]), 15s), Status::ok);
    cluster_.network.heal();
    cluster_.world.run_for(5s);
  }
}

// See the script closed_ofd_lock_gives_false_edeadlk.
TEST_F(FileLockScenario, AClosedDescriptionCausesNoDeadlockAcrossFiles) {
  std::vector<FileLock> locks;
  for (std::size_t index = 0; index < 2; ++index)
    ASSERT_EQ(try_lock(index, locks.emplace_back(create_mounted_file(index))), Status::ok);
  start_call(0, [&](auto& client, const auto& callback) {
    client.announce_release({locks[0].inode}, {}, callback);
  });
  const PendingStatus first = start_lock(0, locks[1]);
  EXPECT_EQ(wait_for_status(start_lock(1, locks[0]), 10s), std::nullopt);
  EXPECT_EQ(*first, std::nullopt);
}

// See the script signals_hide_deadlock_in_one_file.
TEST_F(FileLockScenario, AWaitThatKeepsBeingCancelledFindsItsDeadlock) {
  for (std::size_t index = 0; index < 2; ++index)
    ASSERT_EQ(try_lock(index, {.start = index, .length = 1}), Status::ok);
  start_lock(0, {.start = 1, .length = 1});
  std::optional<Status> status = Status::busy;
  for (int count = 0; count < 50 && status == Status::busy; ++count) {
    status =
        wait_for_status(start_call(1, [this, call_id = ++last_call_id_](auto& locks, const auto& callback) {
          locks.set_lock(call_id, {.inode = inode_, .length = 1}, /*should_wait=*/true, {}, callback);
          cluster_.clients[1].run_after(10us, [&locks, call_id] { locks.cancel_wait(call_id); });
        }));
  }
  EXPECT_EQ(status, Status::deadlock);
}

TEST_F(FileLockScenario, ACycleAcrossFilesIsNoDeadlockAmongLibraryOwners) {
  std::vector<FileLock> locks;
  for (std::size_t index = 0; index < 2; ++index)
    ASSERT_EQ(try_lock(index, locks.emplace_back(create_mounted_file(index).inode)), Status::ok);
  const PendingStatus first = start_lock(0, locks[1]);
  EXPECT_EQ(wait_for_status(start_lock(1, locks[0]), 10s), std::nullopt);
  EXPECT_EQ(*first, std::nullopt);
}

TEST_F(FileLockScenario, RefusesInvalidForbiddenAndExcessiveRanges) {
  EXPECT_EQ(try_lock(0, {.start = 2, .length = lock_offset_end - 1}), Status::invalid_argument);
  EXPECT_EQ(try_lock(0, {.length = 1, .kind = FileLockKind::flock}), Status::invalid_argument);
  EXPECT_EQ(try_lock(0, {}, /*uid=*/1000), Status::access_denied);
  for (std::uint64_t index = 0; index <= 8; ++index) {
    EXPECT_EQ(try_lock(0, {.mode = shared, .start = 2 * index, .length = 1}, /*uid=*/1000),
              index < 8 ? Status::ok : Status::no_locks);
  }
  EXPECT_EQ(try_lock(0, {.mode = unlocked}), Status::ok);
  EXPECT_EQ(try_lock(0, {}), Status::ok);
}

}  // namespace
}  // namespace fieldlock::simulation
