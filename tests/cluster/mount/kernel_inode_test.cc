// The size, mode and pages of the kernel's inode, while another mount changes the file.

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/mount.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <fstream>
#include <future>
#include <mutex>
#include <random>
#include <thread>
#include <vector>

#include "cluster/mount/mount_fixture.h"
#include "cluster/mount/run_as_user.h"
#include "cluster/mount/shared_mapping.h"
#include "common/config/server_config.h"

namespace fieldlock {
namespace {

/// Returns 0 or the errno.
int set_range_lock(const Descriptor& file, int command, int type, off_t start) {
  struct flock lock{.l_type = static_cast<short>(type), .l_start = start, .l_len = 1};
  return get_error_number(::fcntl(file.get(), command, &lock));
}

class MountInode : public Mount {
 protected:
  /// With one server and the longest lease, a stalled host costs no lock and causes no election.
  void SetUp() override {
    if (!can_mount_fuse()) GTEST_SKIP() << "needs /dev/fuse and the right to mount";
    start_cluster({.server_count = 1, .lease_ms = max_lease_ms});
    std::filesystem::permissions(cluster_->get_temporary_directory(), std::filesystem::perms{0755});
    first_.emplace(*cluster_, "first");
    second_.emplace(*cluster_, "second");
  }
};

TEST_F(MountInode, AReadAndASeekUnderALockHaveTheCurrentSize) {
  write_path(second_->get_path("file"), "abc");
  const Descriptor file = open_path(first_->get_path("file"), O_RDWR);
  for (const off_t size : {10'000, 5, 6, 0, 4096}) {
    ASSERT_EQ(::truncate(second_->get_path("file").c_str(), size), 0);
    ASSERT_EQ(::flock(file.get(), LOCK_EX), 0);
    EXPECT_EQ(read_text(file).size(), size);
    EXPECT_EQ(::lseek(file.get(), 0, SEEK_END), size);
    ASSERT_EQ(::flock(file.get(), LOCK_UN), 0);
  }
}

// The mount relies on an undocumented order: a store notification raises the size before it copies any byte.
TEST_F(MountInode, RaisingTheKernelsSizeChangesNoDirtyByte) {
  const Descriptor file = open_path(first_->get_path("file"), O_RDWR | O_CREAT);
  write_text(file, "abc");
  const SharedMapping mapping{file, 3};
  mapping.store_text(0, "ABC");
  EXPECT_EQ(stat_path(first_->get_path("file")).st_size, 3);
  EXPECT_EQ(mapping.load_text(0, 3), "ABC");
  ASSERT_EQ(mapping.sync_pages(), 0);
  EXPECT_EQ(read_path(second_->get_path("file")), "ABC");
}

// As tests/reproductions/lookup_waits_for_unrelated_create.py and stat_waits_for_unrelated_chmod.py.
TEST_F(MountInode, AStatWaitsForNoChangeOfAnotherFile) {
  std::filesystem::create_directory(first_->get_path("output"));
  write_path(first_->get_path("output/cached"), "");
  for (const char* text : {"old", "new"}) write_path(first_->get_path("file"), text);
  for (int count = 0; count < 3; ++count) {
    ASSERT_FALSE(std::filesystem::exists(second_->get_path("output/absent")));
    std::ignore = stat_path(second_->get_path("output/cached"));
  }
  const auto count_revokes = [&] { return sum_counters(*cluster_, "session.revokes"); };
  const std::array<std::function<void()>, 2> changes{
      [&] { EXPECT_EQ(::chmod(first_->get_path("output/cached").c_str(), 0600), 0); },
      [&] { write_path(first_->get_path("output/absent"), ""); }};
  second_->send_signal(SIGSTOP);
  std::vector<std::future<void>> results;
  for (const auto& change : changes) {
    std::promise<std::uint64_t> initial_count;
    results.push_back(std::async(std::launch::async, [&] {
      EXPECT_EQ(::truncate(first_->get_path("file").c_str(), 3), 0);
      initial_count.set_value(count_revokes());
      change();
    }));
    const std::uint64_t revoke_count = initial_count.get_future().get();
    EXPECT_TRUE(wait_until([&] { return count_revokes() > revoke_count; }));
    EXPECT_EQ(stat_path(first_->get_path("file")).st_size, 3);
    EXPECT_EQ(results.back().wait_for(0s), std::future_status::timeout);
  }
  second_->send_signal(SIGCONT);
}

// As tests/reproductions/blocked_releases_stall_reads.py.
TEST_F(MountInode, AReadWaitsForNoCloseOfAnotherFile) {
  for (const char* name : {"contended", "unrelated"}) write_path(first_->get_path(name), "text");
  const Descriptor writer = open_path(first_->get_path("contended"), O_WRONLY);
  std::vector<Descriptor> readers(32);
  for (Descriptor& reader : readers) reader = open_path(first_->get_path("contended"), O_RDONLY);
  const Descriptor holder = open_path(second_->get_path("contended"), O_WRONLY);
  write_text(holder, "a");
  second_->send_signal(SIGSTOP);
  const auto count_recalls = [&] { return sum_counters(*cluster_, "contents.lease_awaited"); };
  const std::uint64_t recall_count = count_recalls();
  auto write = std::async(std::launch::async, [&] { write_text(writer, "b"); });
  EXPECT_TRUE(wait_until([&] { return count_recalls() > recall_count; }));
  std::atomic<pid_t> closer_thread_id = 0;
  auto closes = std::async(std::launch::async, [&] {
    closer_thread_id = ::gettid();
    readers.clear();
  });
  // A wait for the mount's reply would show request_wait_answer.
  std::string wait_channel;
  EXPECT_TRUE(wait_until([&] {
    std::ifstream{fmt::format("/proc/self/task/{}/wchan", closer_thread_id.load())} >> wait_channel;
    return wait_channel == "fuse_flush" || closes.wait_for(0s) == std::future_status::ready;
  }));
  if (wait_channel == "fuse_flush") {
    second_->send_signal(SIGCONT);
    GTEST_SKIP() << "this kernel's close waits for the inode's lock, which the write holds";
  }
  EXPECT_EQ(read_path(first_->get_path("unrelated")), "text");
  EXPECT_EQ(write.wait_for(0s), std::future_status::timeout);
  second_->send_signal(SIGCONT);
}

// As tests/reproductions/stopped_mount_hangs_in_invalidation.py.
TEST_F(MountInode, AStoppedOrKilledMountWithAMappingExitsWhileItWaitsForALease) {
  const std::size_t page_bytes = ::getpagesize();
  for (const int signal_number : {SIGKILL, SIGTERM}) {
    const std::string name = fmt::format("signal-{}", signal_number);
    write_path(second_->get_path(name), std::string(3 * page_bytes, '.'));
    TestMount mount{*cluster_, name, get_data_directory(*cluster_), /*timeout_ms=*/10'000};
    const Descriptor file = open_path(mount.get_path(name), O_RDWR);
    const SharedMapping mapping{file, 3 * page_bytes};
    for (const std::size_t page_index : {0, 2}) mapping.store_text(page_index * page_bytes, "x");
    const Descriptor holder = open_path(second_->get_path(name), O_WRONLY);
    write_text(holder, "y");
    second_->send_signal(SIGSTOP);
    const auto count_waits = [&] { return sum_counters(*cluster_, "contents.lease_awaited"); };
    const std::uint64_t wait_count = count_waits();
    const std::jthread caller{[&] { std::ignore = ::pwrite(file.get(), "z", 1, 0); }};
    EXPECT_TRUE(wait_until([&] { return count_waits() > wait_count; }));
    mount.send_signal(signal_number);
    const bool has_exited = wait_until([&] {
      siginfo_t information{};
      return ::waitid(P_PID, mount.get_process_id(), &information, WEXITED | WNOHANG | WNOWAIT) == 0 &&
             information.si_signo != 0;
    });
    EXPECT_TRUE(has_exited) << "signal " << signal_number;
    if (!has_exited) ::umount2(mount.get_root().c_str(), MNT_FORCE);
    second_->send_signal(SIGCONT);
    mount.stop_process(SIGKILL);
  }
}

// The fault on the buffer stands for a wait for the read's own page: the write cannot end before the read.
TEST_F(MountInode, AReadAfterATruncationWaitsForNoOverwrite) {
  const std::size_t page_bytes = ::getpagesize();
  TestMount source{*cluster_, "source"};
  for (const bool has_offset : {true, false}) {
    const std::string name = fmt::format("file-{}", has_offset);
    write_path(second_->get_path(name), std::string(page_bytes, 'x'));
    const Descriptor file = open_path(first_->get_path(name), O_RDWR);
    const Descriptor direct_file = open_path(first_->get_path(name), O_RDONLY | O_DIRECT);
    ASSERT_EQ(::lseek(file.get(), 1, SEEK_SET), 1);
    write_path(second_->get_path(name + "-buffer"), "y");
    const Descriptor source_file = open_path(source.get_path(name + "-buffer"), O_RDONLY);
    void* const buffer = ::mmap(nullptr, 1, PROT_READ, MAP_PRIVATE, source_file.get(), 0);
    source.send_signal(SIGSTOP);
    siginfo_t information{};
    EXPECT_EQ(::waitid(P_PID, source.get_process_id(), &information, WSTOPPED), 0);
    std::atomic<pid_t> writer_thread_id = 0;
    auto write = std::async(std::launch::async, [&] {
      writer_thread_id = ::gettid();
      return ::syscall(has_offset ? SYS_pwrite64 : SYS_write, file.get(), buffer, 1L, 1L);
    });
    EXPECT_TRUE(wait_until([&] {
      std::string wait_channel;
      std::ifstream{fmt::format("/proc/self/task/{}/wchan", writer_thread_id.load())} >> wait_channel;
      return wait_channel.contains("folio") || wait_channel.contains("page");
    }));
    EXPECT_EQ(::truncate(second_->get_path(name).c_str(), 3), 0);
    std::string text(100, '?');
    // This tells the mount the new size, but not the kernel.
    EXPECT_EQ(::pread(direct_file.get(), text.data(), 1, 0), 1);
    EXPECT_EQ(::pread(file.get(), text.data(), text.size(), 0), 3);
    source.send_signal(SIGCONT);
    EXPECT_EQ(write.get(), 1);
    ::munmap(buffer, 1);
    EXPECT_EQ(read_text(file), "xyx");
  }
}

/// Threads on two mounts change one file under a lock, and compare it with a model. Other threads use its
/// header without the lock, which makes the kernel discard replies.
class MountInodeStress : public MountInode {
 protected:
  static constexpr std::size_t header_bytes = 8;
  static constexpr std::size_t max_file_bytes = 40'000;

  void expect_model(const std::string& text) const {
    if (HasFailure()) return;
    ASSERT_EQ(text.size(), model_.size()) << history_;
    std::vector<std::size_t> offsets;
    for (std::size_t offset = header_bytes; offset < text.size(); ++offset) {
      if (text[offset] != model_[offset]) offsets.push_back(offset);
    }
    ASSERT_TRUE(offsets.empty()) << history_
                                 << fmt::format(
                                        "{} bytes from offset {} to {} differ; the first is {:?}, not {:?}",
                                        offsets.size(), offsets.front(), offsets.back(),
                                        text[offsets.front()], model_[offsets.front()]);
  }

  /// Needs the file's lock. No call asks for the size before it uses it.
  void change_file(const Descriptor& file, const SharedMapping& mapping, std::mt19937& generator) {
    const std::scoped_lock lock{model_mutex_};
    const auto select_number = [&](std::size_t min, std::size_t max) {
      return std::uniform_int_distribution{min, max}(generator);
    };
    const std::size_t offset = select_number(header_bytes, model_.size());
    const std::size_t tail_bytes = model_.size() - offset;
    const std::string text(select_number(1, 6000), static_cast<char>(select_number('a', 'c')));
    const std::size_t kind = model_.size() + text.size() > max_file_bytes ? 0 : select_number(0, 6);
    history_ += fmt::format("descriptor {}: kind {}, size {}, offset {}, {} bytes '{}'\n", file.get(), kind,
                            model_.size(), offset, text.size(), text[0]);
    switch (kind) {
      case 0:
        ASSERT_EQ(get_error_number(::ftruncate(file.get(), offset)), 0);
        model_.resize(offset);
        break;
      case 1:
      case 2:
        ASSERT_EQ(::lseek(file.get(), 0, SEEK_END), model_.size());
        write_text(file, text);
        model_ += text;
        break;
      case 3:
      case 4: {
        const std::string part = text.substr(0, tail_bytes);
        mapping.store_text(model_.size() - part.size(), part);
        model_.replace(model_.size() - part.size(), part.size(), part);
        break;
      }
      case 5: {
        const std::size_t byte_count = std::min(text.size(), tail_bytes);
        if (byte_count == 0) break;
        ASSERT_EQ(get_error_number(::fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset,
                                               byte_count)),
                  0);
        model_.replace(offset, byte_count, byte_count, '\0');
        break;
      }
      default:
        expect_model(mapping.load_text(0, model_.size()));
    }
    expect_model(read_text(file));
  }

  void change_under_lock(const std::string& path, unsigned seed) {
    std::mt19937 generator{seed};
    const Descriptor file = open_path(path, O_RDWR);
    const SharedMapping mapping{file, max_file_bytes};
    for (int round = 0; round < 30 && !HasFailure(); ++round) {
      ASSERT_EQ(::flock(file.get(), LOCK_EX), 0);
      change_file(file, mapping, generator);
      ASSERT_EQ(::flock(file.get(), LOCK_UN), 0);
    }
    EXPECT_EQ(get_error_number(::fsync(file.get())), 0);
  }

  /// Each thread has its own byte of the header.
  void start_unlocked_calls(const std::string& path, off_t header_offset) {
    const auto start_loop = [&](const auto& action) {
      threads_.emplace_back([=](const std::stop_token& stop_token) {
        const Descriptor file = open_path(path, O_RDWR);
        const SharedMapping mapping{file, header_bytes};
        for (char letter = 0; !stop_token.stop_requested() && !HasFailure(); ++letter) {
          action(file, mapping, std::string{letter});
          std::this_thread::sleep_for(1ms);
        }
      });
    };
    start_loop([=](const auto& /*file*/, const auto& /*mapping*/, const auto& /*text*/) {
      std::ignore = stat_path(path);
    });
    start_loop([=](const Descriptor& file, const auto& /*mapping*/, const std::string& text) {
      EXPECT_EQ(get_error_number(::pwrite(file.get(), text.data(), 1, header_offset)), 0);
    });
    start_loop([=](const auto& /*file*/, const SharedMapping& mapping, const std::string& text) {
      mapping.store_text(header_offset + 1, text);
    });
    start_loop([=](const Descriptor& file, const auto& /*mapping*/, const auto& /*text*/) {
      for (const int type : {F_WRLCK, F_UNLCK})
        EXPECT_EQ(set_range_lock(file, F_OFD_SETLKW, type, header_offset), 0);
    });
  }

  void start_chmods() {
    threads_.emplace_back([this](const std::stop_token& stop_token) {
      std::array paths{first_->get_path("file"), second_->get_path("file")};
      for (; !stop_token.stop_requested() && !HasFailure(); std::swap(paths[0], paths[1])) {
        for (const mode_t mode : {0600, 0644}) {
          EXPECT_EQ(get_error_number(::chmod(paths[0].c_str(), mode)), 0);
          run_as_user(1000, [&] {
            EXPECT_EQ(get_error_number(::faccessat(AT_FDCWD, paths[1].c_str(), R_OK, AT_EACCESS)),
                      mode == 0600 ? EACCES : 0);
          });
        }
      }
    });
  }

  std::mutex model_mutex_;
  std::string model_ = std::string(header_bytes, '.');
  std::string history_;
  std::vector<std::jthread> threads_;
};

TEST_F(MountInodeStress, MappedStoresTruncationsLocksStatsAndChmodsAgreeWithAModel) {
  write_path(first_->get_path("file"), model_);
  start_unlocked_calls(first_->get_path("file"), 0);
  start_unlocked_calls(second_->get_path("file"), 2);
  start_chmods();
  std::vector<std::jthread> lockers;
  for (unsigned seed = 0; seed < 4; ++seed)
    lockers.emplace_back(
        [=, this] { change_under_lock((seed % 2 == 0 ? first_ : second_)->get_path("file"), seed); });
  lockers.clear();
  threads_.clear();
  expect_model(read_path(second_->get_path("file")));
}

}  // namespace
}  // namespace fieldlock
