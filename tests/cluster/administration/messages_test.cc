#include <gmock/gmock.h>

#include "cluster/support/scenario.h"
#include "common/json/terminal_escape.h"

namespace fieldlock {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr auto control_text = "/absent/\x1b[2J\n\xc2\x9b";

TEST(EscapingTest, NoExecutablePrintsAControlCharacterOfAnArgument) {
  const std::vector<std::pair<std::string, std::vector<std::string>>> commands{
      {"fieldlock", {"stat", "/", "--config"}},
      {"fieldlock", {"cluster", "stop", "--directory"}},
      {"fieldlock", {"certificate", "list", "--directory"}},
      {"fieldlock", {"check-history"}},
      {"fieldlock", {}},
      {"fieldlockd", {"--config"}},
      {"fieldlockd", {"--config", "/absent"}},
      {"fieldlock-bench", {"--config", "/absent", "--workload"}},
      {"fieldlock-bench", {"--config", "/absent", "--workload", "/absent", "--rate"}},
      {"fieldlock-time", {"--config"}},
  };
  for (auto [executable, arguments] : commands) {
    arguments.emplace_back(control_text);
    SCOPED_TRACE(executable + testing::PrintToString(arguments));
    const CommandResult result = run_executable(executable, arguments);
    EXPECT_THAT(result.standard_error, HasSubstr(R"(/absent/\x1b[2J\x0a\xc2\x9b)"));
    EXPECT_THAT(result.standard_output + result.standard_error, Not(HasSubstr("\x1b")));
  }
}

TEST(EscapingTest, AShellRestoresAQuotedPath) {
  for (const std::string path : {control_text, "a b;$HOME", R"(it's\)", "demo/client.toml"}) {
    const std::string word = quote_for_shell(path);
    EXPECT_EQ(escape_control_characters(word), word);
    EXPECT_EQ((ChildProcess{{"/bin/bash", "-c", "printf %s " + word}}.wait_for_exit().standard_output), path);
  }
}

TEST(ArgumentErrorTest, EachEinvalNamesItsCause) {
  const TestCluster cluster{{.server_count = 1}};
  Client client = cluster.open_session();
  take_value(client.call(Mkdir{"/d"}));
  const InodeId symlink = take_value(client.call(Symlink{"/link", "d"})).inode;
  const std::string nul_text{"/a\0b", 4};
  const std::vector<std::pair<AnyRequest, std::string>> cases{
      {Mkdir{"/e", 0755, 3}, "fragments is 3; it must be a power of two"},
      {Mkdir{"/e", 0755, 2048}, "at most 1024"},
      {Mkdir{"/e", 0755, 2, 4}, "must not exceed fragments"},
      {Mkdir{"/e", 0755, 4, 2}, "number of servers"},
      {Rename{"/d", "/d/e"}, "inside the directory"},
      {Rename{"/d", nul_text}, "new_path contains a NUL"},
      {Rmdir{"/d/."}, "last component"},
      {Stat{"d"}, "must be absolute"},
      {Symlink{"/e", nul_text}, "target contains a NUL"},
      {Readlink{"/d"}, "not a symbolic link"},
      {Access{"/d", 8}, "mask is 8"},
      {SetSize{symlink, 1}, "not a regular file"},
      {SetXattr{"/d", "user.", "1"}, "nothing after its namespace"},
      {Lock{"/d", Groups::dirstat}, "groups must"},
      {Lock{"/d", Groups::size}, "groups must"},
  };
  for (const auto& [request, expected_text] : cases) {
    const Result<AnyReply> result = client.execute(request);
    ASSERT_EQ(get_result_status(result), Status::invalid_argument) << expected_text;
    EXPECT_THAT(result.error().message, HasSubstr(expected_text));
  }
  EXPECT_THAT(cluster.run_cli({"mkdir", "--fragments", "3", "/e"}).standard_error, HasSubstr("power of two"));
}

}  // namespace
}  // namespace fieldlock
