#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <cstring>
#include <future>
#include <set>
#include <thread>
#include <tuple>
#include <vector>

#include "cluster/mount/mount_fixture.h"

namespace fieldlock {
namespace {

using namespace std::string_literals;

TEST_F(Mount, AnOpenSeesWhatAnotherMountClosed) {
  const Descriptor earlier_reader = open_path(second_->get_path("file"), O_RDONLY | O_CREAT);
  for (const std::string& text : {"first"s, "other"s, std::string(3'000'001, 'x'), "short"s, ""s}) {
    write_path(first_->get_path("file"), text);
    EXPECT_TRUE(read_path(second_->get_path("file")) == text) << "size " << text.size();
    EXPECT_EQ(cluster_->open_session().stat("/file").value().attributes.size->size, text.size());
  }
}

TEST_F(Mount, ConcurrentAppendsOfTwoMountsAreAllKept) {
  constexpr int append_count = 100;
  const auto append_lines = [](const std::string& path, const std::string& line) {
    for (int index = 0; index < append_count; ++index)
      write_text(open_path(path, O_WRONLY | O_CREAT | O_APPEND), line);
  };
  auto other = std::async(std::launch::async, append_lines, second_->get_path("log"), "b\n");
  append_lines(first_->get_path("log"), "a\n");
  other.get();
  const std::string text = read_path(first_->get_path("log"));
  EXPECT_EQ(text.size(), 4 * append_count);
  EXPECT_EQ(std::ranges::count(text, 'a'), append_count);
  EXPECT_EQ(std::ranges::count(text, 'b'), append_count);
}

TEST_F(Mount, AReaderOfAGrowingFileGetsNoZerosBesideStats) {
  constexpr std::size_t append_count = 100;
  const Descriptor writer = open_path(first_->get_path("log"), O_WRONLY | O_CREAT | O_APPEND);
  const Descriptor reader = open_path(second_->get_path("log"), O_RDONLY);
  const std::jthread poller{[&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) std::ignore = stat_path(second_->get_path("log"));
  }};
  std::atomic<std::size_t> read_count = 0;
  std::atomic<std::size_t> zero_count = 0;
  // A read within the kernel's size sends no request, so this thread reads during every reply to the poller.
  const std::jthread tail{[&](const std::stop_token& stop_token) {
    std::array<char, append_count> buffer{};
    while (!stop_token.stop_requested()) {
      struct statx status{};
      ASSERT_EQ(::statx(reader.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &status), 0);
      const ssize_t byte_count = ::pread(reader.get(), buffer.data(), status.stx_size, 0);
      ASSERT_GE(byte_count, 0);
      zero_count += std::count(buffer.begin(), buffer.begin() + byte_count, '\0');
      read_count = byte_count;
    }
  }};
  for (std::size_t count = 1; count <= append_count; ++count) {
    write_text(writer, "x");
    ASSERT_TRUE(wait_until([&] { return read_count == count; }));
  }
  EXPECT_EQ(zero_count, 0);
}

TEST_F(Mount, AStatBesideATruncationHasTheSizeOfItsMtime) {
  write_path(first_->get_path("file"), "");
  const Descriptor file = open_path(first_->get_path("file"), O_PATH);
  using Versions = std::set<std::tuple<std::time_t, long, off_t>>;
  std::atomic<bool> is_running = true;
  std::vector<std::future<Versions>> pollers(4);
  for (auto& poller : pollers) {
    poller = std::async(std::launch::async, [&] {
      Versions versions;
      for (struct stat status{}; is_running && ::fstat(file.get(), &status) == 0;)
        versions.emplace(status.st_mtim.tv_sec, status.st_mtim.tv_nsec, status.st_size);
      return versions;
    });
  }
  // After each reply, the truncating thread waits for the time slice of another one on its core.
  std::async(std::launch::async, [&] {
    cpu_set_t cores{};
    CPU_SET(::sched_getcpu(), &cores);
    ASSERT_EQ(::sched_setaffinity(0, sizeof cores, &cores), 0);
    const sched_param parameters{};
    ASSERT_EQ(::sched_setscheduler(0, SCHED_BATCH, &parameters), 0);
    const std::jthread spinner{[](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) {
      }
    }};
    for (off_t size = 1; size <= 400; ++size)
      EXPECT_EQ(::truncate(first_->get_path("file").c_str(), size), 0);
  }).get();
  is_running = false;
  Versions versions;
  for (auto& poller : pollers) versions.merge(poller.get());
  std::set<off_t> sizes;
  for (const auto& [seconds, nanoseconds, size] : versions)
    EXPECT_TRUE(sizes.insert(size).second) << "two mtimes of size " << size;
  EXPECT_GT(sizes.size(), 1);
}

TEST_F(Mount, WritersOfDisjointRangesKeepEachOthersBytes) {
  {
    const Descriptor low = open_path(first_->get_path("file"), O_WRONLY | O_CREAT);
    const Descriptor high = open_path(second_->get_path("file"), O_WRONLY);
    ASSERT_EQ(::pwrite(high.get(), "high", 4, 3), 4);
    write_text(low, "low");
  }
  EXPECT_EQ(read_path(second_->get_path("file")), "lowhigh");
}

TEST_F(Mount, CloseKeepsTimesThatWereSetAfterTheLastWrite) {
  {
    const Descriptor file = open_path(first_->get_path("file"), O_WRONLY | O_CREAT);
    write_text(file, "text");
    const std::array<timespec, 2> times{{{.tv_sec = 1000}, {.tv_sec = -2000, .tv_nsec = 7}}};
    ASSERT_EQ(::futimens(file.get(), times.data()), 0);
  }
  const struct stat status = stat_path(second_->get_path("file"));
  EXPECT_EQ(status.st_size, 4);
  EXPECT_EQ(status.st_mtim.tv_sec, -2000);
  EXPECT_EQ(status.st_mtim.tv_nsec, 7);
}

TEST_F(Mount, FsyncPublishesTheSize) {
  const Descriptor file = open_path(first_->get_path("file"), O_WRONLY | O_CREAT);
  write_text(file, "text");
  ASSERT_EQ(::fsync(file.get()), 0);
  EXPECT_EQ(read_path(second_->get_path("file")), "text");
}

TEST_F(Mount, AMountWithATimeoutBelowTheLeaseTakesOverADeadWritersFile) {
  const TestMount mount{*cluster_, "short", get_data_directory(*cluster_), /*timeout_ms=*/1400};
  const Descriptor file = open_path(first_->get_path("file"), O_WRONLY | O_CREAT);
  write_text(file, "text");
  ASSERT_EQ(::fsync(file.get()), 0);
  first_->stop_process(SIGKILL);
  EXPECT_TRUE(wait_until([&] { return try_read_path(mount.get_path("file")) == "text"; }));
  EXPECT_TRUE(wait_until([&] { return ::truncate(mount.get_path("file").c_str(), 2) == 0; }));
  EXPECT_EQ(read_path(second_->get_path("file")), "te");
}

TEST_F(Mount, WritesThroughAMappingArrive) {
  write_path(first_->get_path("file"), "before");
  void* address =
      ::mmap(nullptr, 6, PROT_WRITE, MAP_SHARED, open_path(first_->get_path("file"), O_RDWR).get(), 0);
  ASSERT_NE(address, MAP_FAILED);
  std::ranges::copy("mapped"s, static_cast<char*>(address));
  ASSERT_EQ(::msync(address, 6, MS_SYNC), 0);
  ASSERT_EQ(::munmap(address, 6), 0);
  EXPECT_EQ(read_path(second_->get_path("file")), "mapped");
}

TEST_F(Mount, TruncatedBytesNeverReturn) {
  write_path(first_->get_path("file"), "abcdef");
  ASSERT_EQ(::truncate(second_->get_path("file").c_str(), 4), 0);
  ASSERT_EQ(::truncate(second_->get_path("file").c_str(), 5), 0);
  EXPECT_EQ(read_path(first_->get_path("file")), "abcd\0"s);

  Client client = cluster_->open_session();
  ASSERT_TRUE(client.call(SetSize{"/file", 2}));
  write_text(open_path(first_->get_path("file"), O_WRONLY | O_APPEND), "x");
  ASSERT_TRUE(client.call(SetSize{"/file", 5}));
  EXPECT_EQ(read_path(second_->get_path("file")), "abx\0\0"s);
}

TEST_F(Mount, BytesThatTheLibraryTruncatedNeverReturn) {
  Client client = cluster_->open_session();
  const auto shrink_and_grow = [&](std::uint64_t small_size, std::uint64_t large_size) {
    return client.call(SetSize{"/file", small_size}) && client.call(SetSize{"/file", large_size});
  };
  // The reader keeps the first mount's state of the file across all the writes.
  const Descriptor reader = open_path(first_->get_path("file"), O_RDONLY | O_CREAT);
  write_path(first_->get_path("file"), "abcdef");
  ASSERT_TRUE(shrink_and_grow(4, 6));
  EXPECT_EQ(read_path(first_->get_path("file")), "abcd\0\0"s);
  write_text(open_path(first_->get_path("file"), O_WRONLY | O_APPEND), "x");
  EXPECT_EQ(read_path(second_->get_path("file")), "abcd\0\0x"s);

  ASSERT_TRUE(shrink_and_grow(2, 7));
  write_text(open_path(second_->get_path("file"), O_WRONLY), "y");
  EXPECT_EQ(read_path(first_->get_path("file")), "yb\0\0\0\0\0"s);
  ASSERT_TRUE(shrink_and_grow(0, 3));
  EXPECT_EQ(read_path(second_->get_path("file")), "\0\0\0"s);
}

TEST_F(Mount, ATruncationDiscardsTheUnpublishedBytesOfAnotherMount) {
  {
    const Descriptor log = open_path(first_->get_path("log"), O_WRONLY | O_CREAT | O_APPEND);
    write_text(log, "old line");
    ASSERT_EQ(::truncate(second_->get_path("log").c_str(), 0), 0);
    write_text(log, "new");
  }
  EXPECT_EQ(read_path(second_->get_path("log")), "new");
}

TEST_F(Mount, ReclaimedContentsNeverReadAsZeros) {
  const Descriptor reader = open_path(second_->get_path("file"), O_RDONLY | O_CREAT);
  write_path(first_->get_path("file"), "text");
  ASSERT_EQ(stat_path(second_->get_path("file")).st_size, 4);
  ASSERT_EQ(::unlink(first_->get_path("file").c_str()), 0);
  EXPECT_EQ(read_text(reader), "text");
}

TEST_F(MountWithShortRetention, AnUnlinkedFileStaysUsableUntilItsLastClose) {
  Descriptor file = open_path(first_->get_path("file"), O_RDWR | O_CREAT);
  const InodeId inode = read_inode(first_->get_path("file"));
  write_text(file, "before");
  ASSERT_EQ(::unlink(first_->get_path("file").c_str()), 0);
  write_text(file, " after");
  ASSERT_EQ(::ftruncate(file.get(), 10), 0);
  ASSERT_EQ(::fchmod(file.get(), 0400), 0);
  ASSERT_EQ(::fsync(file.get()), 0);
  struct stat status{};
  ASSERT_EQ(::fstat(file.get(), &status), 0);
  EXPECT_EQ(status.st_nlink, 0);
  EXPECT_EQ(status.st_mode, S_IFREG | 0400);
  EXPECT_EQ(read_text(file), "before aft");
  EXPECT_FALSE(is_erased(inode));
  file = {};
  EXPECT_TRUE(wait_until([&] { return is_erased(inode); }));
}

TEST_F(MountWithShortRetention, ContentsGoWithTheLastName) {
  write_path(first_->get_path("file"), "text");
  const InodeId inode = read_inode(first_->get_path("file"));
  write_path(first_->get_path("replacement"), "new");
  ASSERT_EQ(::link(first_->get_path("file").c_str(), first_->get_path("link").c_str()), 0);
  ASSERT_EQ(::unlink(second_->get_path("file").c_str()), 0);
  EXPECT_EQ(read_path(first_->get_path("link")), "text");
  ASSERT_EQ(::rename(second_->get_path("replacement").c_str(), second_->get_path("link").c_str()), 0);
  EXPECT_TRUE(wait_until([&] { return is_erased(inode); }));
  EXPECT_EQ(read_path(first_->get_path("link")), "new");
}

TEST_F(MountWithShortRetention, TheStoreLosesWhatACrashAndOtherClientsLeft) {
  const std::string block(300'000, 'x');
  write_path(first_->get_path("kept"), "text");
  write_path(first_->get_path("removed"), block);
  {
    const Descriptor file = open_path(first_->get_path("orphan"), O_RDWR | O_CREAT);
    write_text(file, block);
    ASSERT_EQ(::fsync(file.get()), 0);
    ASSERT_EQ(::unlink(first_->get_path("orphan").c_str()), 0);
    ASSERT_GE(cluster_->list_store_objects().size(), 2);
    first_->stop_process(SIGKILL);
  }
  ASSERT_TRUE(cluster_->open_session().call(Unlink{"/removed"}));
  EXPECT_TRUE(wait_until([&] { return cluster_->list_store_objects().empty(); }));
  EXPECT_EQ(read_path(second_->get_path("kept")), "text");
}

}  // namespace
}  // namespace fieldlock
