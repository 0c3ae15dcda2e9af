#include <gmock/gmock.h>

#include <csignal>

#include "campaign/lock_holds.h"
#include "cli/cluster/cluster_files.h"
#include "cli/cluster/server_process.h"
#include "cluster/support/scenario.h"

namespace fieldlock {
namespace {

using ::testing::HasSubstr;

class CampaignTest : public ::testing::Test {
 protected:
  std::vector<std::string> make_command(std::vector<std::string> arguments) const {
    arguments.insert(arguments.begin(), {get_executable_path("fieldlock-campaign"), "--directory", directory,
                                         "--servers", "3", "--seed", "1", "--duration", "0", "--base-port",
                                         std::to_string(sandbox.get_base_port())});
    return arguments;
  }

  ClusterSandbox sandbox;
  const std::filesystem::path directory = sandbox.get_temporary_directory() / "campaign";
};

TEST_F(CampaignTest, RenamesUnderRandomFaultsPassAndLeaveNoFiles) {
  const CommandResult result =
      ChildProcess{make_command({"--workload", "rename-storm", "--renamers", "2", "--fault-seconds", "6"})}
          .wait_for_exit(500s);
  EXPECT_EQ(result.exit_code, 0) << result.standard_output << result.standard_error;
  EXPECT_THAT(result.standard_output,
              ::testing::ContainsRegex("passed; [1-9][0-9]* faults, [1-9][0-9]* calls"));
  EXPECT_TRUE(is_empty(directory));
}

TEST_F(CampaignTest, ConflictingCallsUnderRandomFaultsViolateNothing) {
  const CommandResult result =
      ChildProcess{make_command({"--workload", "conflicts", "--fault-seconds", "8"})}.wait_for_exit(500s);
  // Timing decides whether the checker can follow every file, so the verdict may be undecided.
  EXPECT_THAT(result.standard_output, HasSubstr(" undecided, 0 failed\n")) << result.standard_error;
  EXPECT_THAT(result.standard_output, ::testing::ContainsRegex("\ncache_hit +[1-9]"));
  EXPECT_EQ(result.exit_code == 0, result.standard_output.contains("rounds: 1 passed"));
}

TEST_F(CampaignTest, FileLocksUnderRandomFaultsNeverOverlap) {
  const CommandResult result =
      ChildProcess{make_command({"--workload", "file-locks", "--fault-seconds", "20"})}.wait_for_exit(500s);
  EXPECT_EQ(result.exit_code, 0) << result.standard_output << result.standard_error;
  EXPECT_THAT(result.standard_output, ::testing::ContainsRegex(" [1-9][0-9]+ file locks held"));
}

TEST(LockHolds, OnlyConflictingLocksAtOneTimeOverlap) {
  const auto count_overlaps = [](const FileLock& lock, std::int64_t start_ns) {
    const FileLock held{
        .inode = InodeId{5}, .mode = FileLockMode::shared, .start = 4, .length = 2, .owner = 1};
    return campaign::find_overlapping_holds({{lock, start_ns, 40}, {held, 10, 20}}).size();
  };
  EXPECT_EQ(count_overlaps({.inode = InodeId{5}, .start = 5}, 19), 1);
  EXPECT_EQ(count_overlaps({.inode = InodeId{5}, .length = 5}, 0), 1);
  EXPECT_EQ(count_overlaps({.inode = InodeId{5}}, 20), 0);
  EXPECT_EQ(count_overlaps({.inode = InodeId{6}}, 15), 0);
  EXPECT_EQ(count_overlaps({.inode = InodeId{5}, .start = 6}, 15), 0);
  EXPECT_EQ(count_overlaps({.inode = InodeId{5}, .mode = FileLockMode::shared}, 15), 0);
  EXPECT_EQ(count_overlaps({.inode = InodeId{5}, .kind = FileLockKind::flock}, 15), 0);
}

TEST_F(CampaignTest, ReplacingADeadServerPassesAndIsCounted) {
  const CommandResult result =
      ChildProcess{make_command({"--workload", "rename-storm", "--renamers", "2", "--fault",
                                 "replace-dead-server", "--fault-seconds", "1"})}
          .wait_for_exit(500s);
  EXPECT_EQ(result.exit_code, 0) << result.standard_output << result.standard_error;
  EXPECT_THAT(result.standard_output, ::testing::ContainsRegex("\"replace-dead-server\": [1-9]"));
}

TEST_F(CampaignTest, AServerThatExitsByItselfFailsTheRoundAndKeepsTheEvidence) {
  ChildProcess campaign{make_command({"--workload", "conflicts", "--fault", "pause-client"})};
  const std::filesystem::path round_directory = directory / "round-1";
  require_condition("the faults begin", [&] { return exists(round_directory / "faults.log"); });
  const auto server = ServerProcess::find_server(get_server_directory(round_directory / "cluster", 2));
  take_value(server.value().send_signal(SIGKILL));
  const CommandResult result = campaign.wait_for_exit();
  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.standard_output, HasSubstr("failure: server 2 exited by itself"));
  EXPECT_TRUE(exists(round_directory / "report.txt"));
  EXPECT_FALSE(ServerProcess::find_server(get_server_directory(round_directory / "cluster", 0)));
}

TEST_F(CampaignTest, RefusesADirectoryThatHoldsFiles) {
  create_directories(directory / "round-1");
  const CommandResult result = ChildProcess{make_command({})}.wait_for_exit();
  EXPECT_EQ(result.exit_code, 2);
  EXPECT_THAT(result.standard_error, HasSubstr("--directory must name a new or empty directory"));
  EXPECT_TRUE(exists(directory / "round-1"));
}

}  // namespace
}  // namespace fieldlock
