// Admission control in a cluster whose servers need CPU time for the bytes that they receive.

#include <gtest/gtest.h>

#include <algorithm>

#include "history/checker.h"
#include "simulation/client_process.h"
#include "simulation/server_process.h"

namespace fieldlock::simulation {
namespace {

constexpr std::uint32_t server_count = 3;
constexpr CpuCost cpu_cost{.per_iteration = 50us, .per_received_byte = 2us};

/// The parameters are the longest round trip in ms, and the number of session loops and of shard loops.
class SimulatedAdmission : public testing::TestWithParam<std::pair<int, std::uint32_t>> {
 protected:
  struct Outcomes {
    std::size_t ok_count = 0;
    std::size_t retry_count = 0;
    std::size_t unknown_count = 0;
  };

  void SetUp() override {
    NodeOptions options{.loops = {GetParam().second, GetParam().second}};
    options.loops.work = work_options;
    options.cluster_map = {server_count, 1, 1};
    for (std::uint32_t index = 0; index < server_count; ++index) {
      options.server = static_cast<ServerId>(index);
      servers.emplace_back(world, network, random.draw_seed(), options, SimulatedDiskOptions{});
    }
    for (ServerProcess& server : servers) server.start();
    ASSERT_TRUE(world.run_until([&] { return std::ranges::all_of(servers, &ServerProcess::is_up); }, 30s));
    ClientProcess& client = add_client();
    client.run_after(0s, [&] { client.execute(Chmod{"/", 0777}, {{}, 30s}, [](const HistoryRecord&) {}); });
    world.run_for(5s);
    for (ServerProcess& server : servers) server.set_cpu_cost(cpu_cost);
  }

  void TearDown() override {
    for (ClientProcess& client : clients) client.crash();
    for (ServerProcess& server : servers) server.crash(true);
    const history::Report report = history::check_history(history.records, {});
    EXPECT_EQ(report.get_verdict(), history::Verdict::passed) << history::format_report(report);
  }

  ClientProcess& add_client() {
    ClientProcess& client = clients.emplace_back(
        world, network, history, random.draw_seed(),
        SessionCoreOptions{.server_count = server_count,
                           .first_server = static_cast<ServerId>(clients.size() % server_count)});
    client.start();
    return client;
  }

  /// Starts `count` creates by `uid` at random times within `duration`.
  void offer_creates(std::uint32_t uid, int count, Duration duration, Outcomes& outcomes) {
    ClientProcess& client = add_client();
    const auto count_outcome = [&outcomes](const HistoryRecord& record) {
      const Status status = record.result ? Status::ok : record.result.error().status;
      outcomes.ok_count += status == Status::ok ? 1 : 0;
      outcomes.retry_count += status == Status::retry ? 1 : 0;
      outcomes.unknown_count += status == Status::unknown ? 1 : 0;
    };
    for (int index = 0; index < count; ++index) {
      client.run_after(random.draw_duration(0s, duration), [&client, uid, index, count_outcome] {
        client.execute(Create{fmt::format("/{}-{}", uid, index)}, {{uid, uid}, 2s}, count_outcome);
      });
    }
  }

  WorkOptions work_options;
  Random random{1};
  World world{false};
  Network network{world, random.draw_seed(), GetParam().first * 500us};
  History history;
  std::deque<ServerProcess> servers;
  std::deque<ClientProcess> clients;
};

INSTANTIATE_TEST_SUITE_P(RoundTrips, SimulatedAdmission,
                         testing::Values(std::pair{1, 0U}, std::pair{5, 0U}, std::pair{50, 0U},
                                         std::pair{5, 2U}));

TEST_P(SimulatedAdmission, QueuesNothingBelowTheCapacity) {
  Outcomes outcomes;
  for (std::uint32_t uid = 1; uid <= 3; ++uid) offer_creates(uid, 2000, 2s, outcomes);
  world.run_for(5s);
  EXPECT_EQ(outcomes.ok_count, 6000U);
  EXPECT_EQ(world.get_counters().get("session.queued_calls"), 0U);
}

TEST_P(SimulatedAdmission, RefusesOnlyTheUserWhoFloods) {
  Outcomes flooder;
  Outcomes light_user;
  const std::uint64_t election_count = world.get_counters().get("raft.election_started");
  offer_creates(1, 40'000, 2s, flooder);
  offer_creates(2, 100, 3s, light_user);
  world.run_for(8s);
  EXPECT_GT(world.get_counters().get("session.queued_calls"), 0U);
  EXPECT_GT(world.get_counters().get("session.overloaded_server"), 0U);
  EXPECT_GT(flooder.ok_count, 3000U);
  EXPECT_GT(flooder.retry_count, flooder.unknown_count);
  EXPECT_EQ(light_user.ok_count, 100U);
  EXPECT_EQ(world.get_counters().get("raft.election_started"), election_count);
}

/// An iteration takes 2 ms, and its slice starts 128 mutations.
class SimulatedWorkQueue : public SimulatedAdmission {
 protected:
  /// Too few for an admission window.
  static constexpr int burst_size = 500;

  void SetUp() override {
    work_options = {.budget = 1, .immediate_call_budget = 1};
    SimulatedAdmission::SetUp();
    for (std::uint32_t index = 0; index < server_count; ++index) start_creates(add_client(), 1, 1, 1s);
    world.run_for(1s);
    successful_uids.clear();
    for (ServerProcess& server : servers) server.set_cpu_cost({.per_iteration = 2ms});
  }

  void start_creates(ClientProcess& client, std::uint32_t uid, int count, std::chrono::milliseconds timeout) {
    client.run_after(0s, [this, &client, uid, count, timeout] {
      for (int index = 0; index < count; ++index) {
        client.execute(Create{fmt::format("/{}", ++name_count)}, {{uid, uid}, timeout},
                       [this, uid](const HistoryRecord& record) {
                         if (record.result) successful_uids.push_back(uid);
                       });
      }
    });
  }

  int name_count = 0;
  std::vector<std::uint32_t> successful_uids;
};

INSTANTIATE_TEST_SUITE_P(OneLoop, SimulatedWorkQueue, testing::Values(std::pair{1, 0U}));

TEST_P(SimulatedWorkQueue, AUserOvertakesTheBacklogOfAnother) {
  start_creates(clients.back(), 1, burst_size, 2s);
  start_creates(clients.back(), 2, 1, 2s);
  world.run_for(3s);
  ASSERT_EQ(successful_uids.size(), burst_size + 1);
  EXPECT_LT(std::ranges::find(successful_uids, 2) - successful_uids.begin(), burst_size / 2);
}

TEST_P(SimulatedWorkQueue, DropsAMutationWhoseTimeoutPassesInTheQueue) {
  for (ClientProcess& client : clients) start_creates(client, 1, burst_size, 12ms);
  world.run_for(3s);
  EXPECT_GT(world.get_counters().get("mutation.dropped"), burst_size);
}

using LoopAdmission = SimulatedAdmission;
INSTANTIATE_TEST_SUITE_P(TwoLoops, LoopAdmission, testing::Values(std::pair{1, 2U}));

TEST_P(LoopAdmission, ASlowSessionLoopLimitsOnlyItsOwnSessions) {
  servers.front().set_cpu_cost({.per_iteration = 60ms, .loop = LoopId{1}});
  world.run_for(1s);
  Outcomes outcomes;
  // Clients connect to the servers in turn, starting with server 1, and each server alternates between its
  // loops.
  for (std::uint32_t uid = 1; uid <= 2; ++uid) offer_creates(uid, 200, 1s, outcomes);
  world.run_for(2s);
  EXPECT_EQ(world.get_counters().get("session.overloaded_server"), 0U);
  for (std::uint32_t uid = 3; uid <= 6; ++uid) offer_creates(uid, 200, 1s, outcomes);
  world.run_for(3s);
  EXPECT_GT(world.get_counters().get("session.overloaded_server"), 0U);
  EXPECT_EQ(outcomes.ok_count, 1200U);
}

}  // namespace
}  // namespace fieldlock::simulation
