#include "cluster/mount/mount_fixture.h"

namespace fieldlock {
namespace {

/// Runs a script of fault_model/ in a cluster with the content store that FIELDLOCK_TEST_STORE names.
void run_script(const ClusterSandbox& sandbox, const std::string& name, std::vector<std::string> arguments,
                bool uses_aliases = false) {
  const TestStore kind = read_test_store_variable();
  SandboxStore store{sandbox, kind};
  arguments.insert(arguments.begin(),
                   {"/usr/bin/python3", "-B", std::filesystem::path{FAULT_MODEL_PATH}.replace_filename(name),
                    get_executable_path("fieldlock"), sandbox.get_temporary_directory()});
  std::vector<std::string> environment =
      kind == TestStore::s3 ? store.get_s3_server().list_environment() : std::vector<std::string>{};
  std::erase_if(environment, [](const std::string& entry) { return entry.starts_with("AWS_CA_BUNDLE="); });
  if (const auto& config = store.get_store_config())
    environment.push_back("FIELDLOCK_TEST_STORE_LOCATION=" + format_store_location(config->location));
  if (uses_aliases) {
    arguments.insert(arguments.begin(), {get_executable_path("fieldlock"), "run", "--"});
    environment.push_back("XDG_CACHE_HOME=" + sandbox.get_temporary_directory().string());
  }
  const CommandResult result = ChildProcess{arguments, environment}.wait_for_exit(500s);
  EXPECT_EQ(result.exit_code, 0) << result.standard_output << result.standard_error;
  EXPECT_FALSE(result.standard_error.contains("Sanitizer")) << result.standard_error;
}

class MountFaults : public testing::TestWithParam<int> {};

TEST_P(MountFaults, ReadsAgreeWithTheModel) {
  if (!can_mount_fuse()) GTEST_SKIP() << "needs /dev/fuse and the right to mount";
  const ClusterSandbox sandbox;
  run_script(sandbox, "main.py",
             {"--duration", "30", "--seed", std::to_string(GetParam()), "--base-port",
              std::to_string(sandbox.get_base_port())});
}

INSTANTIATE_TEST_SUITE_P(Seeds, MountFaults, testing::Values(1, 2));

TEST(MountFaultsUnderAliases, ReadsAgreeWithTheModel) {
  if (!can_mount_fuse()) GTEST_SKIP() << "needs /dev/fuse and the right to mount";
  const ClusterSandbox sandbox;
  run_script(sandbox, "main.py",
             {"--duration", "20", "--seed", "3", "--base-port", std::to_string(sandbox.get_base_port())},
             /*uses_aliases=*/true);
}

TEST(SqliteOnMounts, KeepsEveryCommitThroughAKilledMountAndServerFailures) {
  if (!can_mount_fuse()) GTEST_SKIP() << "needs /dev/fuse and the right to mount";
  const ClusterSandbox sandbox;
  run_script(sandbox, "sqlite_transactions.py", {std::to_string(sandbox.get_base_port())});
}

}  // namespace
}  // namespace fieldlock
