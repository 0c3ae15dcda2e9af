// Renames that exchange two names.

#include "simulation/scenario.h"

namespace fieldlock::simulation {
namespace {

void repeat_statistics_read(ClientProcess& client) {
  client.execute(Stat{"/d", Groups::dirstat}, {},
                 [&client](const HistoryRecord& /*record*/) { repeat_statistics_read(client); });
}

// The history checker verifies the counts of each read and the totals.
TEST(ExchangeScenario, ExchangingAFileAndADirectoryNeverChangesTheCountsOfTheirParent) {
  constexpr int pair_count = 8;
  Scenario scenario{1, 3, 3};
  ClientProcess& client = scenario.add_client(0);
  ASSERT_TRUE(scenario.execute(client, Mkdir{"/d", 0777, 4, 3}).result);
  for (int index = 0; index < pair_count; ++index) {
    ASSERT_TRUE(scenario.execute(client, Create{fmt::format("/d/left{}", index)}).result);
    ASSERT_TRUE(scenario.execute(client, Mkdir{fmt::format("/d/right{}", index)}).result);
    ASSERT_TRUE(scenario.execute(client, Create{fmt::format("/d/right{}/file", index)}).result);
  }
  for (std::size_t server_index = 0; server_index < 3; ++server_index) {
    ClientProcess& reader = scenario.add_client(server_index);
    reader.run_after(0s, [&reader] { repeat_statistics_read(reader); });
  }
  for (int index = 0; index < 15 * pair_count; ++index) {
    const Rename exchange{.location = fmt::format("/d/left{}", index % pair_count),
                          .new_location = fmt::format("/d/right{}", index % pair_count),
                          .should_exchange = true};
    ASSERT_TRUE(scenario.execute(client, exchange).result);
  }
  scenario.run_for(6s);
  EXPECT_TRUE(scenario.execute(client, Totals{"/d"}).result);
  EXPECT_GT(scenario.get_probe_count("gather.started"), 100U);
}

}  // namespace
}  // namespace fieldlock::simulation
