// System calls of which the kernel decides a part from replies that another mount can outdate.

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <barrier>
#include <cstdio>
#include <future>
#include <set>
#include <thread>
#include <vector>

#include "cluster/mount/mount_fixture.h"

namespace fieldlock {
namespace {

/// The parameter makes both mounts serve one user, so that the kernel checks no permissions.
class MountRaces : public Mount, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    Mount::SetUp();
    if (IsSkipped() || !GetParam()) return;
    std::filesystem::permissions(first_->get_root(), std::filesystem::perms::all);
    cluster_->replace_client_certificate({.role = Role::single_user, .name = "user", .user = {1000, 1000}});
    first_.emplace(*cluster_, "first");
    second_.emplace(*cluster_, "second");
  }

  /// Returns 0 or the errno.
  static int rename_entry(const TestMount& mount, const std::string& source, const std::string& target,
                          unsigned flags) {
    return get_error_number(::renameat2(AT_FDCWD, mount.get_path(source).c_str(), AT_FDCWD,
                                        mount.get_path(target).c_str(), flags));
  }

  /// Both mounts exchange the two names. Each call must succeed and take effect once.
  void check_concurrent_exchanges(const std::string& source, const std::string& target) {
    const ino_t source_inode = stat_path(first_->get_path(source)).st_ino;
    const ino_t target_inode = stat_path(first_->get_path(target)).st_ino;
    const auto exchange_names = [&](const TestMount* mount) {
      for (int index = 0; index < 25; ++index)
        EXPECT_EQ(rename_entry(*mount, source, target, RENAME_EXCHANGE), 0) << source;
    };
    for (int round = 0; round < 6; ++round) {
      {
        const std::jthread other{exchange_names, &*second_};
        exchange_names(&*first_);
      }
      for (const TestMount* mount : {&*first_, &*second_}) {
        ASSERT_EQ(stat_path(mount->get_path(source)).st_ino, source_inode) << source;
        ASSERT_EQ(stat_path(mount->get_path(target)).st_ino, target_inode) << target;
      }
    }
  }
};

TEST_P(MountRaces, OneOfTwoEqualRenamesSucceeds) {
  constexpr int round_count = 300;
  const auto get_source = [](int round) { return fmt::format("queued/{}", round); };
  const auto get_target = [](int round) { return fmt::format("claimed/{}", round); };
  for (const char* name : {"queued", "claimed"}) std::filesystem::create_directory(first_->get_path(name));
  Client client = cluster_->open_session();
  for (int round = 0; round < round_count; ++round) {
    const std::string path = "/" + get_source(round);
    ASSERT_TRUE(round % 3 == 0 ? client.call(Mkdir{path}) : client.call(Create{path}));
    if (round % 3 != 1) continue;
    // The kernel looks a target up twice if it has a stale dentry for it.
    write_path(first_->get_path(get_target(round)), "replaced");
    ASSERT_TRUE(std::filesystem::exists(second_->get_path(get_target(round))));
  }
  std::barrier barrier{2};
  const auto rename_sources = [&](const TestMount* mount, Duration delay_step) {
    std::vector<int> error_numbers;
    for (int round = 0; round < round_count; ++round) {
      barrier.arrive_and_wait();
      // The delay moves this mount's two lookups across the commit of the other mount's rename.
      std::this_thread::sleep_for(round % 50 * delay_step);
      error_numbers.push_back(get_error_number(std::rename(mount->get_path(get_source(round)).c_str(),
                                                           mount->get_path(get_target(round)).c_str())));
    }
    return error_numbers;
  };
  auto other = std::async(std::launch::async, rename_sources, &*second_, 20us);
  const std::vector<int> first_errors = rename_sources(&*first_, 0us);
  const std::vector<int> second_errors = other.get();
  for (int round = 0; round < round_count; ++round)
    EXPECT_EQ((std::set{first_errors[round], second_errors[round]}), (std::set{0, ENOENT}))
        << "round " << round;
}

TEST_P(MountRaces, ConcurrentExchangesInOneDirectorySucceed) {
  for (const std::string suffix : {"-a", "-b"}) {
    write_path(first_->get_path("file" + suffix), suffix);
    std::filesystem::create_symlink("file" + suffix, first_->get_path("symlink" + suffix));
    std::filesystem::create_directory(first_->get_path("directory" + suffix));
  }
  const Descriptor file = open_path(first_->get_path("file-a"), O_RDONLY);
  for (const std::string type : {"file", "symlink", "directory"})
    check_concurrent_exchanges(type + "-a", type + "-b");
  EXPECT_EQ(read_text(file), "-a");
  EXPECT_EQ(read_path(second_->get_path("symlink-b")), "-b");
}

TEST_P(MountRaces, ConcurrentExchangesBetweenDirectoriesSucceed) {
  for (const std::string parent : {"live", "staging"}) {
    std::filesystem::create_directories(first_->get_path(parent + "/directory"));
    write_path(first_->get_path(parent + "/file"), parent);
  }
  check_concurrent_exchanges("live/file", "staging/file");
  if (GetParam()) return;  // docs/reference/limits.md permits ESTALE for directories.
  const Descriptor directory = open_path(first_->get_path("live/directory"), O_RDONLY);
  check_concurrent_exchanges("live/directory", "staging/directory");
  struct stat parent{};
  ASSERT_EQ(get_error_number(::fstatat(directory.get(), "..", &parent, 0)), 0);
  EXPECT_EQ(parent.st_ino, stat_path(first_->get_path("live")).st_ino);
}

TEST_F(Mount, FollowsAMoveOfADirectoryWhoseEarlierNameWasARenameTarget) {
  for (const char* name : {"current", "new", "archive"})
    std::filesystem::create_directory(first_->get_path(name));
  const Descriptor root = open_path(first_->get_root(), O_PATH);
  const Descriptor directory = open_path(first_->get_path("current"), O_RDONLY);
  ASSERT_EQ(get_error_number(::renameat(root.get(), "current", root.get(), "old")), 0);
  ASSERT_EQ(get_error_number(::renameat(root.get(), "new", root.get(), "current")), 0);
  std::filesystem::rename(second_->get_path("old"), second_->get_path("archive/old"));
  struct stat parent{};
  ASSERT_EQ(get_error_number(::fstatat(directory.get(), "..", &parent, 0)), 0);
  EXPECT_EQ(parent.st_ino, stat_path(first_->get_path("archive")).st_ino);
}

TEST_P(MountRaces, ARenameBesideExchangesOfItsNamesHasALocalResult) {
  for (const char* name : {"source", "target"}) write_path(first_->get_path(name), name);
  const std::jthread exchanger{[&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      const int error_number = rename_entry(*second_, "source", "target", RENAME_EXCHANGE);
      EXPECT_TRUE(error_number == 0 || error_number == ENOENT) << error_number;
    }
  }};
  for (int round = 0; round < 200; ++round) {
    ASSERT_EQ(rename_entry(*first_, "source", "target", RENAME_NOREPLACE), EEXIST);
    ASSERT_EQ(rename_entry(*first_, "source", "target", 0), 0);
    ASSERT_EQ(get_error_number(::mknod(first_->get_path("source").c_str(), S_IFREG | 0644, 0)), 0);
  }
}

TEST_P(MountRaces, ConcurrentRemovalsAndReplacementsOfOneDirectoryNameGiveNoEstale) {
  const auto change_directories = [](const TestMount* mount, const std::string& source) {
    for (int round = 0; round < 200; ++round) {
      EXPECT_EQ(get_error_number(::mkdir(mount->get_path(source).c_str(), 0777)), 0);
      EXPECT_EQ(rename_entry(*mount, source, "target", 0), 0);
      if (round % 2 != 0) continue;
      const int error_number = get_error_number(::rmdir(mount->get_path("target").c_str()));
      EXPECT_TRUE(error_number == 0 || error_number == ENOENT) << error_number;
    }
  };
  const std::jthread other{change_directories, &*second_, "second"};
  change_directories(&*first_, "first");
}

// The reproduction live_directory_marked_dead.
TEST_F(Mount, AnRmdirOrARenameWithAnExpectedDirectoryRemovesNoOther) {
  Client client = cluster_->open_session();
  const InodeId moved = client.call(Mkdir{"/moved"}).value().inode;
  const InodeId target = client.call(Mkdir{"/target"}).value().inode;
  const InodeId source = client.call(Mkdir{"/source"}).value().inode;
  const auto get_status = [&](auto request) {
    const auto result = client.call(std::move(request));
    return result ? Status::ok : result.error().status;
  };
  EXPECT_EQ(get_status(Rmdir{"/target", moved}), Status::lock_lost);
  for (const char* name : {"/target", "/absent", "/source"}) {
    EXPECT_EQ(get_status(Rename{.location = "/source", .new_location = name, .expected_target = moved}),
              Status::lock_lost)
        << name;
  }
  EXPECT_EQ(get_status(Rename{.location = "/source", .new_location = "/target", .expected_target = target}),
            Status::ok);
  EXPECT_EQ(get_status(Rmdir{"/target", source}), Status::ok);
}

TEST_P(MountRaces, ALookupOfAMovedFileAndARenameOfHardLinksSucceed) {
  write_path(first_->get_path("old"), "text");
  const Descriptor root = open_path(first_->get_root(), O_PATH);
  // The last request of this call is its lookup.
  const Descriptor file{::openat(root.get(), "old", O_PATH | O_CLOEXEC)};
  ASSERT_TRUE(cluster_->open_session().call(Rename{"/old", "/new"}));
  EXPECT_EQ(get_error_number(::mkdirat(root.get(), "new", 0755)), EEXIST);
  EXPECT_EQ(get_error_number(::linkat(root.get(), "new", root.get(), "link", 0)), 0);
  EXPECT_EQ(get_error_number(::renameat(root.get(), "new", root.get(), "link")), 0);
  EXPECT_EQ(stat_path(second_->get_path("new")).st_nlink, 2);
}

TEST_P(MountRaces, ALookupOfAnExchangedDirectoryDoesNotWaitForItself) {
  constexpr Duration walk_timeout = 2s;
  for (const char* name : {"live/data", "staging/data"})
    std::filesystem::create_directories(first_->get_path(name));
  Client client = cluster_->open_session();
  Rename exchange{"/live/data", "/staging/data"};
  exchange.should_exchange = true;
  Duration min_duration = Duration::max();
  for (int round = 0; round < 5; ++round) {
    // These descriptors keep both dentries.
    const Descriptor live = open_path(first_->get_path("live/data"), O_RDONLY);
    const Descriptor staging = open_path(first_->get_path("staging/data"), O_RDONLY);
    const ino_t staged_inode = stat_path(first_->get_path("staging/data")).st_ino;
    ASSERT_TRUE(client.call(exchange));
    const TimePoint start_time = BootClock::now();
    EXPECT_EQ(stat_path(first_->get_path("live/data")).st_ino, staged_inode);
    min_duration = std::min(min_duration, BootClock::now() - start_time);
  }
  EXPECT_LT(min_duration, walk_timeout);
}

INSTANTIATE_TEST_SUITE_P(All, MountRaces, testing::Bool(),
                         [](const auto& info) { return info.param ? "one_user" : "all_users"; });

}  // namespace
}  // namespace fieldlock
