// Tests scripts/measure-cluster, with one process of it for each machine.

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/mount.h>

#include <absl/cleanup/cleanup.h>
#include <csignal>
#include <fstream>
#include <list>

#include "cluster/support/test_cluster.h"
#include "common/config/files.h"

namespace fieldlock {
namespace {

namespace fs = std::filesystem;
using ::testing::AllOf;
using ::testing::ContainsRegex;
using ::testing::HasSubstr;
using ::testing::Not;

constexpr std::string_view workload_text = R"(
rate = 40
timeout_ms = 120_000
[[directories]]
name = "out"
[[actors]]
name = "writers"
sessions = 4
workers = 4
rate_factor = 1
jobs = [{ steps = [{ op = "create" }, { op = "set_size" }] }]
)";

class SeriesTest : public ::testing::Test {
 protected:
  static constexpr std::size_t generator_count = 2;

  SeriesTest() {
    std::ofstream{get_path("workload.toml")} << workload_text;
    fs::create_directory(get_path("data"));
  }

  [[nodiscard]] fs::path get_path(std::string_view name) const {
    return sandbox.get_temporary_directory() / name;
  }

  /// With a `server_count` of 0, `arguments` must have --config.
  void start_series(std::size_t server_count, const std::vector<std::string>& arguments) {
    const auto format_hosts = [](std::size_t count) {
      return fmt::format("{}", fmt::join(std::vector<std::string_view>(count, "127.0.0.1"), ","));
    };
    const std::string defaults = fmt::format(
        "--defaults=--bin {} --workload {} --duration 3 --io-threads 1 "
        "--server-setting realtime_threads=false",
        get_executable_path("fieldlock").parent_path().string(), get_path("workload.toml").string());
    for (std::size_t index = 0; index < server_count + generator_count; ++index) {
      std::vector<std::string> command{SCRIPT_PATH,
                                       defaults,
                                       "--generators=" + format_hosts(generator_count),
                                       fmt::format("--index={}", index),
                                       fmt::format("--base-port={}", sandbox.get_base_port()),
                                       "--data-directory=" + get_path("data").string(),
                                       "--output-directory=" + get_path("output").string()};
      if (server_count > 0) command.push_back("--servers=" + format_hosts(server_count));
      command.insert(command.end(), arguments.begin(), arguments.end());
      machines.emplace_back(command, std::vector<std::string>{"PYTHONDONTWRITEBYTECODE=1"});
    }
  }

  /// Returns the output of all machines.
  std::string wait_for_series(int expected_exit_code = 0) {
    std::string output;
    for (ChildProcess& machine : machines) {
      const CommandResult result = machine.wait_for_exit(500s);
      output += result.standard_output + result.standard_error;
      if (&machine == &machines.front() || expected_exit_code == 0)
        EXPECT_EQ(result.exit_code, expected_exit_code) << output;
    }
    machines.clear();
    EXPECT_TRUE(fs::is_empty(get_path("data")));
    return output;
  }

  [[nodiscard]] std::string read_output(std::string_view name) const {
    return read_file(get_path("output") / name).value_or("");
  }

  ClusterSandbox sandbox;
  std::list<ChildProcess> machines;
};

TEST_F(SeriesTest, RunsUseTheEchoTailAndAFilledCluster) {
  start_series(3, {"tail --echo 0.1 --rate 100", "fill --fill 3000", "main --reuse-cluster --rate 100"});
  EXPECT_THAT(wait_for_series(),
              AllOf(ContainsRegex("tail: .*network_tail_ms"), HasSubstr("totals: 3000 files"),
                    ContainsRegex("main: [0-9]+ jobs/s.* 0 violations")));
  EXPECT_THAT(read_output("reports.jsonl"),
              AllOf(HasSubstr(R"("name": "main")"), HasSubstr("fieldlock_events_total"),
                    HasSubstr(R"("process_count": 2)")));
  EXPECT_TRUE(fs::exists(get_path("output/fill-0.server.log")));
  EXPECT_FALSE(fs::exists(get_path("output/main-0.server.log")));
}

TEST_F(SeriesTest, ChecksTheHistoryOfARunWithEveryFault) {
  start_series(3,
               {"faults --history --duration 4 --pause-at 1 --crash-at 2 --restart-all-at 3 --wipe-count 1 "
                "--downtime 0.2"});
  EXPECT_THAT(wait_for_series(), AllOf(HasSubstr("paused generator 1"), HasSubstr("sent SIGKILL to server"),
                                       ContainsRegex("[0-9]+ of [0-9]+ sessions after"),
                                       HasSubstr(" 0 violations"), HasSubstr("explanations: passed")));
  EXPECT_THAT(read_output("reports.jsonl"), HasSubstr("reconnect_seconds"));
  EXPECT_THAT(read_output("faults-0.server.log"), ContainsRegex("starting server 0.*starting server 0"));
}

TEST_F(SeriesTest, MountsUnderAliasesOutlastASlowServerAndAPausedMount) {
  if (::geteuid() != 0 || ::access("/dev/fuse", R_OK | W_OK) != 0) GTEST_SKIP() << "needs root and /dev/fuse";
  std::ofstream{get_path("workload.toml"), std::ios::app} << "system_calls = true\n";
  fs::permissions(sandbox.get_temporary_directory(), fs::perms::others_exec, fs::perm_options::add);
  start_series(
      3,
      {fmt::format("faults --mount-count 2 --aliases --init-flag=--store={} --environment XDG_CACHE_HOME={} "
                   "--pause-mounts-at 1 --slow-at 1 --downtime 0.5",
                   get_path("store").string(), get_path("cache").string())});
  EXPECT_THAT(wait_for_series(), AllOf(HasSubstr("paused a mount of generator 1"), HasSubstr("slowed server"),
                                       ContainsRegex("[1-9][0-9]* files compared, 0 violations")));
  EXPECT_TRUE(fs::exists(get_path("cache/fieldlock")));
}

TEST_F(SeriesTest, FailsIfTheHistoryOfARunningClusterHasAViolation) {
  const TestCluster cluster;
  // This wrapper hides the creation of the directories from the checker.
  fs::create_directory(get_path("bin"));
  fs::create_symlink(get_executable_path("fieldlock-bench"), get_path("bin/fieldlock-bench"));
  std::ofstream{get_path("bin/fieldlock")} << "#!/bin/sh\ngrep -v mkdir | "
                                           << get_executable_path("fieldlock") << " \"$@\"\n";
  fs::permissions(get_path("bin/fieldlock"), fs::perms::owner_all);
  start_series(0, {"--config", cluster.get_client_config_path(),
                   "external --history --bin " + get_path("bin").string()});
  EXPECT_THAT(wait_for_series(1), AllOf(HasSubstr(" 0 violations"), HasSubstr("explanations: violated")));
}

TEST_F(SeriesTest, FailsIfAServerExitsByItself) {
  start_series(3, {"main"});
  ASSERT_TRUE(wait_until([&] { return read_output("main-3.log").contains("running in"); }, 120s));
  constexpr std::string_view pid_prefix = "with pid ";
  const std::string log = read_output("main-1.server.log");
  ASSERT_TRUE(log.contains(pid_prefix)) << log;
  ASSERT_EQ(::kill(std::stoi(log.substr(log.find(pid_prefix) + pid_prefix.size())), SIGKILL), 0);
  EXPECT_THAT(wait_for_series(1), HasSubstr("machine 1: fieldlockd exited with -9"));
}

TEST_F(SeriesTest, FailsIfAGeneratorFails) {
  start_series(1, {"main --unknown-flag"});
  EXPECT_THAT(wait_for_series(1), HasSubstr("machine 1: fieldlock-bench exited with 2"));
}

TEST_F(SeriesTest, RefusesAFaultAfterTheWindow) {
  start_series(1, {"main --crash-at 3"});
  EXPECT_THAT(wait_for_series(2), HasSubstr("run main: the second of a fault must be"));
}

TEST_F(SeriesTest, MakesAServerCompactItsStore) {
  if (::mount("tmpfs", get_path("data").c_str(), "tmpfs", 0, "size=160m") != 0)
    GTEST_SKIP() << "needs the right to mount: " << describe_errno();
  const absl::Cleanup unmount{[&] { ::umount2(get_path("data").c_str(), MNT_DETACH); }};
  start_series(1, {"fill --fill 3000", "main --reuse-cluster --compact"});
  // The series fails unless the server reports a low disk, and the jobs fail unless that state ends.
  EXPECT_THAT(wait_for_series(), HasSubstr(" 0 violations"));
  EXPECT_THAT(read_output("reports.jsonl"), Not(HasSubstr(R"("jobs_per_second": 0.0)")));
}

}  // namespace
}  // namespace fieldlock
