#pragma once

#include <gtest/gtest.h>

#include <memory>
#include <optional>

#include "client/file_lock_client.h"
#include "common/base/check.h"
#include "simulation/directed_cluster.h"

namespace fieldlock::simulation {

/// Three servers, five clients and the file /file.
class FileLockScenario : public testing::Test {
 protected:
  /// Empty until the call ends.
  using PendingStatus = std::shared_ptr<std::optional<Status>>;

  void SetUp() override {
    cluster_.options.cluster_map = {.server_count = 3, .shard_count = 3, .failure_tolerance = 1};
    cluster_.options.authority.file_locks.max_client_range_count = 8;
    cluster_.options.authority.file_locks.slice_lock_count = 1;
    ASSERT_TRUE(cluster_.start_servers());
    for (int index = 0; index < 5; ++index) cluster_.add_client(static_cast<ServerId>(index % 3));
    inode_ =
        std::get<InodeReply>(cluster_.execute(cluster_.clients[0], Create{"/file"}).result.value()).inode;
  }

  PendingStatus start_call(std::size_t client_index, auto start) {
    auto status = std::make_shared<std::optional<Status>>();
    ClientProcess& client = cluster_.clients[client_index];
    client.run_after(0s, [&client, status, start] {
      start(client.get_file_locks(),
            [status](auto result) { *status = result ? Status::ok : result.error().status; });
    });
    cluster_.world.run_for(100ms);
    return status;
  }
  PendingStatus start_lock(std::size_t client_index, FileLock lock, bool should_wait = true,
                           std::uint32_t uid = 0) {
    if (lock.inode == InodeId{}) lock.inode = inode_;
    return start_call(client_index, [=, call_id = ++last_call_id_](auto& locks, const auto& callback) {
      locks.set_lock(call_id, lock, should_wait, {{uid}, 1h}, callback);
    });
  }
  std::optional<Status> wait_for_status(const PendingStatus& status, Duration timeout = 3s) {
    cluster_.world.run_until([&] { return status->has_value(); }, timeout);
    return *status;
  }
  std::optional<Status> try_lock(std::size_t client_index, const FileLock& lock, std::uint32_t uid = 0) {
    return wait_for_status(start_lock(client_index, lock, /*should_wait=*/false, uid));
  }
  std::optional<Status> confirm_locks(std::size_t client_index) {
    return wait_for_status(start_call(client_index, [this](auto& locks, const auto& callback) {
      locks.confirm_locks({inode_}, TimePoint::min(), {}, callback);
    }));
  }
  void cancel_wait(std::size_t client_index, std::uint64_t call_id) {
    start_call(client_index,
               [call_id](auto& locks, const auto& /*callback*/) { locks.cancel_wait(call_id); });
  }
  /// Returns a lock of a mount on a new file. Consecutive files are on different shards.
  FileLock create_mounted_file(std::size_t index) {
    EXPECT_TRUE(cluster_.execute(cluster_.clients[0], Mkdir{fmt::format("/{}", index), 0755, 4}).result);
    for (int attempt = 0; attempt < 100; ++attempt) {
      const Create request{fmt::format("/{}/{}", index, attempt)};
      const InodeId inode =
          std::get<InodeReply>(cluster_.execute(cluster_.clients[0], request).result.value()).inode;
      if (get_home_shard(inode) == static_cast<ShardId>(index % 3)) return {.inode = inode, .is_open = true};
    }
    abort_with_message("each shard has a fragment");
  }
  /// Starts a wait whose client is cut off at its timeout, before it can leave the queue.
  void leave_stale_waiter(std::size_t client_index, const FileLock& lock) {
    ClientProcess& client = cluster_.clients[client_index];
    const PendingStatus status =
        start_call(client_index, [&, call_id = ++last_call_id_](auto& locks, const auto& callback) {
          locks.set_lock(call_id, lock, /*should_wait=*/true, {{}, 1s}, [&, callback](Result<void> result) {
            for (Network::Host host = 0; host < 3; ++host) cluster_.network.block(client.get_host(), host);
            callback(result);
          });
        });
    ASSERT_EQ(wait_for_status(status), Status::busy);
  }
  void restart_servers(Duration outage) {
    for (ServerProcess& server : cluster_.servers) server.crash(true);
    cluster_.world.run_for(outage);
    for (ServerProcess& server : cluster_.servers) server.start();
    ASSERT_TRUE(cluster_.wait_until_up());
  }

  DirectedCluster cluster_;
  InodeId inode_{};
  std::uint64_t last_call_id_ = 0;
};

}  // namespace fieldlock::simulation
