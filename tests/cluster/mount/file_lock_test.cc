#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>
#include <functional>
#include <future>
#include <thread>

#include "cluster/mount/mount_fixture.h"

namespace fieldlock {
namespace {

/// Returns 0 or the errno.
int set_range_lock(const Descriptor& file, int command, int type, off_t start = 0, off_t length = 0) {
  struct flock lock{.l_type = static_cast<short>(type), .l_start = start, .l_len = length};
  return get_error_number(::fcntl(file.get(), command, &lock));
}

int set_flock(const Descriptor& file, int operation) {
  return get_error_number(::flock(file.get(), operation));
}

int wait_for_flock(const Descriptor& file) { return set_flock(file, LOCK_EX); }

class FileLockMount : public Mount {
 protected:
  [[nodiscard]] static Descriptor open_file(const std::optional<TestMount>& mount, int flags = O_RDWR) {
    return open_path(mount->get_path("file"), flags | O_CREAT);
  }

  /// Pauses the first mount until the second has locked the whole file with `lock_file`, and written `text`.
  void replace_holder(const std::function<int(const Descriptor&)>& lock_file, std::string_view text) {
    const Descriptor waiter = open_file(second_);
    first_->send_signal(SIGSTOP);
    EXPECT_EQ(lock_file(waiter), 0);
    write_text(waiter, text);
    first_->send_signal(SIGCONT);
  }

  /// Returns the output of `fieldlock locks` once it shows a waiter.
  std::string wait_for_waiter() {
    std::string report;
    for (const TimePoint deadline = BootClock::now() + 60s;
         !report.contains("1 awaited") && BootClock::now() < deadline;)
      report = cluster_->run_cli({"locks", "/file"}).standard_output;
    EXPECT_TRUE(report.contains("1 awaited")) << report;
    return report;
  }
};

TEST_F(FileLockMount, RandomCallsAgreeWithTheKernel) {
  const CommandResult result = ChildProcess{
      {"/usr/bin/python3", "-B",
       std::filesystem::path{FAULT_MODEL_PATH}.replace_filename("../compare_locks.py"),
       cluster_->get_temporary_directory(), first_->get_root(),
       second_->get_root()}}.wait_for_exit(500s);
  EXPECT_EQ(result.exit_code, 0) << result.standard_output << result.standard_error;
}

TEST_F(FileLockMount, AWaiterIsReportedAndGetsTheLockAtTheHoldersClose) {
  Descriptor holder = open_file(first_);
  const Descriptor waiter = open_file(second_);
  ASSERT_EQ(set_range_lock(holder, F_OFD_SETLK, F_WRLCK, 10, 5), 0);
  auto result = std::async(std::launch::async, [&] { return set_range_lock(waiter, F_SETLKW, F_RDLCK); });
  const std::string report = wait_for_waiter();
  const std::string pid = std::to_string(::getpid());
  EXPECT_TRUE(report.contains("holder: exclusive fcntl lock of bytes 10 to 14, pid " + pid)) << report;
  EXPECT_TRUE(report.contains("waiter: shared fcntl lock of bytes 0 to the end, pid " + pid)) << report;
  holder = {};
  EXPECT_EQ(result.get(), 0);
}

TEST_F(FileLockMount, ASignalOrAnUnmountEndsAWait) {
  const Descriptor holder = open_file(first_);
  const Descriptor waiter = open_file(second_);
  ASSERT_EQ(set_flock(holder, LOCK_EX), 0);
  struct sigaction action{};
  action.sa_handler = [](int /*signal_number*/) {};
  ASSERT_EQ(::sigaction(SIGUSR1, &action, nullptr), 0);
  std::thread thread{[&] { EXPECT_EQ(set_flock(waiter, LOCK_EX), EINTR); }};
  wait_for_waiter();
  ::pthread_kill(thread.native_handle(), SIGUSR1);
  thread.join();

  thread = std::thread{[&] { EXPECT_EQ(set_flock(waiter, LOCK_SH), ENOLCK); }};
  while (!wait_for_waiter().contains("waiter: shared flock") && !HasFailure()) continue;
  EXPECT_EQ(second_->stop_process(SIGTERM).exit_code, 0);
  thread.join();
}

TEST_F(FileLockMount, ALockShowsThePreviousHoldersWritesAndStores) {
  write_path(first_->get_path("file"), "00");
  const std::array writers{open_file(first_), open_file(second_)};
  const std::array readers{open_file(first_, O_RDONLY), open_file(second_, O_RDONLY)};
  std::array<char*, 2> mappings{};
  for (const std::size_t index : {0, 1}) {
    mappings[index] =
        static_cast<char*>(::mmap(nullptr, 2, PROT_READ | PROT_WRITE, MAP_SHARED, writers[index].get(), 0));
    ASSERT_NE(mappings[index], MAP_FAILED);
  }
  std::string expected = "00";
  for (std::size_t turn = 0; turn < 30; ++turn) {
    const std::size_t index = turn % 2;
    ASSERT_EQ(set_flock(readers[index], LOCK_EX), 0);
    ASSERT_EQ(std::string(mappings[index], 2), expected.substr(0, 2));
    std::array<char, 64> buffer{};
    ASSERT_EQ(::pread(readers[index].get(), buffer.data(), buffer.size(), 0), expected.size());
    ASSERT_EQ(buffer.data(), expected);
    if (turn % 3 == 0) {
      mappings[index][1] = ++expected[1];
    } else {
      ++expected[0];
      if (turn % 3 == 1) expected += 'x';
      ASSERT_EQ(::pwrite(writers[index].get(), expected.data(), expected.size(), 0), expected.size());
    }
    ASSERT_EQ(set_flock(readers[index], LOCK_UN), 0);
  }
  for (char* mapping : mappings) ::munmap(mapping, 2);
}

TEST_F(FileLockMount, APausedHolderGetsEioUntilItUnlocks) {
  const Descriptor holder = open_file(first_);
  const Descriptor waiter = open_file(second_);
  ASSERT_EQ(set_range_lock(holder, F_SETLK, F_WRLCK), 0);
  write_text(holder, "old");
  ASSERT_EQ(::fsync(holder.get()), 0);
  first_->send_signal(SIGSTOP);
  EXPECT_EQ(set_range_lock(waiter, F_SETLKW, F_WRLCK), 0);
  write_text(waiter, "new");
  EXPECT_EQ(set_range_lock(waiter, F_SETLK, F_UNLCK), 0);
  first_->send_signal(SIGCONT);

  char byte = 'x';
  EXPECT_EQ(get_error_number(::pwrite(holder.get(), &byte, 1, 0)), EIO);
  EXPECT_EQ(get_error_number(::ftruncate(holder.get(), 0)), EIO);
  EXPECT_EQ(get_error_number(::fsync(holder.get())), EIO);
  EXPECT_EQ(set_range_lock(holder, F_SETLK, F_WRLCK), EIO);
  EXPECT_EQ(set_range_lock(holder, F_SETLK, F_UNLCK), EIO);
  EXPECT_EQ(set_range_lock(holder, F_SETLK, F_WRLCK), 0);
  EXPECT_EQ(::pread(holder.get(), &byte, 1, 0), 1);
  EXPECT_EQ(read_path(first_->get_path("file")), "new");
}

// The reproduction ftruncate_applies_after_lost_lock.
TEST_F(FileLockMount, AProcessThatHasLostALockCannotChangeTheFileThroughAnotherDescriptor) {
  const std::string path = first_->get_path("file");
  const Descriptor holder = open_file(first_, O_RDONLY);
  const Descriptor other = open_file(first_);
  // The thread that locks has ended before the other calls.
  ASSERT_EQ(std::async(std::launch::async, wait_for_flock, std::cref(holder)).get(), 0);
  replace_holder(wait_for_flock, "new");

  char byte = 'x';
  EXPECT_EQ(get_error_number(::ftruncate(other.get(), 0)), EIO);
  EXPECT_EQ(get_error_number(::truncate(path.c_str(), 1)), EIO);
  EXPECT_EQ(get_error_number(::open(path.c_str(), O_WRONLY | O_TRUNC | O_CLOEXEC)), EIO);
  EXPECT_EQ(get_error_number(::fallocate(other.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, 3)),
            EIO);
  EXPECT_EQ(get_error_number(::pread(other.get(), &byte, 1, 0)), EIO);
  EXPECT_EQ(get_error_number(::pwrite(other.get(), &byte, 1, 0)), EIO);
  EXPECT_EQ(get_error_number(::fsync(other.get())), EIO);
  EXPECT_EQ(read_path(second_->get_path("file")), "new");

  // Another process is not affected. This one continues once it has released the lost lock.
  EXPECT_EQ((ChildProcess{{"/usr/bin/truncate", "--size=2", path}}.wait_for_exit(60s).exit_code), 0);
  ASSERT_EQ(set_flock(other, LOCK_EX), 0);
  EXPECT_EQ(get_error_number(::ftruncate(other.get(), 1)), EIO);
  EXPECT_EQ(set_flock(holder, LOCK_UN), EIO);
  EXPECT_EQ(get_error_number(::ftruncate(other.get(), 1)), 0);
  EXPECT_EQ(read_path(second_->get_path("file")), "n");
}

TEST_F(FileLockMount, AProcessThatHasInheritedALostFlockChangesNothing) {
  // After `flock NUMBER`, only the shell has the lock. The other form runs a child with its descriptor.
  for (const char* command :
       {R"(exec 9>>"$1"; flock 9; sh -c "$0" "$2" "$3")", R"(flock "$1" sh -c "$0" "$2" "$3")"}) {
    SCOPED_TRACE(command);
    const std::filesystem::path directory = first_->get_path(std::to_string(std::strlen(command)));
    const std::filesystem::path signal_path = cluster_->get_temporary_directory() / directory.filename();
    const char* child = R"(mkdir "$0"; until [ -e "$1" ]; do sleep 0.02; done; mkdir "$0/late")";
    ChildProcess shell{{"/bin/sh", "-c", command, child, first_->get_path("file"), directory, signal_path}};
    ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(directory); }));
    replace_holder(wait_for_flock, "new");
    EXPECT_TRUE(std::filesystem::create_directory(directory / "unrelated"));
    write_path(signal_path, "");
    EXPECT_NE(shell.wait_for_exit(60s).exit_code, 0);
    EXPECT_FALSE(std::filesystem::exists(directory / "late"));
  }
}

TEST_F(FileLockMount, ATruncationSucceedsWhileAnotherThreadLocksAndUnlocks) {
  const Descriptor locked = open_file(first_);
  const Descriptor truncated = open_file(first_);
  const std::jthread locker{[&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      EXPECT_EQ(set_flock(locked, LOCK_EX), 0);
      EXPECT_EQ(set_flock(locked, LOCK_UN), 0);
    }
  }};
  for (off_t size = 0; size < 200; ++size) ASSERT_EQ(get_error_number(::ftruncate(truncated.get(), size)), 0);
}

// The reproduction lost_lock_drops_other_mapped_stores.
TEST_F(FileLockMount, ALostRangeLockRefusesWritesAndALostSharedFlockNoStores) {
  write_path(second_->get_path("file"), "0");
  const Descriptor reader = open_file(first_, O_RDONLY);
  const Descriptor lost_writer = open_file(first_);
  ASSERT_EQ(set_flock(reader, LOCK_SH), 0);
  ASSERT_EQ(set_range_lock(lost_writer, F_OFD_SETLK, F_WRLCK), 0);
  replace_holder(wait_for_flock, "1");

  const Descriptor writer = open_file(first_);
  auto* byte = static_cast<char*>(::mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_SHARED, writer.get(), 0));
  ASSERT_NE(byte, MAP_FAILED);
  ASSERT_EQ(set_flock(writer, LOCK_EX), 0);
  EXPECT_EQ(get_error_number(::pwrite(writer.get(), "2", 1, 0)), EIO);
  EXPECT_EQ(set_flock(writer, LOCK_UN), 0);
  EXPECT_EQ(read_path(second_->get_path("file")), "1");

  EXPECT_EQ(set_range_lock(lost_writer, F_OFD_SETLK, F_UNLCK), EIO);
  ASSERT_EQ(set_flock(writer, LOCK_EX), 0);
  *byte = '3';
  EXPECT_EQ(set_flock(writer, LOCK_UN), 0);
  EXPECT_EQ(read_path(second_->get_path("file")), "3");
  ::munmap(byte, 1);
}

TEST_F(FileLockMount, ALockOutlivesTheFilesName) {
  const Descriptor holder = open_file(first_);
  const Descriptor other = open_file(second_);
  ASSERT_EQ(set_flock(holder, LOCK_EX), 0);
  ASSERT_EQ(::unlink(first_->get_path("file").c_str()), 0);
  EXPECT_EQ(set_flock(other, LOCK_EX | LOCK_NB), EAGAIN);
  ASSERT_EQ(set_flock(holder, LOCK_UN), 0);
  EXPECT_EQ(set_flock(other, LOCK_EX | LOCK_NB), 0);
}

TEST_F(FileLockMount, ClosingAFileWithoutLocksSendsNoLockCall) {
  Descriptor file = open_file(first_);
  ASSERT_EQ(set_range_lock(file, F_SETLK, F_WRLCK, 0, 1), 0);
  ASSERT_EQ(set_range_lock(file, F_SETLK, F_UNLCK, 0, 1), 0);
  const std::uint64_t call_count = sum_counters(*cluster_, "file_lock.calls");
  EXPECT_GE(call_count, 2);
  file = {};
  write_path(first_->get_path("file"), "text");
  EXPECT_EQ(read_path(first_->get_path("file")), "text");
  EXPECT_EQ(sum_counters(*cluster_, "file_lock.calls"), call_count);
}

}  // namespace
}  // namespace fieldlock
