// Requests that are still queued when their deadline passes or their caller is gone.

#include "simulation/scenario.h"

namespace fieldlock::simulation {
namespace {

void start_call(ClientProcess& client, AnyRequest request) {
  client.run_after(0s, [&client, request = std::move(request)] {
    client.execute(request, {{}, 600s}, [](const HistoryRecord& /*record*/) {});
  });
}

/// Returns 10 clients of `server_index`, of which one holds a lock on "/f" and the others wait for it.
std::vector<ClientProcess*> add_lock_waiters(Scenario& scenario, std::size_t server_index) {
  std::vector<ClientProcess*> clients;
  while (clients.size() < 10)
    start_call(*clients.emplace_back(&scenario.add_client(server_index)),
               Lock{"/f", Groups::ownership, true});
  scenario.run_for(200ms);
  return clients;
}

TEST(AbandonedRequestScenario, KilledLockWaitersDelayAWriteByOneLeaseInAll) {
  run_scenario(3, [](Scenario& scenario) {
    for (ClientProcess* client : add_lock_waiters(scenario, 1)) client->crash();
    EXPECT_LT(scenario.change_mode(0), lease_duration + write_margin);
  });
}

// A client whose host has failed looks the same: its connection stays open.
TEST(AbandonedRequestScenario, PausedLockWaitersDelayAWriteByTwoLeasesAndGetTheLockAfterResuming) {
  run_scenario(3, [](Scenario& scenario) {
    constexpr int waiter_count = 10;
    int success_count = 0;
    for (int index = 0; index < waiter_count; ++index) {
      ClientProcess& client = scenario.add_client(1);
      client.run_after(0s, [&] {
        client.execute(Lock{"/f", Groups::ownership, true}, {{}, 600s},
                       [&](const HistoryRecord& record) { success_count += record.result ? 1 : 0; });
      });
      client.run_after(200ms, [&] { client.pause(20s); });
    }
    scenario.run_for(200ms);
    EXPECT_LT(scenario.change_mode(0), (2 * lease_duration) + write_margin);
    scenario.run_for(20s + (waiter_count * lease_duration));
    EXPECT_EQ(success_count, waiter_count);
  });
}

TEST(AbandonedRequestScenario, WaitersOfAFailedSessionServerAreDropped) {
  for (const bool is_restarted : {false, true}) {
    run_scenario(3, [&](Scenario& scenario) {
      const std::vector<ClientProcess*> clients = add_lock_waiters(scenario, 1);
      scenario.get_server(1).crash(true);
      for (ClientProcess* client : clients) client->crash();
      if (is_restarted) scenario.get_server(1).start();
      EXPECT_LT(scenario.change_mode(0), lease_duration + write_margin);
    });
  }
}

TEST(AbandonedRequestScenario, AWriteThatIsDroppedDuringAPartitionRunsAfterIt) {
  run_scenario(3, [](Scenario& scenario) {
    ClientProcess& holder = scenario.add_client(0);
    ASSERT_TRUE(scenario.execute(holder, Lock{"/f", Groups::link, true}).result);
    start_call(scenario.add_client(1), Unlink{"/f"});
    scenario.run_for(100ms);
    scenario.isolate_server(1);
    scenario.run_for(2 * lease_duration);
    EXPECT_TRUE(scenario.execute(holder, Stat{"/f"}).result);
    scenario.heal_network();
    scenario.run_for(3 * lease_duration);
    EXPECT_FALSE(scenario.execute(holder, Stat{"/f"}).result);
  });
}

TEST(AbandonedRequestScenario, TimedOutRenamesApplyOnlyWhenTheyAreResent) {
  const auto run_renames = [](Scenario& scenario) {
    ClientProcess& holder = scenario.add_client(0);
    ClientProcess& writer = scenario.add_client(1);
    ASSERT_TRUE(scenario.execute(holder, Mkdir{"/d", 0777, 4, 3}).result);
    ASSERT_TRUE(scenario.execute(holder, Create{"/d/target"}).result);
    std::vector<AnyRequest> renames;
    for (int index = 0; index < 8; ++index) {
      const std::string source = fmt::format("/d/source{}", index);
      ASSERT_TRUE(scenario.execute(writer, Create{source}).result);
      renames.emplace_back(Rename{source, "/d/target"});
    }
    ASSERT_TRUE(scenario.execute(holder, Lock{"/d/target", Groups::ownership, true}).result);
    const std::vector<HistoryRecord> records = scenario.execute_concurrently(writer, renames, 300ms);
    scenario.run_for(3 * lease_duration);
    for (const AnyRequest& rename : renames)
      EXPECT_TRUE(scenario.execute(holder, Stat{std::get<Rename>(rename).location}).result);
    EXPECT_TRUE(scenario.execute(holder, Chmod{"/d/target", new_mode}).result) << "the lock was broken";

    // A rename ends with `retry` if a server with a faster clock refuses it before the client's deadline.
    const auto unknown = std::ranges::find_if(records, [](const HistoryRecord& record) {
      return !record.result && record.result.error().status == Status::unknown;
    });
    ASSERT_NE(unknown, records.end());
    bool is_applied = false;
    writer.run_after(0s, [&] {
      writer.resend(*unknown, 30s,
                    [&](const HistoryRecord& record) { is_applied = record.result.has_value(); });
    });
    scenario.run_for(2 * lease_duration);
    EXPECT_TRUE(is_applied);
  };
  for (const std::uint32_t shard_count : {1, 3}) run_scenario(3, run_renames, shard_count);
}

TEST(AbandonedRequestScenario, WritesWithShortTimeoutsBreakALockAfterOneLeaseInAll) {
  run_scenario(3, [](Scenario& scenario) {
    ASSERT_TRUE(scenario.execute(scenario.add_client(0), Lock{"/f", Groups::ownership, true}).result);
    ClientProcess& writer = scenario.add_client(1);
    for (const bool is_expected_to_succeed : {false, false, true}) {
      EXPECT_EQ(scenario.execute(writer, Chmod{"/f", new_mode}, 600ms).result.has_value(),
                is_expected_to_succeed);
      scenario.run_for(2 * lease_duration);
    }
  });
}

TEST(AbandonedRequestScenario, AWriteThatExpiresInTheSocketOfAPausedServerIsDropped) {
  run_scenario(3, [](Scenario& scenario) {
    ClientProcess& client = scenario.add_client(1);
    ASSERT_TRUE(scenario.execute(client, Create{"/first"}).result);
    scenario.get_server(1).pause(1s);
    EXPECT_FALSE(scenario.execute(client, Create{"/late"}, 100ms).result);
    scenario.run_for(3s);
    EXPECT_FALSE(scenario.execute(client, Stat{"/late"}).result);
  });
}

TEST(AbandonedRequestScenario, ADroppedWriteReleasesNoGrant) {
  run_scenario(3, [](Scenario& scenario) {
    scenario.block_link(scenario.add_holder(2).get_host(), 2);
    EXPECT_FALSE(scenario.execute(scenario.add_client(1), Chmod{"/f", 0640}, 100ms).result);
    // The history check fails if the holder can still read the old mode after this write.
    scenario.change_mode(1);
    EXPECT_GT(scenario.get_probe_count("mutation.dropped"), 0U);
  });
}

}  // namespace
}  // namespace fieldlock::simulation
