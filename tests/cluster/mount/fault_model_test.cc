#include "cluster/mount/mount_fixture.h"

namespace fieldlock {
namespace {

class MountFaults : public testing::TestWithParam<int> {};

TEST_P(MountFaults, ReadsAgreeWithTheModel) {
  if (!can_mount_fuse()) GTEST_SKIP() << "needs /dev/fuse and the right to mount";
  const ClusterSandbox sandbox;
  const CommandResult result =
      ChildProcess{{"/usr/bin/python3", "-B", FAULT_MODEL_PATH, get_executable_path("fieldlock"),
                    sandbox.get_temporary_directory(), "--duration", "30", "--seed",
                    std::to_string(GetParam()), "--base-port", std::to_string(sandbox.get_base_port())}}
          .wait_for_exit(500s);
  EXPECT_EQ(result.exit_code, 0) << result.standard_output << result.standard_error;
  EXPECT_FALSE(result.standard_error.contains("Sanitizer")) << result.standard_error;
}

INSTANTIATE_TEST_SUITE_P(Seeds, MountFaults, testing::Values(1, 2));

TEST(SqliteOnMounts, KeepsEveryCommitThroughAKilledMountAndServerFailures) {
  if (!can_mount_fuse()) GTEST_SKIP() << "needs /dev/fuse and the right to mount";
  const ClusterSandbox sandbox;
  const CommandResult result =
      ChildProcess{{"/usr/bin/python3", "-B",
                    std::filesystem::path{FAULT_MODEL_PATH}.replace_filename("sqlite_transactions.py"),
                    get_executable_path("fieldlock"), sandbox.get_temporary_directory(),
                    std::to_string(sandbox.get_base_port())}}
          .wait_for_exit(500s);
  EXPECT_EQ(result.exit_code, 0) << result.standard_output << result.standard_error;
  EXPECT_FALSE(result.standard_error.contains("Sanitizer")) << result.standard_error;
}

}  // namespace
}  // namespace fieldlock
