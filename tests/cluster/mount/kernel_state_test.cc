// The kernel's dentries, inodes and locks, while other clients change the namespace or stop.

#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/xattr.h>

#include <array>
#include <csignal>
#include <cstdio>
#include <fstream>
#include <future>
#include <thread>
#include <vector>

#include "cluster/mount/mount_fixture.h"
#include "cluster/mount/run_as_user.h"

namespace fieldlock {
namespace {

/// Runs `action` on a thread that has its own working directory.
void run_in_directory(const std::string& directory, auto action) {
  std::async(std::launch::async, [&] {
    ASSERT_EQ(::unshare(CLONE_FS), 0);
    ASSERT_EQ(::chdir(directory.c_str()), 0);
    action();
  }).get();
}

struct stat stat_descriptor(const Descriptor& file) {
  struct stat status{};
  EXPECT_EQ(get_error_number(::fstat(file.get(), &status)), 0);
  return status;
}

std::string get_descriptor_path(const Descriptor& file) {
  return fmt::format("/proc/self/fd/{}", file.get());
}

TEST_F(Mount, DotDotFollowsARenameElsewhereAtOnce) {
  for (const std::string name : {"old", "new", "new/deep"}) {
    std::filesystem::create_directory(first_->get_path(name));
    write_path(first_->get_path(name + "/label"), name);
  }
  std::filesystem::create_directories(first_->get_path("old/job/step"));
  run_in_directory(second_->get_path("old/job/step"), [&] {
    std::filesystem::rename(first_->get_path("old/job"), first_->get_path("new/job"));
    EXPECT_EQ(read_path("../../label"), "new");
    second_->send_signal(SIGSTOP);
    std::filesystem::rename(first_->get_path("new/job"), first_->get_path("new/deep/renamed"));
    second_->send_signal(SIGCONT);
    EXPECT_EQ(read_path("../../label"), "new/deep");
    EXPECT_EQ(std::filesystem::current_path(), second_->get_path("new/deep/renamed/step"));
  });
}

TEST_F(Mount, TheWorkingDirectoryOfAnIdleProcessFollowsChangesElsewhere) {
  std::filesystem::create_directories(first_->get_path("old/job"));
  const ChildProcess process{{"/usr/bin/env", "-C", second_->get_path("old/job"), "sleep", "600"}};
  const auto wait_for_path = [&](const std::string& name) {
    return wait_until([&] {
      return std::filesystem::read_symlink(fmt::format("/proc/{}/cwd", process.get_pid())) ==
             second_->get_path(name);
    });
  };
  ASSERT_TRUE(wait_for_path("old/job"));
  std::filesystem::rename(first_->get_path("old"), first_->get_path("new"));
  EXPECT_TRUE(wait_for_path("new/job"));
  std::filesystem::remove(first_->get_path("new/job"));
  EXPECT_TRUE(wait_for_path("new/job (deleted)"));
}

TEST_F(Mount, RenamesADirectoryThatWasMovedElsewhere) {
  for (const char* name : {"queued/job", "running", "done"})
    std::filesystem::create_directories(first_->get_path(name));
  const Descriptor directory = open_path(first_->get_path("queued/job"), O_PATH);
  std::filesystem::rename(second_->get_path("queued/job"), second_->get_path("running/job"));
  std::filesystem::rename(first_->get_path("running/job"), first_->get_path("done/job"));
  EXPECT_EQ(std::filesystem::read_symlink(get_descriptor_path(directory)), first_->get_path("done/job"));
}

TEST_F(Mount, FindsADirectoryThatWasMovedElsewhereBesideStreamsOfChanges) {
  for (const char* name : {"left", "right", "queued", "steps", "done"})
    std::filesystem::create_directory(first_->get_path(name));
  const auto start_renames = [&](const std::string& name, const std::string& other_name) {
    write_path(first_->get_path(name), "");
    return std::jthread{[path = first_->get_path(name),
                         other_path = first_->get_path(other_name)](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) {
        EXPECT_EQ(get_error_number(std::rename(path.c_str(), other_path.c_str())), 0);
        EXPECT_EQ(get_error_number(std::rename(other_path.c_str(), path.c_str())), 0);
      }
    }};
  };
  std::vector<std::jthread> threads;
  for (int index = 0; index < 4; ++index) {
    threads.push_back(start_renames(fmt::format("left/{}", index), fmt::format("right/{}", index)));
    threads.emplace_back(
        [path = first_->get_path(fmt::format("queued/fifo-{}", index))](const std::stop_token& stop_token) {
          while (!stop_token.stop_requested()) {
            EXPECT_EQ(get_error_number(::mkfifo(path.c_str(), 0600)), 0);
            EXPECT_EQ(get_error_number(::unlink(path.c_str())), 0);
          }
        });
  }
  Client client = cluster_->open_session();
  for (int index = 0; index < 10; ++index) {
    const std::string name = fmt::format("job-{}", index);
    std::filesystem::create_directory(first_->get_path("queued/" + name));
    std::filesystem::create_directory(first_->get_path("steps/" + name));
    ASSERT_TRUE(client.call(Rename{"/queued/" + name, "/done/" + name}));
    // The kernel repeats the call only once, although its path has two moved directories.
    const std::string step_path = fmt::format("done/{}/step", name);
    ASSERT_TRUE(client.call(Rename{"/steps/" + name, "/" + step_path}));
    EXPECT_NO_THROW(std::ignore = stat_path(first_->get_path(step_path)));
  }
}

// Only Linux 6.1 is known to drop a dentry after a denied lookup.
TEST_F(Mount, ADeniedLookupLeavesAnotherUsersWorkingDirectory) {
  std::filesystem::permissions(cluster_->get_temporary_directory(), std::filesystem::perms{0755});
  std::filesystem::create_directories(first_->get_path("private/job"));
  ASSERT_EQ(::chown(first_->get_path("private").c_str(), 1000, 1000), 0);
  ASSERT_EQ(::chmod(first_->get_path("private").c_str(), 0700), 0);
  cluster_->replace_client_certificate({Role::compute_node, "node"});
  const TestMount squashed{*cluster_, "squashed"};
  const std::string path = squashed.get_path("private/job");
  Descriptor directory;
  run_as_user(1000, [&] { directory = open_path(path, O_PATH); });
  for (const uid_t uid : {1001, 0}) {
    struct stat status{};
    run_as_user(uid, [&] { EXPECT_EQ(get_error_number(::stat(path.c_str(), &status)), EACCES); });
    EXPECT_EQ(std::filesystem::read_symlink(get_descriptor_path(directory)), path);
  }
}

// An O_PATH descriptor stops a call between its lookup and its next request.
TEST_F(Mount, ANameThatIsReplacedAfterItsLookupStillResolves) {
  for (const std::string name : {"old", "new"}) {
    write_path(first_->get_path(name + "-file"), name);
    std::filesystem::create_symlink(name, first_->get_path(name + "-symlink"));
    std::filesystem::create_directory(first_->get_path(name + "-directory"));
  }
  const Descriptor file = open_path(second_->get_path("old-file"), O_PATH);
  const Descriptor symlink = open_path(second_->get_path("old-symlink"), O_PATH | O_NOFOLLOW);
  const Descriptor directory = open_path(second_->get_path("old-directory"), O_PATH);
  for (const std::string type : {"file", "symlink", "directory"})
    std::filesystem::rename(first_->get_path("new-" + type), first_->get_path("old-" + type));

  EXPECT_EQ(stat_descriptor(file).st_size, 3);
  EXPECT_EQ(stat_descriptor(directory).st_nlink, 0);
  EXPECT_EQ(::listxattr(get_descriptor_path(file).c_str(), nullptr, 0), 0);
  std::array<char, 8> target{};
  EXPECT_EQ(::readlinkat(symlink.get(), "", target.data(), target.size()), 3);
  EXPECT_STREQ(target.data(), "old");
  EXPECT_TRUE(std::filesystem::is_empty(get_descriptor_path(directory)));
  EXPECT_EQ(get_error_number(::mkdirat(directory.get(), "child", 0700)), ENOENT);
  EXPECT_EQ(get_error_number(::openat(directory.get(), "child", O_CREAT | O_CLOEXEC, 0600)), ENOENT);
  EXPECT_EQ(read_path(get_descriptor_path(file)), "old");
}

void expect_usable_orphan(const Descriptor& file) {
  EXPECT_EQ(stat_descriptor(file).st_mode, S_IFREG | 0640);
  EXPECT_EQ(::fchmod(file.get(), 04755), 0);
  EXPECT_EQ(::fchown(file.get(), 5, 6), 0);
  EXPECT_EQ(::ftruncate(file.get(), 2), 0);
  const std::array<timespec, 2> times{{{.tv_sec = 7}, {.tv_sec = 8}}};
  EXPECT_EQ(::futimens(file.get(), times.data()), 0);
  const struct stat status = stat_descriptor(file);
  EXPECT_EQ(fmt::format("{} {:o} {} {} {}", status.st_nlink, status.st_mode, status.st_uid, status.st_size,
                        status.st_mtime),
            "0 100755 5 2 8");

  std::array<char, 32> text{};
  EXPECT_EQ(::fgetxattr(file.get(), "user.old", text.data(), text.size()), 5);
  EXPECT_STREQ(text.data(), "value");
  EXPECT_EQ(get_error_number(::fsetxattr(file.get(), "user.old", "", 0, XATTR_CREATE)), EEXIST);
  EXPECT_EQ(::fsetxattr(file.get(), "user.new", "", 0, 0), 0);
  EXPECT_EQ(::fremovexattr(file.get(), "user.old"), 0);
  EXPECT_EQ(::flistxattr(file.get(), text.data(), text.size()), 9);
  EXPECT_STREQ(text.data(), "user.new");

  write_text(open_path(get_descriptor_path(file), O_WRONLY | O_APPEND), "st");
  EXPECT_EQ(::fsync(file.get()), 0);
  EXPECT_EQ(read_path(get_descriptor_path(file)), "test");
}

TEST_F(Mount, AnUnlinkedOrReplacedOpenFileSupportsEveryCall) {
  const std::string path = first_->get_path("file");
  write_path(first_->get_path("other"), "other");
  for (const bool is_replaced : {false, true}) {
    const Descriptor file = open_path(path, O_RDWR | O_CREAT);
    write_text(file, "text");
    ASSERT_EQ(::setxattr(second_->get_path("file").c_str(), "user.old", "value", 5, 0), 0);
    ASSERT_EQ(::chmod(second_->get_path("file").c_str(), 0640), 0);
    ASSERT_EQ(
        is_replaced ? ::rename(first_->get_path("other").c_str(), path.c_str()) : ::unlink(path.c_str()), 0);
    expect_usable_orphan(file);
  }
}

/// The parameter makes the renaming mount serve one user.
class MountRenames : public Mount, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(SingleUser, MountRenames, testing::Bool());

TEST_P(MountRenames, ARenameThatWaitsForAPausedClientDelaysNoOther) {
  first_.reset();
  second_.reset();
  start_cluster({.lease_ms = 5000});
  first_.emplace(*cluster_, "first");
  second_.emplace(*cluster_, "second");
  for (const char* name : {"source1/job", "target1", "source2/job", "target2"})
    std::filesystem::create_directories(first_->get_path(name));
  Client observer = cluster_->open_session();
  if (GetParam()) {
    for (const auto& entry : std::filesystem::recursive_directory_iterator{first_->get_root()})
      std::filesystem::permissions(entry, std::filesystem::perms::all);
    cluster_->replace_client_certificate({.role = Role::single_user, .name = "user", .user = {1000, 1000}});
    first_.emplace(*cluster_, "first");
  }
  ASSERT_TRUE(wait_until([&] { return observer.stat("/source1/job", Groups::simple).value().is_cached; }));
  std::ignore = stat_path(second_->get_path("source1/job"));
  second_->send_signal(SIGSTOP);
  auto blocked = std::async(std::launch::async, [&] {
    std::filesystem::rename(first_->get_path("source1/job"), first_->get_path("target1/job"));
  });
  ASSERT_EQ(blocked.wait_for(100ms), std::future_status::timeout);
  std::filesystem::rename(first_->get_path("source2/job"), first_->get_path("target2/job"));
  blocked.get();
  const auto get_rename_time_ns = [&](const char* path) {
    return observer.stat(path).value().attributes.link->ctime_ns;
  };
  EXPECT_LT(get_rename_time_ns("/target2/job"), get_rename_time_ns("/target1/job"));
}

TEST_F(Mount, OnlyAStatGathersADirectorysStatistics) {
  if (std::ifstream{"/proc/self/stack"}.get() == EOF) GTEST_SKIP() << "needs /proc/PID/stack";
  Client client = cluster_->open_session();
  ASSERT_TRUE(client.call(Mkdir{.location = "/directory", .fragment_count = 8}));
  for (int index = 0; index < 20; ++index) {
    ASSERT_TRUE(client.call(Create{fmt::format("/directory/{}", index)}));
    EXPECT_EQ(stat_path(first_->get_path("directory")).st_size, index + 1);
  }
  const std::uint64_t gather_count = sum_counters(*cluster_, "gather.started");
  ASSERT_GT(gather_count, 0);
  for (int index = 0; index < 100; ++index) std::ignore = stat_path(first_->get_path("directory/0"));
  // The stack of a thread that stays on its core is unreadable, and the mount then gathers.
  EXPECT_LT(sum_counters(*cluster_, "gather.started") - gather_count, gather_count);
}

TEST_F(Mount, TimeoutsDoNotAddUpBehindALockInTheKernel) {
  constexpr int thread_count = 24;
  const TestMount mount{*cluster_, "short", get_data_directory(*cluster_), /*timeout_ms=*/2000};
  const Descriptor directory = open_path(mount.get_root(), O_RDONLY);
  cluster_->kill_servers({0, 1, 2});
  const auto start_time = std::chrono::steady_clock::now();
  std::array<std::future<int>, thread_count> results;
  for (auto& result : results)
    result =
        std::async(std::launch::async, [&] { return get_error_number(::fchmod(directory.get(), 0755)); });
  for (auto& result : results) EXPECT_EQ(result.get(), ETIMEDOUT);
  EXPECT_LT(std::chrono::steady_clock::now() - start_time, thread_count * 2s / 3);
}

TEST_F(Mount, AFatalSignalEndsACallThatWaitsForTheCluster) {
  write_path(first_->get_path("file"), "text");
  cluster_->kill_servers({0, 1, 2});
  for (const int signal_number : {SIGKILL, SIGTERM}) {
    // The handled SIGUSR1 uses the one interrupt that the kernel sends for a request.
    ChildProcess process{{"/bin/sh", "-c", "trap : USR1; : > \"$0\"", first_->get_path("absent")}};
    ASSERT_TRUE(wait_until(
        [&] { return read_path(fmt::format("/proc/{}/wchan", process.get_pid())).contains("request"); }));
    process.send_signal(SIGUSR1);
    const auto start_time = std::chrono::steady_clock::now();
    process.send_signal(signal_number);
    EXPECT_EQ(process.wait_for_exit().standard_error, "");
    EXPECT_LT(std::chrono::steady_clock::now() - start_time, 20s) << "the call ran to its timeout of 30 s";
  }
}

}  // namespace
}  // namespace fieldlock
