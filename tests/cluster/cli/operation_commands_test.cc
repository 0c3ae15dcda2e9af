#include <unistd.h>

#include "cluster/cli/command_fixture.h"

namespace fieldlock {
namespace {

using nlohmann::json;
using testing::HasSubstr;
using OperationCommands = CommandFixture;

TEST_F(OperationCommands, ChangeAndShowAttributes) {
  expect_success({"create", "-m", "600", "/a"});
  EXPECT_EQ(run_json({"stat", "/a"})["mode"], 0600);
  expect_success({"chown", "1000:100", "/a"});
  expect_success({"chown", ":200", "/a"});
  expect_success({"chmod", "0640", "/a"});
  expect_success({"set_size", "/a", "010"});
  expect_success({"set_times", "--mtime-ns", "5", "/a"});
  const std::string text = expect_success({"stat", "/a"});
  for (const char* line :
       {"uid: 1000\n", "gid: 200\n", "mode: 0640 (-rw-r-----)\n", "size: 10\n", "mtime_ns: 5 "}) {
    EXPECT_THAT(text, HasSubstr(line));
  }
  EXPECT_EQ(run_as(1000, {"access", "--mask", "6", "/a"}).exit_code, 0);
  EXPECT_THAT(run_as(7, {"access", "--mask", "4", "/a"}).standard_error, HasSubstr("EACCES"));
  EXPECT_EQ(run_as(7, {"access", "--mask", "4", "--supplementary-gids", "9,200", "/a"}).exit_code, 0);
  EXPECT_TRUE(run_json({"lock", "--groups", "xattr", "/a"}).contains("token"));
}

TEST_F(OperationCommands, KeepXattrValuesVerbatim) {
  for (const std::string value : {"", "[a,b]", "stat"}) {
    expect_success({"set_xattr", "/", "user.a", value});
    EXPECT_EQ(expect_success({"get_xattr", "/", "user.a"}), value + '\n');
  }
  expect_failure({"set_xattr", "--create", "/", "user.a", "x"}, "EEXIST");
  EXPECT_EQ(expect_success({"list_xattr", "/"}), "user.a\n");
  expect_success({"remove_xattr", "/", "user.a"});
  EXPECT_EQ(run_json({"get_xattr", "/", "user.a"})["status"], "ENODATA");
}

TEST_F(OperationCommands, ChangeNames) {
  expect_success({"mkdir", "--fragments", "4", "--servers", "2", "/d"});
  EXPECT_EQ(run_json({"locate", "/d"})["fragment_servers"].size(), 4);
  expect_success({"create", "/d/a"});
  expect_success({"link", "/d/a", "/d/b"});
  expect_success({"symlink", "a", "/d/l"});
  EXPECT_EQ(expect_success({"readlink", "/d/l"}), "a\n");
  EXPECT_EQ(run_json({"stat", "/d/l"})["link_count"], 2);
  EXPECT_EQ(run_json({"stat", "--no-follow", "/d/l"})["type"], "symlink");
  expect_failure({"rename", "--no-replace", "/d/a", "/d/l"}, "EEXIST");
  expect_success({"rename", "/d/a", "/d/c"});
  const json page = run_json({"list", "--limit", "1", "/d"});
  EXPECT_EQ(
      run_json({"list", "--cursor", page.at("cursor"), "/d"})["entries"].size() + page["entries"].size(), 3);
  expect_failure({"rmdir", "/d"}, "ENOTEMPTY");
  for (const char* path : {"/d/b", "/d/c", "/d/l"}) expect_success({"unlink", path});
  expect_success({"rmdir", "/d"});
}

TEST_F(OperationCommands, SetAndShowAcls) {
  expect_success({"mkdir", "/d"});
  expect_success({"set_acl", "--default", "/d", "u::rwx,g:7:rx,g::-,o::-"});
  expect_success({"create", "/d/f"});
  const std::string acl = "user::rw-,group::---,group:7:r-x,mask::r--,other::---";
  EXPECT_EQ(run_json({"stat", "/d/f"})["acl"], acl);
  EXPECT_THAT(expect_success({"stat", "/d/f"}), HasSubstr(acl));
  EXPECT_THAT(expect_success({"ls", "-l", "/d"}), HasSubstr("-rw-r-----+"));
  expect_failure({"set_acl", "/d/f", "u:7:r"}, "needs the entries");
  expect_success({"set_acl", "/d/f", ""});
  EXPECT_FALSE(run_json({"stat", "/d/f"}).contains("acl"));
}

TEST_F(OperationCommands, UseTheCredentialsOfTheProcess) {
  expect_success({"chmod", "777", "/"});
  ASSERT_EQ(cluster_.run_cli({"create", "/a"}).exit_code, 0);
  EXPECT_EQ(run_json({"stat", "/a"})["uid"], ::geteuid());
}

TEST_F(OperationCommands, EscapeNamesForTerminals) {
  expect_success({"create", "/\x1b[2J\n"});
  EXPECT_EQ(expect_success({"ls", "/"}), "\\x1b[2J\\x0a\n");
  expect_failure({"create", "/\x1b[2J\n"}, "create /\\x1b[2J\\x0a: EEXIST");
}

TEST_F(OperationCommands, ShowTheClusterStatusWithoutAQuorum) {
  cluster_.kill_server(1);
  cluster_.kill_server(2);
  const json status = json::parse(cluster_.run_cli({"cluster", "status", "--json"}).standard_output);
  EXPECT_EQ(status["failure_tolerance"], 1);
  EXPECT_EQ(status["servers"][2]["state"], "down");
  EXPECT_NE(status["servers"][0]["state"], "down");
}

TEST(CommandUsage, NamesTheBadArgument) {
  const std::vector<std::pair<std::vector<std::string>, std::string>> cases{
      {{"stta", "/"}, "unknown command 'stta'"},
      {{"cluster", "status", "--directory", "a", "--config", "b"}, "excludes"},
      {{"stat", "relative"}, "absolute path"},
      {{"stat", "--groups", "owner", "/"}, "owner"},
      {{"stat", "--uid=-1", "/"}, "--uid"},
      {{"chmod", "649", "/"}, "octal"},
      {{"chown", "1000:", "/"}, "GID"},
      {{"cluster", "start"}, "--directory"},
  };
  for (const auto& [arguments, message] : cases) {
    const CommandResult result = run_executable("fieldlock", arguments);
    EXPECT_EQ(result.exit_code, 2) << message;
    EXPECT_THAT(result.standard_error, HasSubstr(message));
  }
}

TEST(CheckHistoryCommand, TellsAStaleReadFromAFreshOne) {
  const auto check_read_of_mode = [](const std::string& mode) {
    const std::string history =
        R"({"op":"chmod","path":"/","mode":448,"status":"ok","start_ns":1,"end_ns":2})"
        "\n"
        R"({"op":"stat","path":"/","groups":["ownership"],"status":"ok","inode":"1","type":"directory",)"
        R"("uid":0,"gid":0,"start_ns":3,"end_ns":4,"mode":)" +
        mode + "}\n";
    return run_executable("fieldlock", {"check-history", "--json", "/dev/stdin"}, history);
  };
  EXPECT_EQ(check_read_of_mode("448").exit_code, 0);
  const CommandResult stale = check_read_of_mode("493");
  EXPECT_EQ(stale.exit_code, 1);
  EXPECT_EQ(json::parse(stale.standard_output)["violations"][0]["record_index"], 1);
  EXPECT_THAT(check_read_of_mode("true").standard_error, HasSubstr("/dev/stdin:2: key \"mode\""));
}

}  // namespace
}  // namespace fieldlock
