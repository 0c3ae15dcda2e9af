// `fieldlock run`, without a mount.

#include <gmock/gmock.h>

#include <list>

#include "cluster/support/test_cluster.h"

namespace fieldlock {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;
using ::testing::StartsWith;

class RunCommand : public testing::Test {
 protected:
  /// In `script`, $0 is the executable and $1 a temporary directory.
  [[nodiscard]] ChildProcess start_script(const std::string& script) const {
    return ChildProcess{
        {"/bin/sh", "-ec", "unset LD_PRELOAD; " + script, get_executable_path("fieldlock"), path},
        {"XDG_CACHE_HOME=" + path.string()}};
  }

  [[nodiscard]] std::string read_output(const std::string& script) const {
    const CommandResult result = start_script(script).wait_for_exit();
    EXPECT_EQ(result.exit_code, 0);
    EXPECT_EQ(result.standard_error, "");
    return result.standard_output;
  }

  TemporaryDirectory directory;
  const fs::path path = fs::canonical(directory.get_path());
};

TEST_F(RunCommand, PassesArgumentsUnchanged) {
  EXPECT_EQ(read_output(R"("$0" run -- printf '<%s>' '' '[a,b]' -- --help)"), "<><[a,b]><--><--help>");
  EXPECT_EQ(read_output(R"("$0" run printf '<%s>' --json)"), "<--json>");
}

TEST_F(RunCommand, HasTheExitCodeOfTheCommand) {
  const auto get_exit_code = [&](const std::string& arguments) {
    return start_script(R"(exec "$0" run )" + arguments).wait_for_exit().exit_code;
  };
  EXPECT_EQ(get_exit_code("-- sh -c 'exit 7'"), 7);
  EXPECT_EQ(get_exit_code("-- sh -c 'kill -KILL $$'"), 137);
  EXPECT_EQ(get_exit_code("-- /dev/null"), 126);
  EXPECT_EQ(get_exit_code("-- /absent"), 127);
  EXPECT_EQ(get_exit_code("--"), 2);
}

TEST_F(RunCommand, KeepsLimitsTheUmaskAndClosedDescriptors) {
  EXPECT_EQ(read_output(R"(ulimit -Sn 100; umask 077
                           "$0" run -- sh -c 'ulimit -Sn; umask; test ! -e /proc/self/fd/0' <&-)"),
            "100\n0077\n");
}

TEST_F(RunCommand, AppendsOnceToAnExistingPreload) {
  const std::string list = read_output(R"(export ASAN_OPTIONS=verify_asan_link_order=0
                                          LD_PRELOAD=libm.so.6 "$0" run -- "$0" run -- printenv LD_PRELOAD)");
  EXPECT_THAT(list, StartsWith("libm.so.6:" + path.string() + "/fieldlock/"));
  EXPECT_EQ(std::ranges::count(list, ':'), 1);
}

TEST_F(RunCommand, ConcurrentCommandsShareOneReadableCopy) {
  std::list<ChildProcess> commands;
  for (int index = 0; index < 8; ++index) {
    commands.emplace_back(std::vector<std::string>{get_executable_path("fieldlock"), "run", "grep", "-q",
                                                   path, "/proc/self/maps"},
                          std::vector{"XDG_CACHE_HOME=" + path.string()});
  }
  for (ChildProcess& command : commands) EXPECT_EQ(command.wait_for_exit().exit_code, 0);
  EXPECT_EQ(read_output(R"(stat -c %a "$1"/fieldlock "$1"/fieldlock/*)"), "755\n644\n");
}

TEST_F(RunCommand, ReplacesADamagedCopy) {
  EXPECT_EQ(read_output(R"("$0" run true; truncate -s 100 "$1"/fieldlock/*; "$0" run echo done)"), "done\n");
}

TEST_F(RunCommand, SkipsACacheThatOthersCanWrite) {
  EXPECT_EQ(read_output(R"(mkdir -m 777 "$1/fieldlock"; HOME=$1 "$0" run ls "$1/fieldlock")"), "");
}

TEST_F(RunCommand, PrefersTheInstalledLibrary) {
  const std::string script = R"sh(mkdir -p "$1/bin" "$1/lib/fieldlock"; cp "$0" "$1/bin"
                                  cp "$("$0" run printenv LD_PRELOAD)" "$1/lib/fieldlock/libfieldlock-aliases.so"
                                  "$1/bin/fieldlock" run cat /proc/self/maps)sh";
  EXPECT_THAT(read_output(script), HasSubstr(path.string() + "/lib/fieldlock/libfieldlock-aliases.so"));
}

}  // namespace
}  // namespace fieldlock
