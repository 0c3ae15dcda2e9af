// When a lock lease ends, and what its fence then refuses.

#include "simulation/file_lock_scenario.h"

namespace fieldlock::simulation {
namespace {

using enum FileLockMode;

/// Above the lock lease.
constexpr Duration overdue_delay = 12s;

class LockFenceScenario : public FileLockScenario {
 protected:
  void SetUp() override {
    cluster_.options.authority.file_locks.lost_lease_capacity = 2;
    cluster_.options.authority.file_locks.max_overdue_duration = 60s;
    FileLockScenario::SetUp();
  }

  /// Takes `lock` as a mount does, and returns its fence.
  LockFence acquire_fence(std::size_t client_index, FileLock lock = {}) {
    lock.inode = inode_;
    lock.is_open = true;
    EXPECT_EQ(try_lock(client_index, lock), Status::ok);
    return cluster_.clients[client_index].get_file_locks().get_lock_fence(lock).value();
  }
  /// Client 1 takes the lock of a paused client 0, and both unlock. Returns the fence of client 0.
  LockFence lose_lock() {
    const LockFence fence = acquire_fence(0, {.length = 1});
    cluster_.clients[0].pause(overdue_delay + 1s);
    cluster_.world.run_for(overdue_delay);
    EXPECT_EQ(try_lock(1, {.length = 1}), Status::ok);
    EXPECT_EQ(try_lock(1, {.mode = unlocked}), Status::ok);
    EXPECT_EQ(try_lock(0, {.mode = unlocked}), Status::lock_lost);
    return fence;
  }
  PendingStatus start_request(std::size_t client_index, AnyRequest request,
                              std::vector<LockFence> fences = {}) {
    auto status = std::make_shared<std::optional<Status>>();
    ClientProcess& client = cluster_.clients[client_index];
    client.run_after(0s, [&client, status, request = std::move(request), fences = std::move(fences)] {
      client.execute(request, {.lock_fences = fences}, [status](const HistoryRecord& record) {
        *status = record.result ? Status::ok : record.result.error().status;
      });
    });
    return status;
  }
  std::optional<Status> run_request(AnyRequest request, std::vector<LockFence> fences = {},
                                    std::size_t client_index = 4) {
    return wait_for_status(start_request(client_index, std::move(request), std::move(fences)), 30s);
  }
  std::optional<Status> change_mode(const LockFence& fence) {
    return run_request(Chmod{inode_, 0644}, {fence});
  }
  /// Returns the path of a new directory on the shard that follows that of /file by `shard_offset`.
  std::string make_directory(std::uint32_t shard_offset) {
    while (true) {
      std::string path = fmt::format("/{}", ++directory_count_);
      const auto reply = cluster_.execute(cluster_.clients[4], Mkdir{path}).result.value();
      if (get_home_shard(std::get<InodeReply>(reply).inode) == ShardId(get_shard_index(shard_offset)))
        return path;
    }
  }
  [[nodiscard]] std::uint32_t get_shard_index(std::uint32_t shard_offset) const {
    return (std::to_underlying(get_home_shard(inode_)) + shard_offset) % 3;
  }

  int directory_count_ = 0;
};

TEST_F(LockFenceScenario, AnOutageOfTheHolderLosesNoLockWithoutAConflict) {
  const LockFence fence = acquire_fence(0, {.length = 1});
  cluster_.clients[0].pause(50s);
  cluster_.world.run_for(overdue_delay);
  EXPECT_EQ(try_lock(1, {.start = 1, .length = 1}), Status::ok);
  EXPECT_EQ(wait_for_status(start_lock(2, {.start = 1, .length = 1})), std::nullopt);
  EXPECT_EQ(try_lock(3, {.kind = FileLockKind::flock}), Status::ok);
  EXPECT_EQ(try_lock(3, {.length = 1}, /*uid=*/1000), Status::access_denied);
  const auto list_locks = [this](auto& locks, const auto& callback) {
    locks.query_locks({inode_, unlocked}, {}, callback);
  };
  EXPECT_EQ(wait_for_status(start_call(3, list_locks)), Status::ok);
  restart_servers(1s);
  EXPECT_EQ(change_mode(fence), Status::ok);
  cluster_.world.run_for(40s);
  EXPECT_EQ(confirm_locks(0), Status::ok);
  EXPECT_EQ(change_mode(fence), Status::ok);
  EXPECT_EQ(try_lock(3, {.length = 1}), Status::busy);
}

TEST_F(LockFenceScenario, OneConflictingCallEndsAllOverdueLeasesThatBlockIt) {
  const std::array fences{acquire_fence(0, {.mode = shared}), acquire_fence(1, {.mode = shared})};
  const LockFence healthy_fence = acquire_fence(2, {.mode = shared});
  for (const std::size_t index : {0, 1}) cluster_.clients[index].pause(1h);
  cluster_.world.run_for(overdue_delay);
  const PendingStatus waiter = start_lock(3, {});
  for (const LockFence& fence : fences) EXPECT_EQ(change_mode(fence), Status::no_locks);
  EXPECT_EQ(change_mode(healthy_fence), Status::ok);
  ASSERT_EQ(try_lock(2, {.mode = unlocked}), Status::ok);
  EXPECT_EQ(*waiter, Status::ok);
}

TEST_F(LockFenceScenario, AConflictingQueryEndsAnOverdueLease) {
  const LockFence fence = acquire_fence(0);
  cluster_.clients[0].pause(1h);
  cluster_.world.run_for(overdue_delay);
  std::optional<std::size_t> holder_count;
  start_call(1, [&](auto& locks, const auto& /*callback*/) {
    locks.query_locks({inode_}, {},
                      [&](Result<FileLockReport> report) { holder_count = report->holders.size(); });
  });
  EXPECT_EQ(holder_count, 0);
  EXPECT_EQ(change_mode(fence), Status::no_locks);
}

TEST_F(LockFenceScenario, AnOverdueLeaseEndsAfterItsMaximumDuration) {
  const LockFence fence = acquire_fence(0);
  cluster_.clients[0].crash();
  cluster_.world.run_for(65s);
  EXPECT_EQ(change_mode(fence), Status::ok);
  cluster_.world.run_for(10s);
  EXPECT_EQ(change_mode(fence), Status::no_locks);
}

TEST_F(LockFenceScenario, ALostLockRefusesMutationsOnEveryShard) {
  const LockFence valid_fence = acquire_fence(2, {.start = 1});
  const LockFence lost_fence = lose_lock();
  restart_servers(1s);
  for (std::uint32_t shard_offset = 0; shard_offset < 3; ++shard_offset) {
    const std::string directory = make_directory(shard_offset);
    const std::string path = directory + "/journal";
    const std::string other_path = make_directory(shard_offset + 1) + "/journal";
    // Each request fails if the refused copy before it has applied, or the last one has not.
    const std::vector<AnyRequest> requests{Create{path},    SetSize{path, 10},        Link{path, other_path},
                                           Unlink{path},    Rename{other_path, path}, Unlink{path},
                                           Rmdir{directory}};
    for (const AnyRequest& request : requests) {
      EXPECT_EQ(run_request(request, {valid_fence, lost_fence}), Status::no_locks) << request.index();
      EXPECT_EQ(run_request(request, {valid_fence, valid_fence}), Status::ok) << request.index();
    }
  }
  EXPECT_EQ(run_request(Stat{inode_}, {lost_fence}), Status::ok);
  EXPECT_EQ(run_request(Unlock{inode_, Groups::size}, {lost_fence}), Status::ok);
}

TEST_F(LockFenceScenario, AFenceStaysValidAfterAnUnlock) {
  const LockFence first_fence = acquire_fence(0);
  ASSERT_EQ(try_lock(0, {.mode = unlocked}), Status::ok);
  EXPECT_EQ(acquire_fence(0), first_fence);
  ASSERT_EQ(try_lock(0, {.mode = unlocked}), Status::ok);
  cluster_.world.run_for(overdue_delay);
  EXPECT_NE(lose_lock(), first_fence);
  EXPECT_EQ(change_mode(first_fence), Status::ok);
}

TEST_F(LockFenceScenario, ALeaseStaysLostAfterItsRowIsEvicted) {
  const LockFence held_fence = acquire_fence(2, {.start = 1});
  const std::array lost_fences{lose_lock(), lose_lock(), lose_lock()};
  restart_servers(1s);
  for (const LockFence& fence : lost_fences) EXPECT_EQ(change_mode(fence), Status::no_locks);
  EXPECT_EQ(change_mode(held_fence), Status::ok);
}

TEST_F(LockFenceScenario, ALibrarySessionIsFencedUntilItUnlocksItsLostRanges) {
  ASSERT_EQ(try_lock(0, {}), Status::ok);
  const std::string path = make_directory(1) + "/output";
  EXPECT_EQ(run_request(Create{path}, {}, 0), Status::ok);
  cluster_.clients[0].pause(overdue_delay);
  ASSERT_EQ(wait_for_status(start_lock(1, {}), overdue_delay), Status::ok);
  EXPECT_EQ(run_request(Unlink{path}, {}, 0), Status::no_locks);
  ASSERT_EQ(confirm_locks(0), Status::lock_lost);
  EXPECT_EQ(run_request(Unlink{path}, {}, 0), Status::no_locks);
  ASSERT_EQ(try_lock(0, {.mode = unlocked}), Status::lock_lost);
  EXPECT_EQ(run_request(Unlink{path}, {}, 0), Status::ok);
}

TEST_F(LockFenceScenario, AnUnlockWhoseAnswerIsLostInAnOutageReportsNoLoss) {
  const LockFence fence = acquire_fence(0);
  ClientProcess& client = cluster_.clients[0];
  for (Network::Host host = 0; host < 3; ++host) cluster_.network.block(host, client.get_host());
  const PendingStatus unlock = start_lock(0, {.mode = unlocked});
  for (Network::Host host = 0; host < 3; ++host) cluster_.network.block(client.get_host(), host);
  ASSERT_EQ(try_lock(1, {}), Status::ok);
  cluster_.world.run_for(overdue_delay);
  ASSERT_EQ(*unlock, std::nullopt);
  cluster_.network.heal();
  EXPECT_EQ(wait_for_status(unlock, 30s), Status::ok);
  EXPECT_EQ(change_mode(fence), Status::ok);
}

TEST_F(LockFenceScenario, TheNextHolderWaitsForATransactionThatHasPassedTheFence) {
  const std::string source = make_directory(1) + "/journal";
  const std::string destination = make_directory(2) + "/journal";
  ASSERT_EQ(run_request(Create{source}), Status::ok);
  const LockFence fence = acquire_fence(3);
  cluster_.clients[3].pause(1h);
  cluster_.world.run_for(overdue_delay);
  // Client i has server i, which leads shard i. The lock's shard prepares, and the destination's does not.
  const std::uint32_t coordinator_index = get_shard_index(1);
  const std::uint32_t participant_index = get_shard_index(2);
  ASSERT_EQ(run_request(Rename{source, destination}, {}, coordinator_index), Status::ok);
  ASSERT_EQ(run_request(Rename{destination, source}, {}, coordinator_index), Status::ok);
  cluster_.world.run_for(100ms);
  cluster_.network.block(coordinator_index, participant_index);
  const PendingStatus rename = start_request(coordinator_index, Rename{source, destination}, {fence});
  cluster_.world.run_for(20ms);
  ASSERT_EQ(*rename, std::nullopt);

  ASSERT_EQ(wait_for_status(start_lock(get_shard_index(0), {}), 30s), Status::ok);
  const std::optional<Status> first_stat = run_request(Stat{destination}, {}, participant_index);
  cluster_.network.heal();
  EXPECT_EQ(wait_for_status(rename, 30s), first_stat == Status::ok ? Status::ok : Status::no_locks);
  EXPECT_EQ(cluster_.world.get_counters().get("file_lock.lease_pinned"), 1);
}

TEST_F(LockFenceScenario, RefusesInvalidFences) {
  EXPECT_EQ(change_mode({.shard = 3, .lease = 1}), Status::invalid_argument);
  std::vector<LockFence> fences;
  for (std::uint64_t lease = 0; lease < max_lock_fence_count; ++lease)
    fences.push_back({static_cast<std::uint32_t>(lease % 3), lease});
  EXPECT_EQ(run_request(Chmod{inode_, 0600}, fences), Status::ok);
  fences.push_back({.lease = max_lock_fence_count});
  EXPECT_EQ(run_request(Chmod{inode_, 0600}, fences), Status::invalid_argument);
}

}  // namespace
}  // namespace fieldlock::simulation
