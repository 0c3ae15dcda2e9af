// Creates and renames: their calls to the cluster, and their order with other clients' changes.

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/fanotify.h>
#include <sys/inotify.h>
#include <sys/mount.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdio>
#include <filesystem>
#include <set>
#include <thread>

#include "cluster/mount/mount_fixture.h"
#include "cluster/mount/run_as_user.h"
#include "common/base/stat_numbers.h"
#include "common/config/server_config.h"

namespace fieldlock {
namespace {

constexpr uid_t user_id = 1000;

bool has_event(const Descriptor& events, int timeout_ms = 0) {
  pollfd descriptor{.fd = events.get(), .events = POLLIN};
  return ::poll(&descriptor, 1, timeout_ms) == 1;
}

bool is_listed(const std::string& directory, const std::string& name) {
  return std::ranges::any_of(std::filesystem::directory_iterator{directory},
                             [&](const auto& entry) { return entry.path().filename() == name; });
}

class MountCreate : public Mount {
 protected:
  void SetUp() override {
    // The periodic reports of files would be among the counted ones.
    content_retention_ = 1h;
    Mount::SetUp();
    if (!IsSkipped()) prepare_directory();
  }

  void prepare_directory() {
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

  std::string make_name() { return fmt::format("file-{}", file_count_++); }

  /// Returns its name.
  std::string create_file() {
    std::string name = make_name();
    write_path(get_path(name), "new");
    return name;
  }

  /// Makes the next create of `name` wait for one lease.
  void delay_create(const std::string& name) {
    for (int count = 0; count < 3; ++count) ASSERT_FALSE(std::filesystem::exists(get_remote_path(name)));
    second_->send_signal(SIGSTOP);
  }

  /// Returns the errno of an open with O_CREAT that follows a successful create.
  int open_after_create(const std::string& name, int flags) {
    create_file();
    const Descriptor file{::open(get_path(name).c_str(), O_CREAT | O_CLOEXEC | flags, 0600)};
    return get_error_number(file.get());
  }

  /// Starts an exclusive open, and returns once it has ended or has raised `counter_name`. Yields its errno.
  std::future<int> start_open(const std::string& name, std::string_view counter_name) {
    const std::uint64_t initial_count = sum_counters(*cluster_, counter_name);
    auto error_number = std::async(std::launch::async, [path = get_path(name)] {
      const Descriptor file{::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600)};
      return get_error_number(file.get());
    });
    EXPECT_TRUE(wait_until([&] {
      return sum_counters(*cluster_, counter_name) > initial_count ||
             error_number.wait_for(0s) == std::future_status::ready;
    }));
    return error_number;
  }

  /// Starts an exclusive open that fails with EEXIST after one lease.
  std::future<int> start_failing_open() {
    for (int count = 0; count < 3; ++count) create_file();
    delay_create("delayed");
    const std::uint64_t initial_count = count_calls();
    client_->call_async(Create{"/out/delayed"}, {}, [](const Result<InodeReply>& /*result*/) {});
    EXPECT_TRUE(wait_until([&] { return count_calls() > initial_count; }));
    return start_open("delayed", "session.calls");
  }

  [[nodiscard]] std::uint64_t count_calls() const { return sum_counters(*cluster_, "session.calls"); }

  /// With one server and the longest lease, a stalled host moves no session and ends no grant.
  void restart_with_one_server() {
    client_.reset();
    first_.reset();
    second_.reset();
    start_cluster({.server_count = 1, .lease_ms = max_lease_ms});
    first_.emplace(*cluster_, "first");
    second_.emplace(*cluster_, "second");
    prepare_directory();
  }

  /// Expects that `action` takes `mutation_count` mutations, `read_count` other calls and no revoke. Timers
  /// add calls to some runs on a slow host, so most runs must have exactly these counts, and none may have
  /// fewer.
  void expect_call_counts(std::uint64_t mutation_count, std::uint64_t read_count,
                          const std::function<void()>& action) {
    const auto read_counts = [&] {
      return std::array{sum_counters(*cluster_, "mutation.executed"), count_calls(),
                        sum_counters(*cluster_, "session.revokes")};
    };
    constexpr int run_count = 20;
    int exact_run_count = 0;
    for (int index = 0; index < run_count; ++index) {
      const auto [initial_mutation_count, initial_call_count, initial_revoke_count] = read_counts();
      run_as_user(user_id, action);
      // The release of the write lease follows the return of `close`.
      ASSERT_TRUE(wait_until([&] { return read_counts()[0] >= initial_mutation_count + mutation_count; }));
      const std::array expected{initial_mutation_count + mutation_count,
                                initial_call_count + mutation_count + read_count, initial_revoke_count};
      const std::array counts = read_counts();
      EXPECT_GE(counts[1], expected[1]);
      if (counts == expected) ++exact_run_count;
    }
    EXPECT_GT(exact_run_count, run_count / 2);
  }

  /// Makes two threads change the directory, after which the mount starts lookups early for a while.
  void cause_contention() {
    for (int count = 0; count < 2; ++count) std::async(std::launch::async, [&] { create_file(); }).get();
  }

  std::optional<Client> client_;
  int file_count_ = 0;
};

TEST_F(MountCreate, AFileTakesOneLookupAndThreeCommitsAndItsRenameOneMoreOfEach) {
  restart_with_one_server();
  // The mount gets the grants of the path.
  for (int count = 0; count < 3; ++count) create_file();
  expect_call_counts(3, 1, [&] { create_file(); });
  expect_call_counts(4, 2, [&] {
    const std::string path = get_path(create_file());
    std::filesystem::rename(path, path + ".final");
  });
}

TEST_F(MountCreate, AChangeOfANewFilesAttributesTakesOneCall) {
  restart_with_one_server();
  for (int count = 0; count < 3; ++count) create_file();
  expect_call_counts(6, 1, [&] {
    const Descriptor file = open_path(get_path(make_name()), O_WRONLY | O_CREAT | O_EXCL);
    write_text(file, "new");
    const std::array<timespec, 2> times{{{.tv_nsec = UTIME_OMIT}, {.tv_sec = 1}}};
    EXPECT_EQ(::futimens(file.get(), times.data()), 0);
    EXPECT_EQ(::fchown(file.get(), user_id, user_id), 0);
    EXPECT_EQ(::fchmod(file.get(), 0600), 0);
  });
}

TEST_F(MountCreate, AnOpenWhoseNameIsTakenAfterItsEarlyLookupFindsThatFile) {
  restart_with_one_server();
  // The mount starts the lookup early only within 1 s of the contention, which a slow host can miss.
  for (int attempt = 0; attempt < 20 && sum_counters(*cluster_, "shard.name_reserved") == 0; ++attempt) {
    const std::string delayed_name = make_name();
    const std::string name = make_name();
    delay_create(delayed_name);
    std::future<int> lock_holder = start_open(delayed_name, "session.revokes");
    const std::uint64_t initial_count = count_calls();
    auto inode = std::async(std::launch::async, [&] {
      struct stat status{};
      EXPECT_EQ(::fstat(open_path(get_path(name), O_RDONLY | O_CREAT).get(), &status), 0);
      return status.st_ino;
    });
    std::ignore = wait_until([&] { return count_calls() > initial_count; }, 1s);
    const Result<InodeReply> created = client_->call(Create{"/out/" + name});
    second_->send_signal(SIGCONT);
    EXPECT_EQ(lock_holder.get(), 0);
    EXPECT_EQ(inode.get(), to_stat_number(created.value().inode));
    cause_contention();
  }
  EXPECT_GT(sum_counters(*cluster_, "shard.name_reserved"), 0U);
}

TEST_F(MountCreate, TheEarlyLookupOfAFailedOpenAnswersNoLaterCall) {
  cause_contention();
  ASSERT_TRUE(client_->call(Chmod{"/out", 0700}));
  run_as_user(user_id, [&] {
    EXPECT_EQ(get_error_number(::open(get_path("name").c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600)),
              EACCES);
    ASSERT_TRUE(client_->call(Chmod{"/out", 0777}));
    ASSERT_TRUE(client_->call(Create{"/out/name"}));
    EXPECT_EQ(::access(get_path("name").c_str(), F_OK), 0);
  });
}

TEST_F(MountCreate, FilesThatAreCreatedAtOnceInManyDirectoriesAreWritable) {
  std::vector<std::future<void>> writers;
  for (int index = 0; index < 12; ++index) {
    writers.push_back(std::async(std::launch::async, [&, directory = std::to_string(index)] {
      std::filesystem::create_directory(get_path(directory));
      for (int count = 0; count < 5; ++count) {
        const std::string name = fmt::format("{}/{}", directory, count);
        write_path(get_path(name), name);
        EXPECT_EQ(read_path(get_remote_path(name)), name);
      }
    }));
  }
}

TEST_F(MountCreate, AFileHasItsInodeNumberAndOneKernelInodeUnderEveryName) {
  const std::string name = create_file();
  EXPECT_EQ(to_inode_id(stat_path(get_path(name)).st_ino),
            client_->stat("/out/" + name).value().attributes.inode);

  // A write must reach the pages of a reader that has opened the file under another name.
  const Descriptor writer = open_path(get_path(name), O_WRONLY);
  ASSERT_TRUE(client_->call(Link{"/out/" + name, "/out/link"}));
  const Descriptor reader = open_path(get_path("link"), O_RDONLY);
  EXPECT_EQ(read_text(reader), "new");
  write_text(writer, "old");
  EXPECT_EQ(read_text(reader), "old");
}

TEST_F(MountCreate, NeitherAnOpenNorAnInotifyWatcherIsAheadOfTheCommit) {
  const Descriptor events{::inotify_init1(IN_CLOEXEC)};
  create_file();
  delay_create("delayed");
  ASSERT_GE(::inotify_add_watch(events.get(), get_path("").c_str(), IN_CREATE), 0);
  const auto wait_for_event = [&] { return has_event(events, /*timeout_ms=*/60'000); };
  auto is_found = std::async(
      std::launch::async, [&] { return wait_for_event() && std::filesystem::exists(get_path("delayed")); });
  auto is_in_listing =
      std::async(std::launch::async, [&] { return wait_for_event() && is_listed(get_path(""), "delayed"); });
  const Descriptor file = open_path(get_path("delayed"), O_WRONLY | O_CREAT);
  // Unlike a lookup of the name, the statistics do not wait for its create.
  EXPECT_EQ(client_->stat("/out").value().attributes.dirstat->file_count, file_count_ + 1);
  EXPECT_TRUE(is_found.get());
  EXPECT_TRUE(is_in_listing.get());
}

TEST_F(MountCreate, AnOpenInAnUnwatchedDirectoryReturnsAfterTheCommit) {
  create_file();
  delay_create("delayed");
  const Descriptor file = open_path(get_path("delayed"), O_WRONLY | O_CREAT);
  EXPECT_EQ(client_->stat("/out").value().attributes.dirstat->file_count, file_count_ + 1);
}

TEST_F(MountCreate, AListingAndALookupWaitForAPendingCreate) {
  for (int count = 0; count < 3; ++count) create_file();
  delay_create("delayed");
  // Only the create revokes a grant.
  auto error_number = start_open("delayed", "session.revokes");
  auto is_found =
      std::async(std::launch::async, [&] { return std::filesystem::exists(get_path("delayed")); });
  EXPECT_TRUE(is_listed(get_path(""), "delayed"));
  EXPECT_TRUE(is_found.get());
  EXPECT_EQ(error_number.get(), 0);
}

TEST_F(MountCreate, AWatchThatIsAddedDuringAFailingOpenGetsNoEvent) {
  const Descriptor events{::inotify_init1(IN_CLOEXEC)};
  auto error_number = start_failing_open();
  ASSERT_GE(::inotify_add_watch(events.get(), get_path("").c_str(), IN_ALL_EVENTS), 0);
  EXPECT_EQ(error_number.get(), EEXIST);
  EXPECT_FALSE(has_event(events));
}

TEST_F(MountCreate, AMarkThatIsAddedDuringAFailingOpenGetsNoEvent) {
  const Descriptor events{::fanotify_init(FAN_CLOEXEC, O_RDONLY)};
  if (!events.is_open()) GTEST_SKIP() << "fanotify_init failed with errno " << errno;
  auto error_number = start_failing_open();
  ASSERT_EQ(::fanotify_mark(events.get(), FAN_MARK_ADD | FAN_MARK_MOUNT, FAN_CLOSE_WRITE, AT_FDCWD,
                            first_->get_root().c_str()),
            0);
  EXPECT_EQ(error_number.get(), EEXIST);
  EXPECT_FALSE(has_event(events));
}

TEST_F(MountCreate, AFailedCreateSendsNoInotifyEvent) {
  write_path(get_remote_path("existing"), "old");
  create_file();
  const Descriptor events{::inotify_init1(IN_CLOEXEC)};
  ASSERT_GE(::inotify_add_watch(events.get(), get_path("").c_str(), IN_ALL_EVENTS), 0);
  EXPECT_EQ(
      get_error_number(::open(get_path("existing").c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0644)),
      EEXIST);
  EXPECT_FALSE(has_event(events));
}

TEST_F(MountCreate, AFailedCreateSendsNoFanotifyEvent) {
  const Descriptor events{::fanotify_init(FAN_CLOEXEC, O_RDONLY)};
  if (!events.is_open()) GTEST_SKIP() << "fanotify_init failed with errno " << errno;
  write_path(get_remote_path("existing"), "old");
  create_file();
  ASSERT_EQ(::fanotify_mark(events.get(), FAN_MARK_ADD | FAN_MARK_MOUNT, FAN_CLOSE_WRITE, AT_FDCWD,
                            get_path("..").c_str()),
            0);
  EXPECT_EQ(
      get_error_number(::open(get_path("existing").c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0644)),
      EEXIST);
  EXPECT_FALSE(has_event(events));
}

TEST_F(MountCreate, AKilledCreatorLeavesAUsableName) {
  create_file();
  delay_create("delayed");
  ChildProcess creator{{"/bin/sh", "-c", "echo started; echo text > " + get_path("delayed")}};
  ASSERT_EQ(creator.read_line(), "started");
  std::this_thread::sleep_for(200ms);
  creator.send_signal(SIGKILL);
  creator.wait_for_exit();
  write_path(get_path("delayed"), "later");
  second_->send_signal(SIGCONT);
  EXPECT_EQ(read_path(get_remote_path("delayed")), "later");
}

TEST_F(MountCreate, OneOfManyExclusiveOpensSucceeds) {
  for (int round = 0; round < 20; ++round) {
    create_file();
    const std::string name = make_name();
    std::vector<std::future<int>> error_numbers;
    for (int index = 0; index < 6; ++index) {
      error_numbers.push_back(std::async(std::launch::async, [&, index] {
        const std::string path = index % 3 == 0 ? get_remote_path(name) : get_path(name);
        const Descriptor file{::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600)};
        return get_error_number(file.get());
      }));
    }
    std::multiset<int> results;
    for (auto& error_number : error_numbers) results.insert(error_number.get());
    EXPECT_EQ(results, (std::multiset<int>{0, EEXIST, EEXIST, EEXIST, EEXIST, EEXIST}));
  }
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
    return get_error_number(
        flags == 0 ? std::rename(path.c_str(), get_path(name).c_str())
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

// As tests/reproductions/create_through_symlink_estale.py.
TEST_F(MountCreate, AnOpenWithCreateFollowsASymlinkThatAnotherMountHasCreated) {
  create_file();
  write_path(get_remote_path("target"), "old");
  std::filesystem::create_symlink("target", get_remote_path("link"));
  write_text(open_path(get_path("link"), O_WRONLY | O_CREAT | O_APPEND), " new");
  EXPECT_EQ(read_path(get_remote_path("target")), "old new");
}

}  // namespace
}  // namespace fieldlock
