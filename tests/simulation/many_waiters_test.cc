// Tens of thousands of mutations whose waits end together. See the scripts lock_waiter_queue_stalls_shard,
// waiting_xattr_writes_memory and waiting_xattr_writes_exhaust_memory.

#include <gtest/gtest.h>
#include <malloc.h>

#include "simulation/directed_cluster.h"

namespace fieldlock::simulation {
namespace {

constexpr std::size_t waiter_count = 30'000;
constexpr std::size_t session_count = 10;
/// The work queue starts 256 mutations in an iteration, and a slice resumes about as many.
constexpr std::uint64_t max_iteration_mutation_count = 1000;

/// Returns 0 under a sanitizer, which replaces the allocator.
std::size_t get_heap_bytes() {
  const struct mallinfo2 info = mallinfo2();
  return info.uordblks + info.hblkhd;
}

class ManyWaitersTest : public testing::Test, public DirectedCluster {
 protected:
  void SetUp() override {
    options.cluster_map = {3, 3, 1};
    options.cluster_map.lease_duration = 6s;
    ASSERT_TRUE(start_servers());
    file = std::get<InodeReply>(execute(add_client(), Create{"/f", 0666}).result.value()).inode;
  }

  /// Lets a client cache `groups` of the file, or lock them, and kills it.
  void add_dead_holder(Groups groups, bool is_lock) {
    ClientProcess& holder = add_client(ServerId{2});
    if (is_lock) {
      ASSERT_TRUE(execute(holder, Lock{file, groups}).result);
    } else {
      world.run_for(1s);
      for (int index = 0; index < 3; ++index) execute(holder, Stat{file, groups});
      ASSERT_TRUE(std::get<StatReply>(execute(holder, Stat{file, groups}).result.value()).is_cached);
    }
    holder.crash();
  }

  void send_calls(std::size_t call_count, const std::function<AnyRequest(std::size_t)>& make_request) {
    for (std::size_t session = 0; session < session_count; ++session) {
      ClientProcess& client = add_client(ServerId{1});
      client.run_after(0s, [=, this, &client] {
        for (std::size_t index = session; index < call_count; index += session_count) {
          client.execute(make_request(index), {{}, 600s}, [this](const HistoryRecord& record) {
            ++(record.result ? success_count : failure_count);
          });
        }
      });
    }
  }

  /// Returns when all calls wait, halfway through a lease.
  void start_calls(std::size_t call_count, const std::function<AnyRequest(std::size_t)>& make_request) {
    send_calls(call_count, make_request);
    world.run_for(options.cluster_map.lease_duration / 2);
    ASSERT_EQ(success_count + failure_count, 0);
    for (ServerProcess& server : servers) server.take_work_peaks();
  }

  void expect_paced_successes(std::size_t call_count, std::uint64_t max_mutation_count) {
    EXPECT_TRUE(world.run_until([&] { return success_count + failure_count == call_count; }, 120s));
    EXPECT_EQ(success_count, call_count);
    for (ServerProcess& server : servers)
      EXPECT_LE(server.take_work_peaks().mutation_count, max_mutation_count);
  }

  void run_truncates() {
    start_calls(waiter_count, [this](std::size_t index) { return SetSize{file, index}; });
    expect_paced_successes(waiter_count, max_iteration_mutation_count);
  }

  /// Each write changes one byte of a row of 480 KiB.
  void run_xattr_writes(bool is_lock) {
    constexpr std::size_t write_count = 400;
    constexpr std::size_t value_bytes = 60 << 10;
    for (int index = 0; index < 8; ++index) {
      const SetXattr request{file, fmt::format("user.large{}", index), std::string(value_bytes, 'x')};
      ASSERT_TRUE(execute(clients.front(), request).result);
    }
    add_dead_holder(Groups::xattr, is_lock);
    const std::size_t heap_bytes = get_heap_bytes();
    start_calls(write_count, [this](std::size_t index) {
      return SetXattr{file, "user.small", std::to_string(index % 10)};
    });
    EXPECT_LE(get_heap_bytes(), heap_bytes + (write_count * value_bytes));
    expect_paced_successes(write_count, 4);
  }

  InodeId file{};
  std::size_t success_count = 0;
  std::size_t failure_count = 0;
};

TEST_F(ManyWaitersTest, WritersBehindAnExplicitLock) {
  add_dead_holder(Groups::size, true);
  run_truncates();
  EXPECT_EQ(world.get_counters().get("recall.explicit_lock_expired"), 1);
}

TEST_F(ManyWaitersTest, WritersBehindAGrant) {
  add_dead_holder(Groups::size, false);
  run_truncates();
}

TEST_F(ManyWaitersTest, WritersBehindTheRecoveryOfGrants) {
  add_dead_holder(Groups::size, false);
  // The new process of server 2 reports that clients of the previous one may hold grants.
  for (ServerProcess& server : servers) server.crash(false);
  for (ServerProcess& server : servers) server.start();
  run_truncates();
}

// See the script waiting_mutations_starve_shard.
TEST_F(ManyWaitersTest, OneUsersWaitersLeaveCapacityForAnotherUser) {
  ASSERT_TRUE(execute(clients.front(), Chmod{"/", 0777}).result);
  add_dead_holder(Groups::size, true);
  start_calls(options.authority.max_mutation_count + 1000,
              [this](std::size_t index) { return SetSize{file, index}; });
  std::size_t create_count = 0;
  ClientProcess& client = clients.front();
  client.run_after(0s, [&] {
    for (int index = 0; index < 10; ++index) {
      client.execute(Create{fmt::format("/other{}", index)}, {{.uid = 2000}, 1s},
                     [&](const HistoryRecord& record) { create_count += record.result ? 1 : 0; });
    }
  });
  world.run_for(1500ms);
  EXPECT_EQ(create_count, 10);
}

TEST_F(ManyWaitersTest, AShardBoundsTheBytesOfItsWaitingMutations) {
  constexpr std::size_t value_kib = 60;
  const std::size_t max_count = options.authority.max_mutation_count / value_kib;
  add_dead_holder(Groups::xattr, true);
  const std::uint64_t initial_backoff_count = world.get_counters().get("client.backoff");
  const auto make_request = [this](std::size_t /*index*/) {
    return SetXattr{file, "user.large", std::string(value_kib << 10U, 'x')};
  };
  send_calls(max_count - 20, make_request);
  world.run_for(1s);
  ASSERT_EQ(world.get_counters().get("client.backoff"), initial_backoff_count);
  send_calls(40, make_request);
  world.run_for(1s);
  EXPECT_GT(world.get_counters().get("client.backoff"), initial_backoff_count);
  EXPECT_TRUE(world.run_until([&] { return success_count == max_count + 20; }, 120s));
}

// See the script directory_times_starve_creates.
TEST_F(ManyWaitersTest, ACreatePassesTheBacklogOfItsDirectorysTimes) {
  constexpr std::size_t call_count = 1000;
  const InodeId directory =
      std::get<InodeReply>(execute(clients.front(), Mkdir{"/d", 0777, 4, 3}).result.value()).inode;
  send_calls(call_count,
             [=](std::size_t /*index*/) { return SetTimes{directory, {}, {TimeUpdate::Kind::now}}; });
  world.run_for(200ms);
  const std::size_t previous_count = success_count;
  EXPECT_TRUE(execute(clients.front(), Create{{directory, "name"}}).result);
  EXPECT_LT(success_count - previous_count, 50);
  EXPECT_LT(success_count, call_count / 2);
  expect_paced_successes(call_count, max_iteration_mutation_count);
}

// See the scripts mkdir_layouts_stall_servers and deep_moves_stall_servers.
TEST_F(ManyWaitersTest, FewLargePlansOfOneUserAreInProgressTogether) {
  constexpr std::size_t call_count = 200;
  for (ServerProcess& server : servers) server.stall_disk(200ms);
  send_calls(call_count, [](std::size_t index) { return Mkdir{fmt::format("/d{}", index), 0777, 1024}; });
  world.run_for(150ms);
  EXPECT_GT(world.get_counters().get("txn.stage_proposed"), 0);
  EXPECT_LE(world.get_counters().get("txn.stage_proposed"), 8);
  expect_paced_successes(call_count, max_iteration_mutation_count);
}

TEST_F(ManyWaitersTest, LargePlansBehindAnExplicitLock) { run_xattr_writes(true); }

TEST_F(ManyWaitersTest, LargePlansBehindAGrant) { run_xattr_writes(false); }

}  // namespace
}  // namespace fieldlock::simulation
