// Programs that visit all entries of a directory.

#include <fmt/format.h>
#include <sched.h>
#include <sys/xattr.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <filesystem>
#include <span>
#include <thread>
#include <vector>

#include "cluster/mount/mount_fixture.h"

namespace fieldlock {
namespace {

TEST_F(Mount, PrefetchedAttributesShowEveryChangeAlsoAfterAPause) {
  constexpr std::size_t file_count = 12;
  Client client = cluster_->open_session();
  // The count of calls includes the mount's background calls, and precedes the grants. So a change can come
  // before its prefetch, and such a round is checked but does not count.
  constexpr std::size_t max_round_count = 12;
  std::size_t prefetched_round_count = 0;
  for (std::size_t round = 0; prefetched_round_count < 2; ++round) {
    ASSERT_LT(round, max_round_count) << "the mount had prefetched nothing";
    const bool is_paused = prefetched_round_count == 1;
    const std::string directory = fmt::format("round{}", round);
    ASSERT_TRUE(client.call(Mkdir{"/" + directory}));
    for (std::size_t index = 0; index < file_count; ++index)
      ASSERT_TRUE(client.call(Create{fmt::format("/{}/{}", directory, index), 0644}));
    std::vector<std::string> paths;
    for (const auto& entry : std::filesystem::directory_iterator{first_->get_path(directory)})
      paths.push_back(directory / entry.path().filename());

    // The lookup of the first entry fetches all others.
    const std::uint64_t call_count = sum_counters(*cluster_, "session.calls");
    ASSERT_EQ(stat_path(first_->get_path(paths.at(0))).st_mode, S_IFREG | 0644);
    ASSERT_TRUE(
        wait_until([&] { return sum_counters(*cluster_, "session.calls") >= call_count + file_count; }));

    const std::uint64_t revoke_count = sum_counters(*cluster_, "session.revokes");
    if (is_paused) first_->send_signal(SIGSTOP);
    EXPECT_TRUE(client.call(Chmod{"/" + paths.at(1), 0600}));
    EXPECT_TRUE(client.call(Unlink{"/" + paths.at(2)}));
    EXPECT_TRUE(client.call(SetXattr{"/" + paths.at(3), "security.label", "text"}));
    if (is_paused) first_->send_signal(SIGCONT);
    if (sum_counters(*cluster_, "session.revokes") > revoke_count) ++prefetched_round_count;

    EXPECT_EQ(stat_path(first_->get_path(paths[1])).st_mode, S_IFREG | 0600);
    EXPECT_FALSE(std::filesystem::exists(first_->get_path(paths[2])));
    EXPECT_EQ(::getxattr(first_->get_path(paths[3]).c_str(), "security.label", nullptr, 0), 4);
    EXPECT_EQ(get_error_number(::getxattr(first_->get_path(paths[4]).c_str(), "security.label", nullptr, 0)),
              ENODATA);
  }
}

TEST_F(Mount, ADirectorysLinkCountIncludesItsSubdirectories) {
  std::filesystem::create_directories(first_->get_path("parent/child"));
  write_path(first_->get_path("parent/file"), "");
  EXPECT_EQ(stat_path(second_->get_path("parent")).st_nlink, 3);
  std::filesystem::rename(first_->get_path("parent/child"), first_->get_path("child"));
  EXPECT_EQ(stat_path(second_->get_path("parent")).st_nlink, 2);
  EXPECT_EQ(stat_path(second_->get_root()).st_nlink, 4);
}

TEST_F(Mount, SelinuxLabelsAreUnsupported) {
  const std::string path = first_->get_root();
  EXPECT_EQ(get_error_number(::getxattr(path.c_str(), "security.selinux", nullptr, 0)), EOPNOTSUPP);
  EXPECT_EQ(get_error_number(::setxattr(path.c_str(), "security.selinux", "a", 1, 0)), EOPNOTSUPP);
}

/// Returns the threads of the process that have the policy SCHED_IDLE.
std::size_t count_idle_policy_threads(pid_t process_id) {
  return std::ranges::count_if(std::filesystem::directory_iterator{fmt::format("/proc/{}/task", process_id)},
                               [](const std::filesystem::directory_entry& task) {
                                 return ::sched_getscheduler(std::stoi(task.path().filename())) == SCHED_IDLE;
                               });
}

TEST_F(Mount, AReaderOnTheCallersCoreYieldsToOtherCallers) {
  if (std::thread::hardware_concurrency() < 2) GTEST_SKIP() << "needs two cores";
  const std::string path = first_->get_path("file");
  write_path(path, "text");
  std::atomic<bool> is_computing = false;
  std::jthread caller{[&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      if (!is_computing) EXPECT_EQ(stat_path(path).st_size, 4);
    }
  }};
  for (int round = 0; round < 3; ++round) {
    is_computing = false;
    ASSERT_TRUE(wait_until([&] { return count_idle_policy_threads(first_->get_process_id()) == 1; }));
    // The caller now starves the reader.
    is_computing = true;
    write_path(first_->get_path("other"), "text");
    ASSERT_TRUE(wait_until([&] { return count_idle_policy_threads(first_->get_process_id()) == 0; }));
  }
}

}  // namespace
}  // namespace fieldlock
