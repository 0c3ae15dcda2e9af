#include <dirent.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/statvfs.h>
#include <sys/sysmacros.h>
#include <sys/xattr.h>

#include <array>
#include <csignal>
#include <future>
#include <map>

#include "cluster/mount/mount_fixture.h"
#include "cluster/mount/run_as_user.h"

namespace fieldlock {
namespace {

TEST_F(Mount, TheNextStatSeesAChmodAlsoAfterAPause) {
  const std::string path = second_->get_path("file");
  write_path(first_->get_path("file"), "text");
  const Descriptor file = open_path(path, O_RDONLY);
  Client observer = cluster_->open_session();
  for (const auto& [mode, is_paused] : {std::pair{0600U, false}, {0640U, true}}) {
    // Once the cluster grants the file's groups again, the stat leaves them in the second mount's cache.
    ASSERT_TRUE(wait_until([&] { return observer.stat("/file").value().is_cached; }));
    ASSERT_NE(stat_path(path).st_mode, S_IFREG | mode);
    if (is_paused) second_->send_signal(SIGSTOP);
    EXPECT_EQ(::chmod(first_->get_path("file").c_str(), mode), 0);
    auto by_path = std::async(std::launch::async, stat_path, path);
    if (is_paused) {
      EXPECT_EQ(by_path.wait_for(100ms), std::future_status::timeout) << "the kernel answered from a cache";
      second_->send_signal(SIGCONT);
    }
    struct stat status{};
    EXPECT_EQ(::fstat(file.get(), &status), 0);
    EXPECT_EQ(status.st_mode, S_IFREG | mode);
    EXPECT_EQ(by_path.get().st_mode, S_IFREG | mode);
  }
}

TEST_F(Mount, OpenChecksTheCallersPermissions) {
  std::filesystem::permissions(cluster_->get_temporary_directory(), std::filesystem::perms{0755});
  const std::string path = first_->get_path("file");
  write_path(path, "text");
  ASSERT_EQ(::chmod(path.c_str(), 0644), 0);
  run_as_user(1000, [&] {
    EXPECT_EQ(read_path(path), "text");
    EXPECT_EQ(get_error_number(::open(path.c_str(), O_WRONLY)), EACCES);
    EXPECT_EQ(get_error_number(::open(path.c_str(), O_RDONLY | O_TRUNC)), EACCES);
  });
  ASSERT_EQ(::chmod(second_->get_path("file").c_str(), 0600), 0);
  run_as_user(1000, [&] { EXPECT_EQ(get_error_number(::open(path.c_str(), O_RDONLY)), EACCES); });
  EXPECT_EQ(read_path(path), "text");
}

TEST_F(Mount, ASupplementaryGroupGrantsAndDeniesSearch) {
  std::filesystem::permissions(cluster_->get_temporary_directory(), std::filesystem::perms{0755});
  const std::string directory = second_->get_path("directory");
  std::filesystem::create_directory(directory);
  write_path(directory + "/file", "text");
  ASSERT_EQ(::chown(directory.c_str(), 0, 7), 0);
  const auto expect_stat_error = [&](gid_t supplementary_gid, int error_number) {
    struct stat status{};
    const std::string path = first_->get_path("directory/file");
    run_as_user(1000, [&] { EXPECT_EQ(get_error_number(::stat(path.c_str(), &status)), error_number); },
                {supplementary_gid});
  };
  for (const mode_t mode : {0711U, 0701U, 0710U, 0700U}) {
    SCOPED_TRACE(fmt::format("mode {:o}", mode));
    ASSERT_EQ(::chmod(directory.c_str(), mode), 0);
    expect_stat_error(7, (mode & S_IXGRP) != 0 ? 0 : EACCES);
    expect_stat_error(8, (mode & S_IXOTH) != 0 ? 0 : EACCES);
  }
}

TEST_F(Mount, AWriteClearsSetuidAndALaterChmodRestoresIt) {
  std::filesystem::permissions(cluster_->get_temporary_directory(), std::filesystem::perms{0755});
  ASSERT_EQ(::chmod(first_->get_root().c_str(), 0777), 0);
  write_path(first_->get_path("other"), "text");
  ASSERT_EQ(::chmod(first_->get_path("other").c_str(), 06777), 0);
  const mode_t previous_umask = ::umask(027);
  run_as_user(1000, [&] {
    const Descriptor other = open_path(first_->get_path("other"), O_WRONLY);
    write_text(other, "x");
    EXPECT_EQ(stat_path(second_->get_path("other")).st_mode, S_IFREG | 0777);

    const Descriptor own = open_path(first_->get_path("own"), O_WRONLY | O_CREAT, 0555);
    EXPECT_EQ(stat_path(second_->get_path("own")).st_mode, S_IFREG | 0550);
    write_text(own, "text");
    EXPECT_EQ(::fchmod(own.get(), 04755), 0);
  });
  ::umask(previous_umask);
  EXPECT_EQ(stat_path(second_->get_path("own")).st_mode, S_IFREG | 04755);
  EXPECT_EQ(read_path(second_->get_path("other")), "xext");
}

TEST_F(Mount, ExactlyOneExclusiveCreateWins) {
  constexpr int name_count = 50;
  const auto create_names = [](const TestMount& mount) {
    int created_count = 0;
    for (int index = 0; index < name_count; ++index) {
      const Descriptor file{::open(mount.get_path(std::to_string(index)).c_str(), O_CREAT | O_EXCL, 0644)};
      EXPECT_TRUE(file.is_open() || errno == EEXIST);
      created_count += file.is_open() ? 1 : 0;
    }
    return created_count;
  };
  auto other = std::async(std::launch::async, create_names, std::cref(*second_));
  const int first_count = create_names(*first_);
  EXPECT_EQ(first_count + other.get(), name_count);
}

TEST_F(Mount, DirectoryOffsetsSurviveChanges) {
  constexpr int name_count = 1200;
  Client client = cluster_->open_session();
  std::vector<std::promise<bool>> creations(name_count);
  for (int index = 0; index < name_count; ++index) {
    client.call_async(Create{"/" + std::to_string(index)}, {}, [&, index](Result<InodeReply> reply) {
      creations[index].set_value(reply.has_value());
    });
  }
  for (auto& creation : creations) EXPECT_TRUE(creation.get_future().get());

  const std::unique_ptr<DIR, int (*)(DIR*)> stream{::opendir(first_->get_root().c_str()), ::closedir};
  std::map<long, std::string> names;
  for (long offset = 0; const dirent* entry = ::readdir(stream.get()); offset = ::telldir(stream.get()))
    names[offset] = entry->d_name;
  ASSERT_EQ(names.size(), name_count + 2);
  ASSERT_TRUE(client.call(Unlink{"/" + names.at(2)}));
  for (const long offset : {1100, 3, 700}) {
    ::seekdir(stream.get(), offset);
    EXPECT_EQ(::readdir(stream.get())->d_name, names.at(offset));
  }
  ::rewinddir(stream.get());
  int entry_count = 0;
  while (::readdir(stream.get()) != nullptr) ++entry_count;
  EXPECT_EQ(entry_count, name_count + 1);
}

TEST_F(Mount, ShowsTheSpecialFilesThatTheCommandCreates) {
  EXPECT_EQ(
      cluster_->run_cli({"create", "--type", "block_device", "--device", "259:70000", "/device"}).exit_code,
      0);
  const struct stat device = stat_path(first_->get_path("device"));
  EXPECT_EQ(device.st_mode, S_IFBLK | 0644);
  EXPECT_EQ(device.st_rdev, makedev(259, 70000));
  EXPECT_EQ(cluster_->run_cli({"batch"}, R"({"op":"create","path":"/fifo","type":"fifo"})").exit_code, 0);
  EXPECT_TRUE(S_ISFIFO(stat_path(first_->get_path("fifo")).st_mode));
  EXPECT_TRUE(
      cluster_->run_cli({"create", "--type", "directory", "/other"}).standard_error.contains("--type"));
  EXPECT_TRUE(cluster_->run_cli({"create", "--device", "8", "/other"}).standard_error.contains("MINOR"));
}

// Pins a documented limit. If it fails, the kernel has started to forward these locks.
TEST_F(Mount, TheKernelDecidesDirectoryLocksWithoutTheMount) {
  const Descriptor first = open_path(first_->get_root(), O_RDONLY | O_DIRECTORY);
  const Descriptor second = open_path(second_->get_root(), O_RDONLY | O_DIRECTORY);
  ASSERT_EQ(::flock(first.get(), LOCK_EX), 0);
  second_->send_signal(SIGSTOP);
  auto result = std::async(std::launch::async, ::flock, second.get(), LOCK_EX | LOCK_NB);
  EXPECT_EQ(result.wait_for(120s), std::future_status::ready);
  second_->send_signal(SIGCONT);
  EXPECT_EQ(result.get(), 0);

  // No fcntl lock on a directory excludes another, because a write lock needs a writable descriptor.
  struct flock lock{.l_type = F_WRLCK};
  EXPECT_EQ(get_error_number(::fcntl(first.get(), F_SETLK, &lock)), EBADF);
  EXPECT_EQ(get_error_number(::open(first_->get_root().c_str(), O_RDWR)), EISDIR);
}

TEST_F(Mount, ReportsTheCapacityOfADirectoryStore) {
  if (store_ != TestStore::directory) GTEST_SKIP() << "a bucket has no capacity";
  struct statvfs expected{};
  struct statvfs actual{};
  ASSERT_EQ(::statvfs(cluster_->get_store_config()->location.directory.c_str(), &expected), 0);
  ASSERT_EQ(::statvfs(first_->get_root().c_str(), &actual), 0);
  EXPECT_EQ(actual.f_blocks, expected.f_blocks);
  EXPECT_EQ(actual.f_namemax, max_name_bytes);
}

TEST_F(Mount, ASignalUnmountsAndPublishesOpenFiles) {
  const Descriptor file = open_path(first_->get_path("file"), O_WRONLY | O_CREAT);
  write_text(file, "text");
  EXPECT_EQ(first_->stop_process(SIGINT).exit_code, 0);
  EXPECT_FALSE(first_->is_mounted());
  EXPECT_EQ(read_path(second_->get_path("file")), "text");
}

}  // namespace
}  // namespace fieldlock
