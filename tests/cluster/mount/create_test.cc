// The lookups of creates and renames, which the mount answers without a call of their own.

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mount.h>

#include <csignal>
#include <cstdio>
#include <filesystem>

#include "cluster/mount/mount_fixture.h"
#include "cluster/mount/run_as_user.h"

namespace fieldlock {
namespace {

constexpr uid_t user_id = 1000;

class MountCreate : public Mount {
 protected:
  void SetUp() override {
    Mount::SetUp();
    if (IsSkipped()) return;
    std::filesystem::permissions(cluster_->get_temporary_directory(), std::filesystem::perms::others_exec,
                                 std::filesystem::perm_options::add);
    client_.emplace(cluster_->open_session());
    ASSERT_TRUE(client_->call(Mkdir{"/out", 0777}));
  }

  [[nodiscard]] std::string get_path(const std::string& name) const {
    return first_->get_path("out/" + name);
  }
  [[nodiscard]] std::string get_remote_path(const std::string& name) const {
    return second_->get_path("out/" + name);
  }

  /// Returns its name. The mount then expects the next name of an open with O_CREAT to be absent too.
  std::string create_file() {
    std::string name = fmt::format("file-{}", file_count_++);
    write_path(get_path(name), "new");
    return name;
  }

  /// Returns the errno of an open with O_CREAT that follows a successful create.
  int open_after_create(const std::string& name, int flags) {
    create_file();
    const Descriptor file{::open(get_path(name).c_str(), O_CREAT | O_CLOEXEC | flags, 0600)};
    return get_error_number(file.get());
  }

  /// A slow run adds polls of the write lock, so this returns the least count of several.
  std::uint64_t count_calls(const std::function<void()>& action) {
    std::uint64_t call_count = UINT64_MAX;
    for (int index = 0; index < 20; ++index) {
      const std::uint64_t initial_count = sum_counters(*cluster_, "session.calls");
      run_as_user(user_id, action);
      call_count = std::min(call_count, sum_counters(*cluster_, "session.calls") - initial_count);
    }
    return call_count;
  }

  std::optional<Client> client_;
  int file_count_ = 0;
};

TEST_F(MountCreate, AFileTakesTwoCallsAndItsRenameTwoMore) {
  EXPECT_EQ(count_calls([&] { create_file(); }), 2);
  EXPECT_EQ(count_calls([&] {
              const std::string path = get_path(create_file());
              std::filesystem::rename(path, path + ".final");
            }),
            4);
}

TEST_F(MountCreate, AnOpenFindsWhatAnotherMountHasCreated) {
  for (const std::string name : {"writable", "exclusive", "target"}) {
    write_path(get_remote_path(name), "old");
    ASSERT_EQ(::chmod(get_remote_path(name).c_str(), 0666), 0);
  }
  write_path(get_remote_path("protected"), "old");
  std::filesystem::create_directory(get_remote_path("directory"));
  std::filesystem::create_symlink("target", get_remote_path("link"));
  std::filesystem::create_symlink("absent", get_remote_path("dangling"));
  run_as_user(user_id, [&] {
    EXPECT_EQ(open_after_create("writable", O_WRONLY), 0);
    EXPECT_EQ(open_after_create("exclusive", O_WRONLY | O_EXCL), EEXIST);
    EXPECT_EQ(open_after_create("protected", O_WRONLY | O_TRUNC), EACCES);
    EXPECT_EQ(open_after_create("directory", O_WRONLY), EISDIR);
    EXPECT_EQ(open_after_create("link", O_WRONLY | O_TRUNC), 0);
    EXPECT_EQ(open_after_create("dangling", O_WRONLY), 0);
  });
  EXPECT_EQ(read_path(get_remote_path("writable")), "old");
  EXPECT_EQ(read_path(get_remote_path("protected")), "old");
  EXPECT_EQ(read_path(get_remote_path("target")), "");
  EXPECT_EQ(stat_path(get_remote_path("absent")).st_uid, user_id);
}

TEST_F(MountCreate, AnExistingFileOpensWhereNoneCanBeCreatedAlsoAfterAPause) {
  for (const bool is_paused : {false, true}) {
    ASSERT_TRUE(client_->call(Chmod{"/out", 0777}));
    run_as_user(user_id, [&] {
      const std::string name = create_file() + ".existing";
      if (is_paused) first_->send_signal(SIGSTOP);
      ASSERT_TRUE(client_->call(Create{"/out/" + name, 0666}));
      ASSERT_TRUE(client_->call(Chmod{"/out", 0755}));
      if (is_paused) first_->send_signal(SIGCONT);
      EXPECT_NO_THROW(write_path(get_path(name), "text"));
      EXPECT_EQ(get_error_number(::creat(get_path("denied").c_str(), 0600)), EACCES);
    });
  }
}

TEST_F(MountCreate, AnotherUserAndAReadOnlyMountOpenAnExistingFile) {
  ASSERT_TRUE(client_->call(Chmod{"/out", 0755}));
  for (const std::string name : {"/out/first", "/out/second"}) ASSERT_TRUE(client_->call(Create{name, 0666}));
  create_file();
  run_as_user(user_id, [&] { EXPECT_NO_THROW(write_path(get_path("first"), "text")); });

  const std::filesystem::path view = cluster_->get_temporary_directory() / "read-only";
  std::filesystem::create_directory(view);
  ASSERT_EQ(::mount(get_path("").c_str(), view.c_str(), nullptr, MS_BIND, nullptr), 0);
  EXPECT_EQ(::mount(nullptr, view.c_str(), nullptr, MS_REMOUNT | MS_BIND | MS_RDONLY, nullptr), 0);
  create_file();
  EXPECT_NO_THROW(std::ignore = open_path(view / "second", O_RDONLY | O_CREAT));
  ::umount2(view.c_str(), MNT_DETACH);
}

TEST_F(MountCreate, EachCallHasTheCurrentSupplementaryGids) {
  constexpr gid_t group_id = 500;
  ASSERT_TRUE(client_->call(Chown{"/out", 0, group_id}));
  ASSERT_TRUE(client_->call(Chmod{"/out", 0775}));
  ASSERT_TRUE(client_->call(Mkdir{"/open", 0777}));
  run_as_user(user_id, [&] {
    const std::string path = first_->get_path("open/file");
    write_path(path, "text");
    ASSERT_EQ(::syscall(SYS_setresuid, -1, 0, -1), 0);
    ASSERT_EQ(::syscall(SYS_setgroups, 1, &group_id), 0);
    ASSERT_EQ(::syscall(SYS_setresuid, -1, user_id, -1), 0);
    EXPECT_EQ(get_error_number(std::rename(path.c_str(), get_path("moved").c_str())), 0);
    EXPECT_NO_THROW(create_file());
  });
}

TEST_F(MountCreate, ARenameActsOnTheTargetThatAnotherMountHasCreated) {
  for (const std::string name : {"replaced", "kept", "exchanged"}) write_path(get_remote_path(name), "old");
  std::filesystem::create_directory(get_remote_path("directory"));
  const auto rename_new_file = [&](const std::string& name, unsigned flags) {
    const std::string path = get_path(create_file());
    return get_error_number(flags == 0
                                ? std::rename(path.c_str(), get_path(name).c_str())
                                : ::renameat2(AT_FDCWD, path.c_str(), AT_FDCWD, get_path(name).c_str(), flags));
  };
  EXPECT_EQ(rename_new_file("replaced", 0), 0);
  EXPECT_EQ(rename_new_file("directory", 0), EISDIR);
  EXPECT_EQ(rename_new_file("kept", RENAME_NOREPLACE), EEXIST);
  EXPECT_EQ(rename_new_file("exchanged", RENAME_EXCHANGE), 0);
  EXPECT_EQ(read_path(get_remote_path("replaced")), "new");
  EXPECT_EQ(read_path(get_remote_path("kept")), "old");
  EXPECT_EQ(read_path(get_remote_path("exchanged")), "new");
}

TEST_F(MountCreate, ARenameActsOnTheCurrentSource) {
  const std::string removed = create_file();
  ASSERT_TRUE(client_->call(Unlink{"/out/" + removed}));
  EXPECT_EQ(get_error_number(std::rename(get_path(removed).c_str(), get_path(removed).c_str())), ENOENT);

  // With the file as the source, the kernel would refuse the trailing slash by itself.
  const std::string replaced = create_file();
  ASSERT_TRUE(client_->call(Unlink{"/out/" + replaced}));
  ASSERT_TRUE(client_->call(Mkdir{"/out/" + replaced}));
  EXPECT_EQ(get_error_number(std::rename(get_path(replaced + "/").c_str(), get_path("moved").c_str())), 0);
  EXPECT_TRUE(std::filesystem::is_directory(get_remote_path("moved")));
}

}  // namespace
}  // namespace fieldlock
