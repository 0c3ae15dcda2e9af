#include "simulation/scenario.h"

namespace fieldlock::simulation {
namespace {

TEST(RecallPolicyScenario, ARenameWaitsForAStuckHolderOnlyInItsRecallCall) {
  const auto run_rename = [](Scenario& scenario) {
    ClientProcess& writer = scenario.add_client(0);
    ASSERT_TRUE(scenario.execute(writer, Mkdir{"/d", 0777, 4, 3}).result);
    scenario.block_link(scenario.add_holder(1).get_host(), 1);
    const auto measure_failure = [&](RecallPolicy policy) {
      const HistoryRecord record = scenario.execute(writer, Rename{"/f", "/d/f", false, policy});
      EXPECT_TRUE(!record.result && record.result.error().status == Status::busy);
      return Duration{record.end_ns - record.start_ns};
    };
    EXPECT_LT(measure_failure(RecallPolicy::fail_if_slow), write_margin);
    EXPECT_GT(measure_failure(RecallPolicy::recall_only), write_margin);
    EXPECT_TRUE(scenario.execute(writer, Stat{"/f"}).result);
    EXPECT_LT(scenario.measure_write(writer, Rename{"/f", "/d/f"}), write_margin);
  };
  for (const std::uint32_t shard_count : {1, 3}) run_scenario(3, run_rename, shard_count);
}

TEST(RecallPolicyScenario, AResentRenameDoesNotWaitForAStuckHolder) {
  const auto run_rename = [](Scenario& scenario) {
    ClientProcess& writer = scenario.add_client(0);
    ASSERT_TRUE(scenario.execute(writer, Mkdir{"/d", 0777, 4, 3}).result);
    ASSERT_TRUE(scenario.execute(writer, Stat{"/d", Groups::ownership}).result);
    scenario.block_link(scenario.add_holder(1).get_host(), 1);
    const HistoryRecord unknown =
        scenario.execute(writer, Rename{"/f", "/d/f", false, RecallPolicy::fail_if_slow}, 20ms);
    ASSERT_TRUE(!unknown.result && unknown.result.error().status == Status::unknown);
    std::optional<HistoryRecord> resend;
    writer.run_after(
        0s, [&] { writer.resend(unknown, 30s, [&](const HistoryRecord& record) { resend = record; }); });
    scenario.run_for(2 * write_margin);
    ASSERT_TRUE(resend);
    EXPECT_TRUE(!resend->result && resend->result.error().status == Status::busy);
    EXPECT_EQ(scenario.get_probe_count("rename.slow_resend_voided"), 1U);
    scenario.run_for(2 * lease_duration);
    EXPECT_TRUE(scenario.execute(writer, Stat{"/f"}).result);
  };
  for (const std::uint32_t shard_count : {1, 3}) run_scenario(3, run_rename, shard_count);
}

}  // namespace
}  // namespace fieldlock::simulation
