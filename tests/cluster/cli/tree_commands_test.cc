#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <string>

#include "cluster/cli/command_fixture.h"
#include "cluster/support/take_value.h"

namespace fieldlock {
namespace {

using testing::HasSubstr;

std::uint64_t read_peak_resident_kib(pid_t pid) {
  std::ifstream status{fmt::format("/proc/{}/status", pid)};
  std::string word;
  while (status >> word && word != "VmHWM:") {
  }
  status >> word;
  return std::stoull(word);
}

std::uint64_t count_calls(const TestCluster& cluster) {
  std::uint64_t call_count = 0;
  for (const ServerReport& server : take_value(cluster.open_cluster().get_status(30s)).servers) {
    for (const auto& [name, value] : server.counters) call_count += name == "session.calls" ? value : 0;
  }
  return call_count;
}

class TreeCommands : public CommandFixture {
 protected:
  /// /tree holds symlinks to /outside and its file.
  void create_small_tree() const {
    expect_success({"mkdir", "-p", "/tree/sub/deep", "/outside"});
    for (const char* path : {"/tree/sub/a", "/outside/b"}) expect_success({"create", path});
    expect_success({"symlink", "/outside", "/tree/directory_link"});
    expect_success({"symlink", "/outside/b", "/tree/file_link"});
  }
};

TEST_F(TreeCommands, MkdirCreatesAncestorsWithTheDefaultMode) {
  EXPECT_EQ(run_json({"mkdir", "-p", "-m", "700", "/a/b/c/", "/a", "/a/b/d"})["entry_count"], 4);
  EXPECT_EQ(run_json({"stat", "/a"})["mode"], 0700);
  EXPECT_EQ(run_json({"stat", "/a/b"})["mode"], 0755);
  expect_success({"mkdir", "-p", "/a/b", "/"});
  expect_success({"create", "/a/file"});
  expect_failure({"mkdir", "-p", "/a/file"}, "EEXIST");
  expect_failure({"mkdir", "-p", "/a/file/x/y"}, "ENOTDIR");
}

TEST_F(TreeCommands, MaxRateBoundsTheEntriesPerSecond) {
  create_small_tree();
  EXPECT_THAT(run_as(0, {"rm", "-r", "--max-rate", "0", "/tree"}).standard_error, HasSubstr("--max-rate"));
  const auto start_time = std::chrono::steady_clock::now();
  EXPECT_EQ(run_json({"rm", "-r", "--max-rate", "5", "/tree"})["entry_count"], 6);
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, 1s);
}

// The same lookup keeps rm_empties_moved_directory from recurring.
TEST_F(TreeCommands, DoNotActBelowADirectoryWithoutSearchPermission) {
  expect_success({"mkdir", "-m", "744", "/top"});
  expect_success({"mkdir", "-m", "777", "/top/shared"});
  for (const char* path : {"/top/shared/secret", "/top/owned"}) {
    expect_success({"create", path});
    expect_success({"chown", "1000", path});
  }
  for (const std::vector<std::string>& arguments : std::vector<std::vector<std::string>>{
           {"ls", "-R", "/top"}, {"du", "/top"}, {"chmod", "-R", "700", "/top"}, {"rm", "-r", "/top"}}) {
    const CommandResult result = run_as(1000, arguments);
    EXPECT_THAT(result.standard_error, HasSubstr("/top/shared: EACCES")) << arguments.front();
    EXPECT_THAT(result.standard_output, testing::Not(HasSubstr("secret")));
  }
  for (const char* path : {"/top/shared/secret", "/top/owned"})
    EXPECT_EQ(run_json({"stat", path})["mode"], 0644);
}

TEST_F(TreeCommands, HandleMoreEntriesThanOnePageAndTheTaskLimit) {
  std::vector<std::string> arguments{"mkdir", "-p"};
  for (int index = 0; index < 1200; ++index) arguments.push_back(fmt::format("/tree/{}/leaf", index));
  expect_success(arguments);
  EXPECT_EQ(std::ranges::count(expect_success({"ls", "-lR", "/tree"}), '\n'), 2400);
  EXPECT_EQ(run_json({"chmod", "-R", "750", "/tree"})["entry_count"], 2401);
  const CommandResult removal = run_as(0, {"rm", "-r", "/tree"});
  EXPECT_EQ(removal.exit_code, 0);
  EXPECT_THAT(removal.standard_error, HasSubstr("rm: 2401 entries"));
  EXPECT_EQ(expect_success({"ls", "/"}), "");
}

TEST_F(TreeCommands, WalkADeepTreeWithoutHoldingItsPaths) {
  // The paths of these 2,400 levels have 690 MB together.
  constexpr std::uint64_t segment_count = 150;
  constexpr std::uint64_t segment_depth = 16;
  constexpr std::uint64_t max_resident_kib = 600'000;
  std::string suffix;
  for (std::uint64_t level = 1; level < segment_depth; ++level) suffix += "/" + std::string(255, 'd');
  std::vector<std::string> arguments{"mkdir", "-p"};
  for (std::uint64_t index = 0; index < segment_count; ++index)
    arguments.push_back(fmt::format("/{}{}", index, suffix));
  ASSERT_EQ(cluster_.run_cli(arguments).exit_code, 0);
  Client client = cluster_.open_session();
  for (std::uint64_t index = segment_count - 1; index > 0; --index)
    take_value(client.call(Rename{fmt::format("/{}", index), fmt::format("/{}{}/d", index - 1, suffix)}));
  EXPECT_TRUE(wait_until([&] {
    return take_value(client.call(Totals{"/"})).totals.subdirectory_count == segment_count * segment_depth;
  }));

  // The first line of a sorted listing follows the whole walk.
  ChildProcess listing{{get_executable_path("fieldlock"), "ls", "-R", "/"},
                       {"FIELDLOCK_CONFIG=" + cluster_.get_client_config_path().string()}};
  // The walk is a chain of 2,400 calls, so its duration depends on the host, and only its progress is
  // required.
  std::optional<std::string> line;
  for (std::uint64_t call_count = count_calls(cluster_); !(line = listing.read_line());) {
    const std::uint64_t earlier_count = std::exchange(call_count, count_calls(cluster_));
    ASSERT_GT(call_count, earlier_count) << listing.wait_for_exit().standard_error;
  }
  EXPECT_EQ(line, "/0");
  EXPECT_LT(read_peak_resident_kib(listing.get_pid()), max_resident_kib);
}

TEST_F(TreeCommands, LsSortsByTheBytesOfWholePaths) {
  expect_success({"mkdir", "-p", "/a/b/c", "/a.x/y", "/a0", "/a/b-"});
  EXPECT_EQ(expect_success({"ls", "-R", "/"}), "/a\n/a.x\n/a.x/y\n/a/b\n/a/b-\n/a/b/c\n/a0\n");
  EXPECT_EQ(expect_success({"ls", "/a.x/", "/a"}), "/a.x/y\n/a/b\n/a/b-\n");
}

TEST_F(TreeCommands, ReportsPrintAnErrorAsAJsonLine) {
  for (const char* command : {"ls", "du"}) {
    const auto result = run_as(0, {command, "--json", "/absent"});
    EXPECT_EQ(result.exit_code, 1) << command;
    EXPECT_EQ(nlohmann::json::parse(result.standard_output),
              (nlohmann::json{{"path", "/absent"}, {"status", "ENOENT"}}));
  }
}

TEST_F(TreeCommands, FollowNoSymlink) {
  create_small_tree();
  expect_success({"chmod", "-R", "700", "/tree"});
  expect_success({"chown", "-R", "5:6", "/tree"});
  EXPECT_EQ(run_json({"stat", "/tree/sub/a"})["mode"], 0700);
  EXPECT_EQ(run_json({"stat", "--no-follow", "/tree/file_link"})["uid"], 5);
  expect_failure({"rm", "-r", "/tree/directory_link/"}, "ENOTDIR");
  expect_success({"rm", "-r", "/tree"});
  const nlohmann::json outside = run_json({"stat", "/outside/b"});
  EXPECT_EQ(outside["mode"], 0644);
  EXPECT_EQ(outside["uid"], 0);
}

TEST_F(TreeCommands, ChmodKeepsTheOwnerAbleToDescend) {
  create_small_tree();
  expect_success({"chown", "-R", "5", "/tree"});
  for (const char* mode : {"000", "700"}) {
    EXPECT_EQ(run_as(5, {"chmod", "-R", mode, "/tree"}).exit_code, 0) << mode;
    EXPECT_EQ(run_json({"stat", "/tree/sub/deep"})["mode"], std::stoi(mode, nullptr, 8));
  }
}

TEST_F(TreeCommands, RmRefusesTheRootAndDirectoriesWithoutTheFlag) {
  create_small_tree();
  const std::string listing = expect_success({"ls", "-R", "/"});
  for (const char* path : {"/", "//", "/.", "/tree/..", "/tree/../"})
    expect_failure({"rm", "-rf", path}, "refusing");
  expect_failure({"rm", "/tree"}, "without -r");
  expect_failure({"rm", "/absent"}, "ENOENT");
  expect_success({"rm", "-f", "/absent"});
  EXPECT_EQ(expect_success({"ls", "-R", "/"}), listing);
}

TEST_F(TreeCommands, RmContinuesAfterAnError) {
  create_small_tree();
  expect_success({"chown", "5", "/tree"});
  const CommandResult result = run_as(5, {"rm", "-r", "/tree"});
  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("rm /tree/sub/a: EACCES"));
  EXPECT_EQ(expect_success({"ls", "/tree"}), "sub\n");
}

TEST_F(TreeCommands, LsAndDuDescribeTheTree) {
  create_small_tree();
  expect_success({"set_size", "/tree/sub/a", "123"});
  EXPECT_EQ(expect_success({"ls", "/tree"}), "directory_link\nfile_link\nsub\n");
  EXPECT_THAT(expect_success({"ls", "-l", "/tree"}), HasSubstr("Z file_link -> /outside/b\n"));
  EXPECT_THAT(expect_success({"ls", "-l", "/tree/sub/a"}),
              testing::MatchesRegex("-rw-r--r-- +1 +0 +0 +123 .*/a\n"));
  EXPECT_TRUE(wait_until([&] {
    return expect_success({"du", "/tree"}) ==
           "123\t3\t2\t/tree\n123\t1\t1\t/tree/sub\n0\t0\t0\t/tree/sub/deep\n";
  }));
  EXPECT_EQ(run_json({"du", "-s", "/tree"})["recursive_byte_count"], 123);
}

}  // namespace
}  // namespace fieldlock
