// `fieldlock mount --replace`. page_scenario_test replaces mounts under verified loads.

#include <dirent.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <future>
#include <set>
#include <thread>

#include "cluster/mount/shared_mapping.h"
#include "cluster/service/service_fixture.h"
#include "fieldlock/file_locks.h"

namespace fieldlock {
namespace {

using testing::HasSubstr;

int lock_range(const Descriptor& file, int command, short type, off_t start = 0, off_t length = 0) {
  struct flock range{.l_type = type, .l_whence = SEEK_SET, .l_start = start, .l_len = length};
  return get_error_number(::fcntl(file.get(), command, &range));  // NOLINT(*-vararg)
}

/// A process that is stopped before one of its messages to the process that it replaces.
class TracedSuccessor {
 public:
  /// `step` counts its calls of sendmsg and recvmsg from 1.
  TracedSuccessor(std::vector<std::string> arguments, int step) {
    std::vector<char*> pointers;
    pointers.reserve(arguments.size() + 1);
    for (std::string& argument : arguments) pointers.push_back(argument.data());
    pointers.push_back(nullptr);
    process_id_ = ::fork();
    if (process_id_ == 0) {
      ::ptrace(PTRACE_TRACEME);
      ::execv(pointers.front(), pointers.data());
      ::_exit(127);
    }
    int status = 0;
    ::waitpid(process_id_, &status, 0);
    ::ptrace(PTRACE_SETOPTIONS, process_id_, 0, PTRACE_O_TRACESYSGOOD | PTRACE_O_EXITKILL);
    while (step != 0) {
      if (::ptrace(PTRACE_SYSCALL, process_id_, 0, 0) != 0 || ::waitpid(process_id_, &status, 0) < 0 ||
          !WIFSTOPPED(status))
        throw std::runtime_error{"the traced process has ended"};
      __ptrace_syscall_info call{};
      ::ptrace(PTRACE_GET_SYSCALL_INFO, process_id_, sizeof call, &call);
      // NOLINTNEXTLINE(cppcoreguidelines-pro-type-union-access)
      if (call.op == PTRACE_SYSCALL_INFO_ENTRY &&
          (call.entry.nr == SYS_sendmsg || call.entry.nr == SYS_recvmsg))
        --step;
    }
  }

  /// Returns its wait status.
  [[nodiscard]] int resume_process(int signal_number) const {
    signal_number != 0 ? ::kill(process_id_, signal_number) : ::ptrace(PTRACE_DETACH, process_id_, 0, 0);
    int status = 0;
    ::waitpid(process_id_, &status, 0);
    return status;
  }

 private:
  pid_t process_id_ = 0;
};

/// Its steps are the greeting, the version, the description, the request, the state and the acceptance.
constexpr int acceptance_step = 6;

class Replacement : public ServiceTest {
 protected:
  void wait_for_waiters(const std::string& name, std::size_t waiter_count) {
    Client client = cluster_->open_session();
    const InodeId inode = take_value(client.stat("/" + name)).attributes.inode;
    ASSERT_TRUE(wait_until(
        [&] { return take_value(FileLocks{client}.list_locks(inode)).waiters.size() == waiter_count; }));
  }
};

TEST_F(Replacement, KeepsOpenFilesWithUnpublishedWritesAndDirtyPages) {
  TestMount mount = start_mount("first");
  const TestMount other = start_mount("second");
  write_path(mount.get_path("mapped"), std::string(10'000, '.'));
  write_path(other.get_path("read"), "published");
  const Descriptor reader = open_path(mount.get_path("read"), O_RDONLY);
  const Descriptor log = open_path(mount.get_path("log"), O_WRONLY | O_CREAT | O_APPEND);
  const Descriptor removed = open_path(mount.get_path("removed"), O_RDWR | O_CREAT);
  ASSERT_EQ(::unlink(mount.get_path("removed").c_str()), 0);
  const SharedMapping mapping{mount.get_path("mapped"), 10'000};
  const std::string large_text(100'000, 'x');
  for (std::size_t round = 0; round < 3; ++round) {
    write_text(log, "line\n");
    write_text(removed, large_text);
    mapping.store_text(4096 * round, "store");
    mount.replace_process();
  }
  EXPECT_EQ(read_text(reader), "published");
  // This needs a recall of the lease that the first process has acquired.
  write_text(open_path(other.get_path("log"), O_WRONLY | O_APPEND), "other\n");
  write_text(log, "last\n");
  EXPECT_EQ(::fsync(log.get()), 0);
  EXPECT_EQ(read_path(other.get_path("log")), "line\nline\nline\nother\nlast\n");
  ASSERT_EQ(::posix_fadvise(removed.get(), 0, 0, POSIX_FADV_DONTNEED), 0);
  EXPECT_TRUE(read_text(removed) == large_text + large_text + large_text);
  // That recall must write the dirty pages back, and drop them.
  write_text(open_path(other.get_path("mapped"), O_WRONLY), "S");
  EXPECT_EQ(mapping.load_text(0, 6), "Store.");
  EXPECT_EQ(read_path(other.get_path("mapped")).substr(8191, 7), ".store.");
}

TEST_F(Replacement, KeepsAnAppenderWhoseLeaseWasRecalled) {
  TestMount mount = start_mount("first");
  const TestMount other = start_mount("second");
  const Descriptor log = open_path(mount.get_path("log"), O_RDWR | O_CREAT | O_APPEND);
  write_text(log, "a");
  write_text(open_path(other.get_path("log"), O_WRONLY | O_APPEND), "b");
  mount.replace_process();
  write_text(log, "c");
  EXPECT_EQ(read_text(log), "abc");
}

TEST_F(Replacement, DropsThePagesOfAClosedFileThatChangesLater) {
  TestMount mount = start_mount("first");
  const TestMount other = start_mount("second");
  write_path(other.get_path("file"), "old bytes");
  EXPECT_EQ(read_path(mount.get_path("file")), "old bytes");
  mount.replace_process();
  write_text(open_path(other.get_path("file"), O_WRONLY), "new");
  EXPECT_EQ(read_path(mount.get_path("file")), "new bytes");
}

TEST_F(Replacement, KeepsDirectoryStreamsAndWorkingDirectories) {
  TestMount mount = start_mount("first");
  Client client = cluster_->open_session();
  for (const char* path : {"/a", "/a/work", "/b"}) take_value(client.call(Mkdir{path}));
  take_value(client.call(Symlink{"/a/link", "target"}));
  constexpr std::size_t file_count = 300;
  for (std::size_t index = 0; index < file_count; ++index)
    take_value(client.call(Create{fmt::format("/a/work/{:0>200}", index)}));
  const Descriptor link = open_path(mount.get_path("a/link"), O_PATH | O_NOFOLLOW);
  const std::unique_ptr<DIR, int (*)(DIR*)> stream{::opendir(mount.get_path("a/work").c_str()), ::closedir};
  std::multiset<std::string> names{&::readdir(stream.get())->d_name[0]};  // NOLINT(concurrency-mt-unsafe)
  ChildProcess shell{
      {"/bin/sh", "-c", R"(cd "$0" && echo ready && read line && ls ..)", mount.get_path("a/work")}};
  ASSERT_EQ(shell.read_line(), "ready");

  mount.replace_process();
  // NOLINTNEXTLINE(concurrency-mt-unsafe)
  while (const dirent* entry = ::readdir(stream.get())) names.insert(&entry->d_name[0]);
  EXPECT_EQ(names.size(), file_count + 2);
  EXPECT_EQ((std::set<std::string>{names.begin(), names.end()}.size()), names.size());
  std::array<char, 16> target{};
  EXPECT_EQ(::readlinkat(link.get(), "", target.data(), target.size()), 6);
  take_value(client.call(Rename{"/a/work", "/b/moved"}));
  shell.write_input("\n");
  EXPECT_EQ(shell.wait_for_exit().standard_output, "moved\n");
}

TEST_F(Replacement, KeepsTheDirectoryAliasesOfAJob) {
  TestMount mount = start_mount("first");
  std::filesystem::create_directory(mount.get_path("out"));
  ChildProcess job{{get_executable_path("fieldlock"), "run", "--", "/bin/sh", "-c",
                    R"(exec 3>"$0/a"; readlink /proc/$$/fd/3; read line; echo a >&3; echo b >"$0/b")",
                    mount.get_path("out")}};
  ASSERT_NE(job.read_line(), mount.get_path("out/a")) << "the path has an alias";
  mount.replace_process();
  job.write_input("\n");
  EXPECT_EQ(job.wait_for_exit().exit_code, 0);
  EXPECT_EQ(read_path(mount.get_path("out/a")) + read_path(mount.get_path("out/b")), "a\nb\n");
}

TEST_F(Replacement, KeepsLocksAndTheOrderOfTheirWaiters) {
  TestMount mount = start_mount("first");
  const TestMount other = start_mount("second");
  const Descriptor holder = open_path(mount.get_path("held"), O_RDWR | O_CREAT);
  const Descriptor rival = open_path(other.get_path("held"), O_RDWR);
  ASSERT_EQ(lock_range(holder, F_OFD_SETLK, F_WRLCK, 10, 10), 0);
  ASSERT_EQ(::flock(holder.get(), LOCK_EX), 0);
  const Descriptor blocker = open_path(other.get_path("awaited"), O_RDWR | O_CREAT);
  ASSERT_EQ(::flock(blocker.get(), LOCK_EX), 0);
  const auto append_under_lock = [](const TestMount& waiter_mount, const char* text) {
    const Descriptor file = open_path(waiter_mount.get_path("awaited"), O_WRONLY | O_APPEND);
    EXPECT_EQ(get_error_number(::flock(file.get(), LOCK_EX)), 0);
    write_text(file, text);
  };
  auto first_waiter = std::async(std::launch::async, append_under_lock, std::cref(mount), "first");
  wait_for_waiters("awaited", 1);
  // A repeated wait regains its position only as exactly as its delay to the server permits.
  std::this_thread::sleep_for(2s);
  auto second_waiter = std::async(std::launch::async, append_under_lock, std::cref(other), "second");
  wait_for_waiters("awaited", 2);

  mount.replace_process();
  mount.replace_process();
  wait_for_waiters("awaited", 2);
  EXPECT_EQ(::flock(blocker.get(), LOCK_UN), 0);
  first_waiter.get();
  second_waiter.get();
  EXPECT_EQ(read_text(blocker), "firstsecond");

  EXPECT_EQ(lock_range(rival, F_OFD_SETLK, F_RDLCK, 19, 1), EAGAIN);
  EXPECT_EQ(get_error_number(::flock(rival.get(), LOCK_SH | LOCK_NB)), EWOULDBLOCK);
  write_text(holder, "under the lock");
  EXPECT_EQ(lock_range(holder, F_OFD_SETLK, F_UNLCK, 15, 5), 0);
  EXPECT_EQ(lock_range(rival, F_OFD_SETLK, F_RDLCK, 19, 1), 0);
  EXPECT_EQ(lock_range(rival, F_OFD_SETLK, F_RDLCK, 14, 1), EAGAIN);
  EXPECT_EQ(read_text(rival), "under the lock");
}

TEST_F(Replacement, EndsTheLockAndTheWaitOfProcessesThatExitLater) {
  TestMount mount = start_mount("first");
  const TestMount other = start_mount("second");
  write_path(mount.get_path("file"), "");
  const std::vector<std::string> command{
      "/usr/bin/env", "flock", "--no-fork", mount.get_path("file"), "sh", "-c", "echo locked; read line"};
  ChildProcess holder{command};
  ASSERT_EQ(holder.read_line(), "locked");
  ChildProcess killed_waiter{command};
  wait_for_waiters("file", 1);
  mount.replace_process();
  wait_for_waiters("file", 1);
  killed_waiter.send_signal(SIGKILL);
  EXPECT_EQ(killed_waiter.wait_for_exit().exit_code, 128 + SIGKILL);
  std::ignore = holder.wait_for_exit();
  EXPECT_EQ(::flock(open_path(other.get_path("file"), O_RDONLY).get(), LOCK_EX), 0);
}

TEST_F(Replacement, OldProcessContinuesIfTheNewOneIsKilledAtAnyStep) {
  TestMount mount = start_mount("first");
  const TestMount other = start_mount("second");
  mount.allow_diagnostics("fieldlock: the mount continues, because process ");
  const Descriptor log = open_path(mount.get_path("log"), O_WRONLY | O_CREAT | O_APPEND);
  const Descriptor blocker = open_path(other.get_path("awaited"), O_RDWR | O_CREAT);
  ASSERT_EQ(::flock(blocker.get(), LOCK_EX), 0);
  ChildProcess waiter{{"/usr/bin/env", "flock", mount.get_path("awaited"), "true"}};
  wait_for_waiters("awaited", 1);
  std::atomic<std::size_t> write_count = 0;
  std::jthread writer{[&](const std::stop_token& stop_token) {
    for (; !stop_token.stop_requested(); ++write_count) {
      write_text(log, "x");
      std::this_thread::sleep_for(1ms);
    }
  }};
  for (int step = 1; step <= acceptance_step; ++step) {
    EXPECT_EQ(TracedSuccessor(mount.make_replacement_command(), step).resume_process(SIGKILL), SIGKILL);
    ASSERT_TRUE(wait_until([&, count = write_count.load()] { return write_count > count + 1; })) << step;
    write_text(open_path(other.get_path("log"), O_WRONLY | O_APPEND), "x");
  }
  mount.replace_process();
  writer = {};
  EXPECT_EQ(read_path(other.get_path("log")), std::string(write_count + acceptance_step, 'x'));
  EXPECT_EQ(::flock(blocker.get(), LOCK_UN), 0);
  EXPECT_EQ(waiter.wait_for_exit().exit_code, 0);
}

TEST_F(Replacement, OldProcessEndsThePauseIfTheNewOneStalls) {
  TestMount mount = start_mount("first");
  mount.allow_diagnostics("fieldlock: the mount continues, because process ");
  std::vector<std::string> command = mount.make_replacement_command();
  command.back() = "2000";
  const TracedSuccessor successor{command, acceptance_step};
  write_path(mount.get_path("file"), "during");
  const int status = successor.resume_process(0);
  EXPECT_TRUE(WIFEXITED(status) && WEXITSTATUS(status) == 1) << status;
  EXPECT_EQ(read_path(mount.get_path("file")), "during");
}

TEST_F(Replacement, NewProcessUnmountsAndPublishesAtItsEnd) {
  TestMount mount = start_mount("first");
  const Descriptor file = open_path(mount.get_path("file"), O_WRONLY | O_CREAT);
  mount.replace_process();
  write_text(file, "buffered");
  EXPECT_EQ(mount.stop_process(SIGTERM).exit_code, 0);
  EXPECT_FALSE(mount.is_mounted());
  EXPECT_EQ(cluster_->run_cli({"cat", "/file"}).standard_output, "buffered");
}

TEST_F(Replacement, RefusesWhatCannotContinueTheMount) {
  TestMount mount = start_mount("first");
  mount.allow_diagnostics("fieldlock: the mount continues, because process ");
  const std::string root = mount.get_root();
  EXPECT_THAT(get_refusal({root}), HasSubstr("has a Fieldlock mount already"));
  EXPECT_THAT(get_refusal({"--replace", cluster_->get_temporary_directory()}),
              HasSubstr("it has no Fieldlock mount"));
  EXPECT_THAT(get_refusal({"--replace", "--read-only", root}), HasSubstr("it lacks --read-only"));
  EXPECT_THAT(get_refusal({"--replace", "--subdirectory", "/a", root}),
              HasSubstr("it has --subdirectory /,"));

  // Another user can run the program, and has a valid configuration.
  const std::filesystem::path directory = cluster_->get_temporary_directory();
  std::filesystem::copy_file(get_executable_path("fieldlock"), directory / "fieldlock");
  ASSERT_EQ(
      ChildProcess({"/bin/sh", "-c", R"(chmod a+rx "$0" "$0/cluster"; chmod a+r "$0"/cluster/*)", directory})
          .wait_for_exit()
          .exit_code,
      0);
  std::vector<std::string> command = mount.make_replacement_command();
  command.front() = directory / "fieldlock";
  command.insert(command.begin(),
                 {"/usr/bin/env", "setpriv", "--reuid=1001", "--regid=1001", "--clear-groups"});
  EXPECT_THAT(ChildProcess{command}.wait_for_exit().standard_error,
              HasSubstr("only root and its owner, uid 0"));

  cluster_->replace_client_certificate({.role = Role::admin, .name = "renewed"});
  EXPECT_THAT(get_refusal({"--replace", root}), HasSubstr("its locks and leases belong to certificate"));
  write_path(mount.get_path("file"), "served");
}

TEST_F(Replacement, LosesNoWritesThatWaitForSpace) {
  TestMount mount = start_mount("first");
  mount.allow_diagnostics("fieldlock: ");
  Client admin = cluster_->open_session();
  take_value(admin.call(Mkdir{"/lab"}));
  take_value(admin.call(SetQuota{.location = "/lab", .byte_limit = 1000}));
  const Descriptor file = open_path(mount.get_path("lab/file"), O_WRONLY | O_CREAT);
  const std::string block(100'000, 'x');
  std::size_t byte_count = 0;
  ASSERT_TRUE(wait_until([&] {
    write_text(file, block);
    byte_count += block.size();
    return get_error_number(::fsync(file.get())) == EDQUOT;
  }));
  EXPECT_THAT(get_refusal({"--replace", mount.get_root()}), HasSubstr("wait for space in a quota"));
  take_value(admin.call(RemoveQuota{"/lab"}));
  ASSERT_TRUE(wait_until([&] { return ::fsync(file.get()) == 0; }));
  mount.replace_process();
  EXPECT_EQ(take_value(admin.stat("/lab/file")).attributes.size->size, byte_count);
}

TEST_F(Replacement, KeepsTheAccessOfOpenFilesUnderARestrictedCertificate) {
  Client admin = cluster_->open_session();
  take_value(admin.call(Mkdir{"/home", 0777}));
  take_value(admin.call(Chmod{"/home", 0777}));
  cluster_->replace_client_certificate({.role = Role::compute_node, .name = "node"});
  TestMount mount = start_mount("first");
  const Descriptor file = open_path(mount.get_path("home/file"), O_WRONLY | O_CREAT);
  take_value(admin.call(Chmod{"/home", 0700}));
  mount.replace_process();
  write_text(file, "bytes");
  EXPECT_EQ(get_error_number(::fsync(file.get())), 0);
}

}  // namespace
}  // namespace fieldlock
