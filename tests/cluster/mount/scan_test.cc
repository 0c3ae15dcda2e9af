// Programs that visit all entries of a directory.

#include <fmt/format.h>
#include <sys/xattr.h>

#include <csignal>
#include <filesystem>
#include <span>
#include <vector>

#include "cluster/mount/mount_fixture.h"

namespace fieldlock {
namespace {

TEST_F(Mount, PrefetchedAttributesShowEveryChangeAlsoAfterAPause) {
  constexpr std::size_t file_count = 12;
  Client client = cluster_->open_session();
  for (const bool is_paused : {false, true}) {
    const std::string directory = is_paused ? "paused" : "running";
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
    EXPECT_GT(sum_counters(*cluster_, "session.revokes"), revoke_count) << "the mount had prefetched nothing";

    EXPECT_EQ(stat_path(first_->get_path(paths[1])).st_mode, S_IFREG | 0600);
    EXPECT_FALSE(std::filesystem::exists(first_->get_path(paths[2])));
    EXPECT_EQ(::getxattr(first_->get_path(paths[3]).c_str(), "security.label", nullptr, 0), 4);
    EXPECT_EQ(get_error_number(::getxattr(first_->get_path(paths[4]).c_str(), "security.label", nullptr, 0)),
              ENODATA);
  }
}

}  // namespace
}  // namespace fieldlock
