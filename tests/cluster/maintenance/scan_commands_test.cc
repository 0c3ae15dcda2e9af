// `fieldlock find`, `purge` and `wait`, and the atime that a purge relies on.

#include <csignal>
#include <sstream>

#include "cluster/maintenance/maintenance_support.h"

namespace fieldlock {
namespace {

using nlohmann::json;
using testing::HasSubstr;
using testing::UnorderedElementsAre;

class ScanCommands : public testing::Test {
 protected:
  ScanCommands() {
    call(Mkdir{"/scratch"});
    call(Mkdir{"/scratch/sub"});
    for (const char* path : {"/scratch/old", "/scratch/sub/old", "/outside"}) create_old_file(path);
    call(Create{"/scratch/new"});
    call(Chown{"/scratch/sub/old", 1000, 2000});
  }

  template <class Request>
  Request::Reply call(Request request) {
    return take_value(client.call(std::move(request)));
  }

  void create_old_file(const Location& location, FileCreation creation = FileCreation::unleased) {
    const InodeId file = call(Create{.location = location, .file_creation = creation}).inode;
    if (creation == FileCreation::unleased) call(SetSize{file, 10});
    const TimeUpdate time{TimeUpdate::Kind::value, read_wall_time_ns() - (std::chrono::days{100} / 1ns)};
    call(SetTimes{file, time, time});
  }

  [[nodiscard]] std::vector<std::string> run_for_lines(const std::vector<std::string>& arguments,
                                                       char separator = '\n') const {
    const CommandResult result = cluster.run_cli(arguments);
    EXPECT_EQ(result.exit_code, 0) << result.standard_error;
    std::vector<std::string> lines;
    std::istringstream output{result.standard_output};
    for (std::string line; std::getline(output, line, separator);) lines.push_back(line);
    return lines;
  }

  void expect_conditions() const {
    EXPECT_THAT(
        run_for_lines({"find", "/scratch/"}),
        UnorderedElementsAre("/scratch/old", "/scratch/new", "/scratch/sub", "/scratch/sub/old", "/scratch"));
    EXPECT_THAT(run_for_lines({"find", "/", "--older-than-days", "99"}),
                UnorderedElementsAre("/scratch/old", "/scratch/sub/old", "/outside"));
    EXPECT_THAT(run_for_lines({"find", "/", "--older-than-days", "101"}), UnorderedElementsAre());
    EXPECT_THAT(run_for_lines({"find", "/", "--older-than-days", "99", "--time", "atime,ctime"}),
                UnorderedElementsAre());
    EXPECT_THAT(run_for_lines({"find", "/", "--type", "d"}),
                UnorderedElementsAre("/", "/scratch", "/scratch/sub"));
    EXPECT_THAT(run_for_lines({"find", "/scratch", "--max-size", "9"}), UnorderedElementsAre("/scratch/new"));
    EXPECT_THAT(run_for_lines({"find", "/outside", "--name", "out*"}), UnorderedElementsAre("/outside"));
    const json row = run_report(cluster, {"find", "/", "--uid", "1000", "--gid", "2000"});
    EXPECT_EQ(row.at("path"), "/scratch/sub/old");
    EXPECT_EQ(row.at("size"), 10);
  }

  void expect_failure(const std::vector<std::string>& arguments, int exit_code,
                      const std::string& message) const {
    const CommandResult result = cluster.run_cli(arguments);
    EXPECT_EQ(result.exit_code, exit_code) << message;
    EXPECT_THAT(result.standard_error, HasSubstr(message));
  }

  [[nodiscard]] ChildProcess start_cli(std::vector<std::string> arguments) const {
    arguments.insert(arguments.begin(), get_executable_path("fieldlock"));
    return ChildProcess{arguments, {"FIELDLOCK_CONFIG=" + cluster.get_client_config_path().string()}};
  }

  TestCluster cluster{{.server_count = 1, .shard_count = 4, .store = TestStore::directory}};
  Client client = cluster.open_session();
};

TEST_F(ScanCommands, FindGivesAnAdminAndAUserTheSamePaths) {
  expect_conditions();
  cluster.replace_client_certificate({.name = "user", .user = {1000, 1000}});
  expect_conditions();
  call(Chmod{"/scratch/sub", 0700});
  expect_failure({"find", "/scratch"}, 1, "/scratch/sub: EACCES");
  expect_failure({"purge", "/scratch", "--uid", "1000"}, 1, "admin certificate");
}

TEST_F(ScanCommands, FindKeepsEachNameOnOneLine) {
  call(Create{"/scratch/a\nb"});
  EXPECT_THAT(run_for_lines({"find", "/scratch", "--name", "a*"}), testing::SizeIs(1));
  EXPECT_THAT(run_for_lines({"find", "/scratch", "--name", "a*", "-0"}, '\0'),
              UnorderedElementsAre("/scratch/a\nb"));
}

TEST_F(ScanCommands, PurgeRemovesWhatItsDryRunPrints) {
  InodeId directory = call(Stat{"/scratch"}).attributes.inode;
  std::string deep_path = "/scratch";
  for (const std::string name(255, 'd'); deep_path.size() < max_path_bytes; deep_path += '/' + name)
    directory = call(Mkdir{{directory, name}}).inode;
  create_old_file({directory, "old"});
  call(Link{"/scratch/old", "/scratch/link"});
  const auto expected =
      UnorderedElementsAre("/scratch/old", "/scratch/link", "/scratch/sub/old", deep_path + "/old");
  EXPECT_THAT(run_for_lines({"purge", "/scratch", "--older-than-days", "90", "--dry-run"}), expected);
  EXPECT_THAT(run_for_lines({"purge", "/scratch", "--older-than-days", "90", "--verbose"}), expected);
  EXPECT_THAT(run_for_lines({"find", "/", "--type", "f"}), UnorderedElementsAre("/scratch/new", "/outside"));
}

TEST_F(ScanCommands, PurgeSparesWhatChangesAfterItsScan) {
  constexpr int file_count = 8;
  call(Mkdir{"/moved"});
  for (int index = 0; index < file_count; ++index) create_old_file(fmt::format("/moved/{}", index));
  const auto count_files = [&](const char* path) { return call(List{path}).entries.size(); };
  ChildProcess purge = start_cli({"purge", "/moved", "--older-than-days", "90", "--max-rate", "1", "--json"});
  require_condition("the purge has begun", [&] { return count_files("/moved") < file_count; });
  purge.send_signal(SIGSTOP);
  call(Rename{"/moved", "/kept"});
  purge.send_signal(SIGCONT);
  const json report = json::parse(purge.wait_for_exit().standard_output);
  EXPECT_GT(count_files("/kept"), 0);
  EXPECT_EQ(report.at("changed_count"), count_files("/kept"));
  EXPECT_EQ(report.at("entry_count"), file_count - count_files("/kept"));
}

TEST_F(ScanCommands, PurgeSparesAFileWithAWriterUnlessAsked) {
  create_old_file("/scratch/open", FileCreation::leased);
  std::vector<std::string> arguments{"purge", "/scratch", "--name", "open"};
  EXPECT_EQ(run_report(cluster, arguments).at("open_count"), 1);
  arguments.emplace_back("--include-open");
  EXPECT_EQ(run_report(cluster, arguments).at("entry_count"), 1);
  EXPECT_FALSE(client.call(Stat{"/scratch/open"}));
}

TEST_F(ScanCommands, APurgeByAtimeSparesAFileThatWasRead) {
  const std::int64_t ctime_ns = call(Stat{"/scratch/old"}).attributes.get_ctime_ns();
  EXPECT_EQ(cluster.run_cli({"cat", "--uid", "1000", "/scratch/old"}).exit_code, 0);
  require_condition("the atime has advanced",
                    [&] { return call(Stat{"/scratch/old"}).attributes.size.value().atime_ns > ctime_ns; });
  EXPECT_EQ(call(Stat{"/scratch/old"}).attributes.get_ctime_ns(), ctime_ns);
  EXPECT_THAT(run_for_lines({"purge", "/scratch", "--older-than-days", "90", "--time", "atime", "-v"}),
              UnorderedElementsAre("/scratch/sub/old"));
}

TEST_F(ScanCommands, BadInputRemovesNothing) {
  expect_failure({"purge", "/scratch"}, 1, "needs a condition");
  expect_failure({"purge", "/absent", "--uid", "0"}, 1, "ENOENT");
  expect_failure({"purge", "scratch", "--uid", "0"}, 2, "absolute path");
  expect_failure({"purge", "/scratch", "--type", "d"}, 1, "removes no directory");
  expect_failure({"purge", "/scratch", "--uid", "0", "--type", ""}, 2, "--type");
  expect_failure({"purge", "/scratch", "--older-than-days", "-1"}, 2, "--older-than-days");
  expect_failure({"purge", "/scratch", "--older-than-days", "1", "--time", ""}, 2, "--time");
  expect_failure({"purge", "/scratch", "--older-than-days", "1", "--time", "atime"}, 1, "once a day");
  expect_failure({"purge", "/scratch", "--uid", "0", "--time", "atime"}, 2, "requires --older-than-days");
  expect_failure({"purge", "/scratch", "--min-size", "2", "--max-size", "1"}, 1, "exceeds");
  EXPECT_THAT(run_for_lines({"find", "/scratch", "--type", "f"}), testing::SizeIs(3));
}

TEST_F(ScanCommands, WaitExitsOnceThePathExists) {
  expect_failure({"wait", "--timeout-ms", "100", "/run/done"}, 1, "wait /run/done: ");
  ChildProcess waiter = start_cli({"wait", "--json", "/run/done"});
  call(Mkdir{"/run"});
  EXPECT_EQ(waiter.read_line(100ms), std::nullopt);
  call(Create{"/run/done"});
  const CommandResult result = waiter.wait_for_exit();
  EXPECT_EQ(result.exit_code, 0);
  EXPECT_THAT(result.standard_output, HasSubstr(R"("status":"ok")"));
}

}  // namespace
}  // namespace fieldlock
