#include "cluster/monitoring/monitoring_fixture.h"
#include "common/config/files.h"

namespace fieldlock {
namespace {

class MetricsTest : public MonitoringTest {
 protected:
  static std::string read_source_file(const std::string& name) {
    return read_file(std::filesystem::path{FIELDLOCK_SOURCE_DIRECTORY} / name).value();
  }

  static std::vector<std::string> list_matches(const std::string& text, const std::string& pattern) {
    const std::regex expression{pattern};
    return {std::sregex_token_iterator{text.begin(), text.end(), expression, 1},
            std::sregex_token_iterator{}};
  }

  void wait_for_readiness(std::uint32_t server) const {
    require_condition("the server is ready", [&] { return fetch_path(server, "/readyz") == "ok\n200"; });
  }
};

TEST_F(MetricsTest, CountsOperationsByStatus) {
  Client client = cluster.open_session(0);
  for (int index = 0; index < 7; ++index) take_value(client.call(Create{fmt::format("/file{}", index)}));
  EXPECT_EQ(get_result_status(client.call(Create{"/file0"})), Status::exists);
  wait_for_metric(0, R"(fieldlock_operations_total{operation="create",status="ok"})", 7);
  wait_for_metric(0, R"(fieldlock_operations_total{operation="create",status="EEXIST"})", 1);
  wait_for_metric(0, R"(fieldlock_operation_duration_seconds_bucket{operation="create",le="+Inf"})", 8);
  wait_for_metric(1, R"(fieldlock_operations_total{operation="create",status="ok"})", 0);
  for (const char* series :
       {"fieldlock_journal_sync_duration_seconds_sum", "fieldlock_commit_duration_seconds_sum",
        "fieldlock_store_size_bytes", "fieldlock_event_loop_cpu_seconds_total", "fieldlock_led_shards",
        "process_resident_memory_bytes"}) {
    EXPECT_TRUE(wait_until([&] { return read_metric(locate_authority("/"), series) > 0; })) << series;
  }
}

TEST_F(MetricsTest, ShowsTheLagOfAStoppedFollower) {
  const std::string directory = create_directory_on(0);
  Client client = cluster.open_session(0);
  cluster.kill_server(2);
  for (int index = 0; index < 5; ++index)
    take_value(client.call(Create{fmt::format("{}/{}", directory, index)}));
  const std::string series = R"(fieldlock_follower_lag_entries{follower="2"})";
  EXPECT_TRUE(wait_until([&] { return read_metric(0, series) >= 5; }));
  cluster.start_all_servers();
  wait_for_metric(0, series, 0);
}

TEST_F(MetricsTest, AServerWithoutAQuorumIsLiveButNotReady) {
  wait_for_readiness(0);
  cluster.kill_servers(list_servers(1, server_count));
  require_condition("the server is not ready", [&] { return fetch_path(0, "/readyz").ends_with("503"); });
  EXPECT_EQ(fetch_path(0, "/livez"), "ok\n200");
  wait_for_metric(0, "fieldlock_led_shards", 0);
  cluster.start_all_servers();
  wait_for_readiness(0);
}

TEST_F(MetricsTest, RefusesOtherRequests) {
  EXPECT_THAT(fetch_path(0, "/other"), testing::EndsWith("404"));
  EXPECT_THAT(fetch_path(0, "/metrics", "POST"), testing::EndsWith("405"));
  EXPECT_THAT(fetch_path(0, "/livez", "NOT A METHOD"), testing::EndsWith("400"));
  EXPECT_EQ(fetch_path(0, "/livez?verbose"), "ok\n200");
}

TEST_F(MetricsTest, TheManualAndTheAlertRulesNameExactlyTheExportedMetrics) {
  wait_for_readiness(0);
  const std::string metrics = fetch_path(0, "/metrics");
  const std::string manual = read_source_file("docs/guide/monitoring.md");
  const std::string name_pattern = R"(\b((?:fieldlock|process)_[a-z_]+))";
  for (const std::string& name :
       list_matches(manual + read_source_file("examples/prometheus/alerts.yml"), name_pattern))
    EXPECT_TRUE(metrics.contains("\n" + name)) << name;
  for (const std::string& name : list_matches(metrics, "# TYPE " + name_pattern))
    EXPECT_TRUE(manual.contains(name)) << name;
}

TEST_F(MetricsTest, PromtoolAcceptsTheMetricsAndTheRules) {
  // Debian's package of promtool also starts a Prometheus service, so scripts/test does not install it.
  if (ChildProcess{{"/bin/sh", "-c", "command -v promtool"}}.wait_for_exit().exit_code != 0)
    GTEST_SKIP() << "promtool is not installed";
  wait_for_readiness(0);
  ChildProcess check{
      {"/bin/sh", "-c",
       R"(promtool check config "$0/examples/prometheus/prometheus.yml" && promtool check metrics)",
       FIELDLOCK_SOURCE_DIRECTORY}};
  const std::string response = fetch_path(0, "/metrics");
  check.write_input(response.substr(0, response.rfind('\n') + 1));
  const CommandResult result = check.wait_for_exit();
  EXPECT_EQ(result.exit_code, 0) << result.standard_output << result.standard_error;
}

}  // namespace
}  // namespace fieldlock
