// The grants that a session gets with its own mutations, and returns before them.

#include "simulation/scenario.h"

namespace fieldlock::simulation {
namespace {

HistoryRecord execute_with_grants(Scenario& scenario, ClientProcess& client, const AnyRequest& request) {
  std::optional<HistoryRecord> result;
  client.run_after(0s, [&] {
    client.execute(request, {.should_cache_result = true},
                   [&](const HistoryRecord& record) { result = record; });
  });
  while (!result) scenario.run_for(1ms);
  return *result;
}

bool is_cached(Scenario& scenario, ClientProcess& client, const char* path) {
  return std::get<StatReply>(scenario.execute(client, Stat{path, Groups::simple}).result.value()).is_cached;
}

TEST(OwnGrantScenario, AFileIsPublishedWithoutAReadOrARecall) {
  run_scenario(3, [](Scenario& scenario) {
    ClientProcess& writer = scenario.add_client(1);
    ASSERT_TRUE(execute_with_grants(scenario, writer, Create{"/new"}).result);
    for (const AnyRequest& change :
         std::vector<AnyRequest>{SetSize{"/new", 1}, Chown{"/new", 1, 1}, Chmod{"/new", new_mode}}) {
      EXPECT_TRUE(is_cached(scenario, writer, "/new"));
      ASSERT_TRUE(execute_with_grants(scenario, writer, change).result);
    }
    EXPECT_TRUE(is_cached(scenario, writer, "/new"));
    ASSERT_TRUE(scenario.execute(writer, Rename{"/new", "/final"}).result);
    EXPECT_FALSE(scenario.execute(writer, Stat{"/new"}).result);
    EXPECT_EQ(scenario.get_probe_count("recall.sent"), 0U);
  });
}

TEST(OwnGrantScenario, AnotherWriterWaitsForTheLeaseOfACreatorThatIsCutOff) {
  run_scenario(3, [](Scenario& scenario) {
    ClientProcess& creator = scenario.add_client(1);
    ASSERT_TRUE(execute_with_grants(scenario, creator, Create{"/new"}).result);
    scenario.block_link(creator.get_host(), 1);
    EXPECT_GT(scenario.measure_write(scenario.add_client(2), Chmod{"/new", new_mode}), lease_duration / 2);
    EXPECT_FALSE(scenario.execute(creator, Stat{"/new", Groups::ownership}, 20ms).result);
  });
}

TEST(OwnGrantScenario, AReturnLeavesTheGrantOfAnotherClientOfTheSameServer) {
  run_scenario(3, [](Scenario& scenario) {
    ClientProcess& writer = scenario.add_client(1);
    scenario.block_link(scenario.add_holder(1).get_host(), 1);
    ASSERT_TRUE(scenario.execute(writer, Stat{"/f"}).result);
    ASSERT_TRUE(is_cached(scenario, writer, "/f"));
    EXPECT_GT(scenario.measure_write(writer, Chmod{"/f", new_mode}), lease_duration / 2);
    scenario.run_for(lease_duration);
  });
}

}  // namespace
}  // namespace fieldlock::simulation
