// Directory aliases, through programs under `fieldlock run`.

#include <gmock/gmock.h>

#include "cluster/mount/mount_fixture.h"

namespace fieldlock {
namespace {

class MountAliases : public Mount {
 protected:
  [[nodiscard]] ChildProcess start_command(std::vector<std::string> command) const {
    command.insert(command.begin(), {get_executable_path("fieldlock"), "run", "--"});
    return ChildProcess{command, {"XDG_CACHE_HOME=" + cluster_->get_temporary_directory().string()}};
  }

  [[nodiscard]] ChildProcess start_script(const std::string& name, std::vector<std::string> arguments) const {
    arguments.insert(
        arguments.begin(),
        {"/usr/bin/python3", "-B", std::filesystem::path{FAULT_MODEL_PATH}.replace_filename("../" + name)});
    return start_command(std::move(arguments));
  }
};

TEST_F(MountAliases, ChangeNoResult) {
  const CommandResult result = start_script("check_aliases.py", {first_->get_root()}).wait_for_exit();
  EXPECT_EQ(result.exit_code, 0) << result.standard_error;
}

TEST_F(MountAliases, EnumeratedCallsAgreeWithTheKernel) {
  const std::filesystem::path kernel_root = cluster_->get_temporary_directory() / "kernel";
  std::filesystem::create_directory(kernel_root);
  const std::string stride = "11";  // The cases of the test without aliases.
  const CommandResult result =
      start_script("compare_system_calls.py", {kernel_root, first_->get_root(), stride}).wait_for_exit(500s);
  EXPECT_EQ(result.exit_code, 0) << result.standard_output << result.standard_error;
}

TEST_F(MountAliases, ABlockedUnlinkDoesNotHoldTheLockOfItsDirectory) {
  write_path(second_->get_path("locked"), "");
  std::optional<Client> holder = cluster_->open_session();
  ASSERT_TRUE(holder->call(Lock{"/locked", Groups::link}));
  ChildProcess removal = start_command({"unlink", first_->get_path("locked")});
  ASSERT_TRUE(wait_until(
      [&] { return read_path(fmt::format("/proc/{}/stack", removal.get_pid())).contains("fuse_unlink"); }));
  write_path(first_->get_path("new"), "");
  EXPECT_TRUE(std::filesystem::exists(second_->get_path("locked")));
  holder.reset();
  EXPECT_EQ(removal.wait_for_exit().exit_code, 0);
  EXPECT_FALSE(std::filesystem::exists(second_->get_path("locked")));
}

}  // namespace
}  // namespace fieldlock
