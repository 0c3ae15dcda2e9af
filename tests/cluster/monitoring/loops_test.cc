#include <sched.h>

#include "cli/cluster/cluster_files.h"
#include "cluster/monitoring/monitoring_fixture.h"
#include "common/config/files.h"
#include "common/config/server_config.h"

namespace fieldlock {
namespace {

class LoopsTest : public MonitoringTest {
 protected:
  LoopsTest() : MonitoringTest({}) {}

  void restart_with_loops(std::uint32_t server, std::uint32_t loop_count,
                          std::vector<unsigned> loop_cpus = {}) const {
    const std::filesystem::path path = get_server_config_path(cluster.get_server_directory(server));
    ServerConfig config = take_value(read_server_config(path));
    config.session_loop_count = config.shard_loop_count = loop_count;
    config.loop_cpus = std::move(loop_cpus);
    take_value(write_server_config(path, config));
    cluster.kill_server(server);
    cluster.start_all_servers();
  }
};

TEST_F(LoopsTest, ReportsIncludeEverySessionForAnyLoopCount) {
  constexpr std::uint32_t session_count = 6;
  for (const std::uint32_t loop_count : {3, 0}) {
    restart_with_loops(2, loop_count);
    BatchProcess client{cluster.get_client_config_path()};
    for (std::uint32_t index = 0; index < session_count; ++index) {
      const json request{{"op", "symlink"},
                         {"path", fmt::format("/{}-{}", loop_count, index)},
                         {"target", "target"},
                         {"session", index},
                         {"session_server", 2}};
      const json reply = client.call(request);
      ASSERT_EQ(reply.at("status"), "ok") << reply;
    }
    wait_for_metric(2, R"(fieldlock_operations_total{operation="symlink",status="ok"})", session_count);
    const json sessions = run_json({"sessions"}).at("sessions");
    EXPECT_EQ(std::ranges::count_if(sessions,
                                    [&](const json& session) {
                                      return session.at("pid") == client.get_pid() &&
                                             session.at("server") == 2;
                                    }),
              session_count);
    EXPECT_EQ(read_metric(2, R"(fieldlock_thread_cpu_seconds_total{loop="session-2"})") > 0, loop_count == 3);
  }
}

TEST_F(LoopsTest, LoopsRunOnTheConfiguredCpus) {
  const auto cpu = static_cast<unsigned>(sched_getcpu());
  restart_with_loops(2, 1, {cpu});
  std::vector<std::string> confined_threads;
  for (const auto& task :
       std::filesystem::directory_iterator{fmt::format("/proc/{}/task", cluster.get_server_pid(2))}) {
    if (read_file(task.path() / "status").value_or("").contains(fmt::format("Cpus_allowed_list:\t{}\n", cpu)))
      confined_threads.push_back(read_file(task.path() / "comm").value_or(""));
  }
  EXPECT_THAT(confined_threads, testing::IsSupersetOf({"fieldlockd\n", "session-0\n", "shard-0\n"}));
  EXPECT_THAT([&] { restart_with_loops(2, 1, {CPU_SETSIZE - 1}); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("loop_cpus includes CPU 1023")));
}

}  // namespace
}  // namespace fieldlock
