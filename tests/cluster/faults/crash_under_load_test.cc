// P1 and P4: crashes under fieldlock-bench, which checks every answer and recounts the tree.

#include <cstdlib>
#include <nlohmann/json.hpp>
#include <thread>

#include "cluster/support/scenario.h"

namespace fieldlock {
namespace {

std::string get_job_rate() {
  const char* rate = std::getenv("FIELDLOCK_JOB_RATE");
  return rate != nullptr ? rate : select_size("100", "10000");
}

class CrashUnderLoadTest : public ScenarioTest {
 protected:
  void SetUp() override { ASSERT_TRUE(bench.wait_for_error_output("   2 s ", 600s)); }

  /// Returns the authority of the hot directory, then the servers of its fragments, then the others.
  std::vector<std::uint32_t> list_servers_by_load() {
    const auto find_first_child = [&](const Location& parent) {
      return take_value(admin.call(List{parent, "", 1})).entries.at(0).attributes.inode;
    };
    Location directory{find_first_child("/"), "hot"};
    LocateReply layout;
    while ((layout = take_value(admin.call(Locate{directory}))).fragment_servers.size() < 64) {
      directory = find_first_child(directory);
    }
    std::vector<std::uint32_t> servers{layout.server};
    for (const auto& candidates : {layout.fragment_servers, list_servers(0, server_count)}) {
      for (const std::uint32_t server : candidates) {
        if (std::ranges::count(servers, server) == 0) servers.push_back(server);
      }
    }
    return servers;
  }

  void restart_servers(const std::vector<std::uint32_t>& servers) {
    const TimePoint start_time = BootClock::now();
    for (const std::uint32_t server : servers) cluster.restart_server(server);
    require_condition("all servers are up", [&] { return cluster.is_healthy(); });
    print_duration("from the restart until all servers are up", BootClock::now() - start_time);
  }

  void expect_verified_run() {
    const CommandResult result = bench.wait_for_exit(500s);
    ASSERT_EQ(result.exit_code, 0) << result.standard_error << result.standard_output;
    const nlohmann::json report = nlohmann::json::parse(result.standard_output);
    EXPECT_GT(report.at("verification").at("recounted_entry_count"), preload_count);
    for (const char* key :
         {"jobs_per_second", "jobs_by_second", "longest_wait_ms", "longest_service_gap_ms", "verification"}) {
      fmt::print("measured: {}: {}\n", key, report.at(key).dump());
    }
    for (const auto& [name, figures] : report.at("operations").items()) {
      fmt::print("measured: longest {}: {} ms\n", name, figures.at("max_ms").dump());
    }
  }

  const std::uint32_t preload_count = select_size(500, 2'000'000);
  ChildProcess bench{
      {get_executable_path("fieldlock-bench"), "--json", "--config", cluster.get_client_config_path(),
       "--workload",
       fmt::format("{}/{}.toml", WORKLOAD_DIRECTORY, select_size("gather-crash", "hot-directory")), "--rate",
       get_job_rate(), "--sessions", select_size("4", "200"), "--preload", std::to_string(preload_count),
       "--duration", select_size("7", "25")}};
};

TEST_F(CrashUnderLoadTest, KillingTheAuthorityOfTheHotDirectoryLosesNothing) {
  const std::uint32_t authority = list_servers_by_load().front();
  cluster.kill_server(authority);
  std::this_thread::sleep_for(select_size(1s, 5s));
  restart_servers({authority});
  expect_verified_run();
}

TEST_F(CrashUnderLoadTest, KillingAllServersLosesNothing) {
  cluster.kill_servers(list_servers(0, server_count));
  restart_servers(list_servers(0, server_count));
  expect_verified_run();
}

TEST_F(CrashUnderLoadTest, TheLargestMinorityLosesItsDisksAndRejoins) {
  std::vector<std::uint32_t> servers = list_servers_by_load();
  servers.resize(failure_tolerance);
  cluster.kill_servers(servers);
  for (const std::uint32_t server : servers) cluster.wipe_server(server);
  // Its fragments are on every server, so this needs the remaining majority to serve all of them.
  take_value(admin.call(Mkdir{"/during-outage", 0755, 64}));
  std::this_thread::sleep_for(select_size(0s, 4s));
  restart_servers(servers);
  expect_verified_run();
}

}  // namespace
}  // namespace fieldlock
