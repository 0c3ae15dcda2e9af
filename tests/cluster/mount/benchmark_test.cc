// The workload hot-directory-mounts of fieldlock-bench.

#include <fcntl.h>
#include <gmock/gmock.h>

#include <csignal>
#include <filesystem>
#include <nlohmann/json.hpp>

#include "cluster/mount/mount_fixture.h"

namespace fieldlock {
namespace {

using ::testing::HasSubstr;

class MountBenchmark : public Mount {
 protected:
  void SetUp() override {
    Mount::SetUp();
    if (IsSkipped()) return;
    std::filesystem::permissions(cluster_->get_temporary_directory(), std::filesystem::perms::others_exec,
                                 std::filesystem::perm_options::add);
  }

  /// Returns the files whose contents are not only a hole.
  [[nodiscard]] std::vector<std::filesystem::path> list_written_files() const {
    std::vector<std::filesystem::path> paths;
    std::error_code error;
    for (std::filesystem::recursive_directory_iterator entry{first_->get_root(), error};
         !error && entry != end(entry); entry.increment(error)) {
      struct stat status{};
      if (::lstat(entry->path().c_str(), &status) == 0 && S_ISREG(status.st_mode) && status.st_blocks != 0)
        paths.push_back(entry->path());
    }
    return paths;
  }

  /// Returns the command of one process with `mount_points`.
  [[nodiscard]] std::vector<std::string> make_command(const std::vector<std::string>& mount_points,
                                                      const std::vector<std::string>& flags = {}) const {
    std::vector<std::string> command{
        get_executable_path("fieldlock-bench"),
        "--config=" + cluster_->get_client_config_path().string(),
        "--workload=" + std::string{WORKLOAD_DIRECTORY} + "/hot-directory-mounts.toml",
        "--sessions=2",
        "--rate=40",
        "--duration=3",
        "--preload=100",
        "--normal-priority",
        "--json"};
    command.insert(command.end(), flags.begin(), flags.end());
    command.emplace_back("--mounts");
    command.insert(command.end(), mount_points.begin(), mount_points.end());
    return command;
  }
};

TEST_F(MountBenchmark, TwoGeneratorsPublishAndCompareFilesWhileAServerCrashes) {
  ChildProcess second{
      make_command({second_->get_root()}, {"--process-count=2", "--process-index=1", "--run-id=test"})};
  ChildProcess first{
      make_command({first_->get_root()}, {"--process-count=2", "--process-index=0", "--run-id=test"})};
  ASSERT_TRUE(first.wait_for_error_output("   1 s "));
  cluster_->kill_server(1);
  const CommandResult result = first.wait_for_exit();
  ASSERT_EQ(result.exit_code, 0) << result.standard_error << result.standard_output;
  EXPECT_EQ(second.wait_for_exit().exit_code, 0);

  const auto report = nlohmann::json::parse(result.standard_output);
  const auto& writers = report["actors"]["writers"];
  EXPECT_EQ(report["verification"]["violation_count"], 0);
  EXPECT_EQ(writers["jobs"]["failed_count"], 0);
  EXPECT_GT(writers["operations"]["rename"]["count"], 0);
  EXPECT_EQ(report["verification"]["compared_file_count"], list_written_files().size());
  EXPECT_GE(report["verification"]["compared_file_count"], writers["jobs"]["count"]);
}

TEST_F(MountBenchmark, DamagedContentsAreAViolation) {
  ChildProcess second{
      make_command({second_->get_root()}, {"--process-count=2", "--process-index=1", "--run-id=test"})};
  ChildProcess generator{
      make_command({first_->get_root()}, {"--process-count=2", "--process-index=0", "--run-id=test"})};
  ASSERT_TRUE(generator.wait_for_error_output("   1 s "));
  // The comparison waits for both processes.
  second.send_signal(SIGSTOP);
  const bool has_damaged_files = wait_until([&] {
    // A writer may still have some of them open.
    return std::ranges::count_if(list_written_files(), [](const std::filesystem::path& path) {
             const Descriptor file{::open(path.c_str(), O_WRONLY | O_CLOEXEC)};
             return ::write(file.get(), "damage", 6) == 6 && ::fsync(file.get()) == 0;
           }) >= 10;
  });
  second.send_signal(SIGCONT);
  ASSERT_TRUE(has_damaged_files);
  const CommandResult result = generator.wait_for_exit();
  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.standard_output, HasSubstr("the contents differ"));
}

TEST_F(MountBenchmark, TooFewMountsAndOtherDirectoriesAreRefused) {
  EXPECT_THAT(ChildProcess{make_command({first_->get_root()})}.wait_for_exit().standard_error,
              HasSubstr("--mounts has 1 mount points"));
  EXPECT_THAT(ChildProcess{make_command({first_->get_root(), cluster_->get_temporary_directory()})}
                  .wait_for_exit()
                  .standard_error,
              HasSubstr("must be a mount of the cluster"));
}

}  // namespace
}  // namespace fieldlock
