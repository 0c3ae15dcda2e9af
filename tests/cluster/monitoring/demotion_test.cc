#include "cluster/monitoring/monitoring_fixture.h"

namespace fieldlock {
namespace {

class DemotionTest : public MonitoringTest {
 protected:
  DemotionTest() : MonitoringTest(TestClusterOptions{}) {}

  void wait_for_report(std::string_view expectation, const std::function<bool(const json&)>& predicate) {
    require_condition(expectation, [&] { return predicate(run_json({"cluster", "status"})["servers"][1]); });
  }
};

TEST_F(DemotionTest, StatusReadinessAndMetricsShowADemotedServerUntilTheDemotionEnds) {
  ASSERT_TRUE(wait_until([&] { return cluster.run_cli({"cluster", "demote", "1"}).exit_code == 0; }));
  wait_for_report("server 1 is up and demoted, and leads no shard", [](const json& report) {
    return report["state"] == "up" && report["is_degraded"] == true &&
           report.value("degradation", "") == "demoted" && report["led_shard_count"] == 0;
  });
  wait_for_metric(1, R"(fieldlock_degraded{cause="demoted"})", 1);
  EXPECT_TRUE(wait_until([&] { return fetch_path(1, "/readyz") == "the server is degraded: demoted\n503"; }));

  ASSERT_TRUE(
      wait_until([&] { return cluster.run_cli({"cluster", "demote", "--undo", "1"}).exit_code == 0; }));
  wait_for_report("server 1 leads shards again", [](const json& report) {
    return report["is_degraded"] == false && report["led_shard_count"] > 0;
  });
}

}  // namespace
}  // namespace fieldlock
