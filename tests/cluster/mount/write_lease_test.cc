// Writers of one file on several mounts and in the library, some of them paused or killed.

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/uio.h>

#include <algorithm>
#include <bit>
#include <csignal>
#include <functional>
#include <future>
#include <span>
#include <thread>

#include "cluster/mount/mount_fixture.h"
#include "cluster/mount/shared_mapping.h"

namespace fieldlock {
namespace {

using namespace std::string_literals;

constexpr int append_flags = O_WRONLY | O_CREAT | O_APPEND;

/// Returns the error of the flush that every close performs.
int flush_file(const Descriptor& file) {
  return get_error_number(::close(::fcntl(file.get(), F_DUPFD_CLOEXEC, 0)));
}

std::int64_t convert_time_ns(timespec time) { return (time.tv_sec * std::nano::den) + time.tv_nsec; }

class MountWrites : public Mount {
 protected:
  [[nodiscard]] SizeGroup read_size_group(const std::string& path) const {
    return cluster_->open_session().stat(path).value().attributes.size.value();
  }

  /// Appends to the empty file /log through the first mount, and returns its size.
  [[nodiscard]] std::uint64_t pause_with_unpublished_byte(const Descriptor& log) const {
    // Repeats if the periodic publication came before the pause.
    for (std::uint64_t size = 1;; ++size) {
      write_text(log, "x");
      first_->send_signal(SIGSTOP);
      std::this_thread::sleep_for(200ms);
      if (read_size_group("/log").size < size) return size;
      first_->send_signal(SIGCONT);
    }
  }

  [[nodiscard]] std::uint64_t count_commits() const { return sum_counters(*cluster_, "mutation.executed"); }

  /// Returns the lowest count of three runs, because a stall of the machine adds a periodic publication.
  [[nodiscard]] double count_commits_per_file(
      const std::function<void(const std::string&)>& write_file) const {
    constexpr int file_count = 5;
    std::vector<std::uint64_t> commit_counts;
    for (int run_index = 0; run_index < 3; ++run_index) {
      const std::uint64_t initial_count = count_commits();
      for (int index = 0; index < file_count; ++index) {
        const std::string name = fmt::format("{}-{}", run_index, index);
        write_file(first_->get_path(name));
        EXPECT_TRUE(wait_until([&] { return !read_size_group('/' + name).summary.has_writer; }));
      }
      commit_counts.push_back(count_commits() - initial_count);
    }
    return static_cast<double>(std::ranges::min(commit_counts)) / file_count;
  }
};

TEST_F(MountWrites, ASynchronousWriteIsPublishedWhenItReturns) {
  for (const int flags : {O_WRONLY | O_DSYNC, O_WRONLY | O_SYNC | O_APPEND, O_RDWR | O_SYNC}) {
    const std::string name = std::to_string(flags);
    const Descriptor file = open_path(first_->get_path(name), flags | O_CREAT);
    for (const std::uint64_t expected_size : {3, 6}) {
      write_text(file, "abc");
      EXPECT_EQ(read_size_group('/' + name).size, expected_size);
    }
  }
}

TEST_F(MountWrites, AnAppendByPwritev2FollowsAnotherMountsBytes) {
  const Descriptor file = open_path(first_->get_path("log"), O_WRONLY | O_CREAT);
  char byte = 'a';
  const iovec buffer{&byte, 1};
  for (int round = 0; round < 2; ++round) {
    write_text(open_path(second_->get_path("log"), append_flags), "BBB");
    for (const int flags : {0, int{RWF_APPEND}, int{RWF_APPEND}})
      ASSERT_EQ(::pwritev2(file.get(), &buffer, 1, 0, flags), 1);
  }
  ASSERT_EQ(flush_file(file), 0);
  EXPECT_EQ(read_path(second_->get_path("log")), "aBBaaBBBaa");
}

TEST_F(MountWrites, ANewFileTakesThreeCommitsAtMostAndARewriteFour) {
  const auto write_file = [](const std::string& path) { write_path(path, "text"); };
  EXPECT_LE(count_commits_per_file(write_file), 3) << "new files";
  EXPECT_LE(count_commits_per_file(write_file), 4) << "existing files";
}

TEST_F(MountWrites, FstatAndFsyncBeforeTheCloseAddNoCommit) {
  const auto write_file = [](const std::string& path) {
    const Descriptor file = open_path(path, O_WRONLY | O_CREAT);
    write_text(file, "one");
    EXPECT_EQ(stat_path(path).st_size, 3);
    write_text(file, "two");
    EXPECT_EQ(::fsync(file.get()), 0);
  };
  EXPECT_LE(count_commits_per_file(write_file), 3);
}

TEST_F(MountWrites, AnOpenLogIsVisibleToMountsAtOnceAndToTheLibrarySoon) {
  const Descriptor log = open_path(first_->get_path("log"), append_flags);
  write_text(log, "one\n");
  EXPECT_EQ(read_path(second_->get_path("log")), "one\n");
  write_text(log, "two\n");
  EXPECT_TRUE(wait_until([&] { return read_size_group("/log").size == 8; }));
}

TEST_F(MountWrites, WritesThatAnotherMountHasReadSurviveTheirMount) {
  const Descriptor log = open_path(first_->get_path("log"), append_flags);
  write_text(log, "one\n");
  ASSERT_EQ(read_path(second_->get_path("log")), "one\n");
  first_->stop_process(SIGKILL);
  write_text(open_path(second_->get_path("log"), append_flags), "two\n");
  EXPECT_EQ(read_path(second_->get_path("log")), "one\ntwo\n");
}

TEST_F(MountWrites, AfterAnOutageAFailedCloseIsPublishedAndATruncationHasTimedOut) {
  const TestMount mount{*cluster_, "third", get_data_directory(*cluster_), /*timeout_ms=*/3000};
  write_path(first_->get_path("file"), "text");
  const Descriptor file = open_path(mount.get_path("file"), O_WRONLY);
  Descriptor log = open_path(mount.get_path("log"), append_flags);
  write_text(log, "one\n");
  cluster_->kill_servers({0, 1, 2});
  auto truncation =
      std::async(std::launch::async, [&] { return get_error_number(::ftruncate(file.get(), 2)); });
  log = {};
  EXPECT_EQ(truncation.get(), ETIMEDOUT);
  cluster_->start_all_servers();
  EXPECT_TRUE(wait_until([&] { return read_size_group("/log").size == 4; }));
  // After that error, it applies wholly or not at all.
  const std::string text = read_path(second_->get_path("file"));
  EXPECT_TRUE(text == "text" || text == "te") << text;
}

TEST_F(MountWrites, AReaderLeavesAPausedWriterItsLease) {
  const Descriptor log = open_path(first_->get_path("log"), append_flags);
  const std::string text(pause_with_unpublished_byte(log), 'x');
  EXPECT_TRUE(text.starts_with(read_path(second_->get_path("log"))));
  first_->send_signal(SIGCONT);
  write_text(log, "two\n");
  EXPECT_EQ(flush_file(log), 0);
  EXPECT_EQ(read_path(second_->get_path("log")), text + "two\n");
}

TEST_F(MountWrites, ALateWriteOfAPausedMountReachesNoReader) {
  first_->allow_diagnostics("fieldlock: ");
  const Descriptor log = open_path(first_->get_path("log"), append_flags);
  const std::uint64_t size = pause_with_unpublished_byte(log);
  write_text(open_path(second_->get_path("log"), append_flags), "two\n");
  first_->send_signal(SIGCONT);
  EXPECT_EQ(flush_file(log), EIO);
  for (const TestMount* mount : {&*first_, &*second_})
    EXPECT_EQ(read_path(mount->get_path("log")), std::string(size - 1, 'x') + "two\n");
}

TEST_F(MountWrites, EveryCloseReportsWritesThatAPausedMountLost) {
  Client client = cluster_->open_session();
  {
    const Descriptor log = open_path(first_->get_path("log"), append_flags);
    const std::uint64_t size = pause_with_unpublished_byte(log);
    EXPECT_TRUE(client.call(SetSize{"/log", size - 1}));
    EXPECT_TRUE(client.call(SetSize{"/log", 100}));
    first_->send_signal(SIGCONT);
    EXPECT_EQ(flush_file(log), EIO);
    EXPECT_EQ(get_error_number(::fsync(log.get())), EIO);
    EXPECT_EQ(flush_file(open_path(first_->get_path("log"), append_flags)), 0);
  }
  EXPECT_EQ(read_size_group("/log").size, 100);
  EXPECT_TRUE(first_->stop_process(SIGTERM).standard_error.contains("are lost"));
}

TEST_F(MountWrites, TheLibrarysChangesFollowTheWritesOfAnOpenFile) {
  Client client = cluster_->open_session();
  const Descriptor log = open_path(first_->get_path("log"), append_flags);
  write_text(log, "abcdef");
  ASSERT_TRUE(client.call(SetSize{"/log", 3}));
  write_text(log, "g");
  ASSERT_TRUE(client.call(SetSize{"/log", 6}));
  write_text(log, "h");
  ASSERT_TRUE(client.call(SetTimes{"/log", {}, {TimeUpdate::Kind::value, 7}}));
  EXPECT_EQ(flush_file(log), 0);
  EXPECT_EQ(read_path(second_->get_path("log")), "abcg\0\0h"s);
  EXPECT_EQ(read_size_group("/log").mtime_ns, 7);
}

TEST_F(MountWrites, ATruncationNeedsNoSpaceInTheStore) {
  constexpr off_t size = off_t{1} << 50U;
  write_path(first_->get_path("file"), "text");
  EXPECT_EQ(::truncate(first_->get_path("file").c_str(), size), 0);
  EXPECT_EQ(stat_path(second_->get_path("file")).st_size, size);
}

TEST_F(MountWrites, TheMtimeIsThatOfTheLastWrite) {
  const Descriptor file = open_path(first_->get_path("file"), O_WRONLY | O_CREAT);
  const std::int64_t start_time_ns = read_wall_time_ns();
  write_text(file, "text");
  const std::int64_t end_time_ns = read_wall_time_ns();
  ASSERT_EQ(flush_file(file), 0);
  const std::int64_t mtime_ns = convert_time_ns(stat_path(second_->get_path("file")).st_mtim);
  EXPECT_GE(mtime_ns, start_time_ns);
  EXPECT_LE(mtime_ns, end_time_ns);
}

TEST_F(MountWrites, AppendsStayWholeInEveryOpenMode) {
  // A recall waits for the rest of an append for a quarter of a lease, which a stalled machine must not
  // exceed.
  first_.reset();
  second_.reset();
  start_cluster({.lease_ms = 10'000});
  first_.emplace(*cluster_, "first");
  second_.emplace(*cluster_, "second");
  struct Case {
    int flags;
    std::size_t record_bytes;
    std::size_t record_count;
  };
  for (const Case test_case :
       {Case{O_RDWR | O_APPEND, 1000, 500}, Case{O_RDWR, 1000, 500}, Case{O_WRONLY, 1000, 500},
        Case{O_WRONLY | O_APPEND, 2'500'000, 8}, Case{O_WRONLY | O_APPEND, 3U << 20U, 8}}) {
    write_path(first_->get_path("log"), "");
    const auto append_records = [&](const std::string& path, char letter) {
      const Descriptor log = open_path(path, test_case.flags);
      ASSERT_EQ(::fcntl(log.get(), F_SETFL, O_APPEND), 0);
      // From an aligned buffer, the last request of a multiple of 1 MiB is as large as the others.
      constexpr std::size_t alignment = 65536;
      const std::string buffer(test_case.record_bytes + alignment, letter);
      const std::string_view record = std::string_view{buffer}.substr(
          -std::bit_cast<std::uintptr_t>(buffer.data()) % alignment, test_case.record_bytes);
      for (std::size_t index = 0; index < test_case.record_count; ++index) write_text(log, record);
    };
    auto other = std::async(std::launch::async, append_records, second_->get_path("log"), 'b');
    append_records(first_->get_path("log"), 'a');
    other.get();
    const std::string text = read_path(first_->get_path("log"));
    ASSERT_EQ(text.size(), 2 * test_case.record_count * test_case.record_bytes);
    for (std::size_t offset = 0; offset != std::string::npos;
         offset = text.find_first_not_of(text[offset], offset))
      ASSERT_EQ(offset % test_case.record_bytes, 0) << "flags " << test_case.flags;
  }
}

TEST_F(MountWrites, MappingsOfOnePageOnTwoMountsKeepEachOthersBytes) {
  write_path(first_->get_path("file"), "........");
  const SharedMapping first_mapping{first_->get_path("file"), 8};
  const SharedMapping second_mapping{second_->get_path("file"), 8};
  first_mapping.store_text(0, "AAAA");
  second_mapping.store_text(4, "BBBB");
  EXPECT_EQ(first_mapping.sync_pages(), 0);
  EXPECT_EQ(second_mapping.sync_pages(), 0);
  EXPECT_EQ(read_path(first_->get_path("file")), "AAAABBBB");
}

TEST_F(MountWrites, AMappingRestoresNoTruncatedBytes) {
  write_path(first_->get_path("file"), "abcdefgh");
  const SharedMapping mapping{first_->get_path("file"), 8};
  mapping.store_text(0, "A");
  ASSERT_EQ(::truncate(second_->get_path("file").c_str(), 2), 0);
  ASSERT_EQ(::truncate(second_->get_path("file").c_str(), 4), 0);
  EXPECT_EQ(mapping.sync_pages(), 0);
  EXPECT_EQ(read_path(second_->get_path("file")), "Ab\0\0"s);
}

TEST_F(MountWrites, AnOpenReaderSeesTheWritesOfItsOwnMount) {
  write_path(first_->get_path("file"), "old");
  const Descriptor writer = open_path(first_->get_path("file"), O_WRONLY);
  const Descriptor reader = open_path(first_->get_path("file"), O_RDONLY);
  std::string text(3, '\0');
  ASSERT_EQ(::pread(reader.get(), text.data(), 3, 0), 3);
  write_text(writer, "new");
  ASSERT_EQ(::pread(reader.get(), text.data(), 3, 0), 3);
  EXPECT_EQ(text, "new");
}

TEST_F(MountWrites, AFileThatAnotherMountTruncatedAndRemovedStaysUsable) {
  write_path(first_->get_path("file"), "abcdef");
  const Descriptor file = open_path(first_->get_path("file"), O_RDWR | O_APPEND);
  ASSERT_EQ(::truncate(second_->get_path("file").c_str(), 2), 0);
  write_text(open_path(second_->get_path("file"), append_flags), "x");
  ASSERT_EQ(::unlink(second_->get_path("file").c_str()), 0);
  write_text(file, "y");
  EXPECT_EQ(read_text(file), "abxy");
}

TEST_F(MountWrites, AnOpenFileHasTheBytesThatAnotherMountAppendedBeforeItsRemoval) {
  const auto check_contents = [&](int flags, const std::string& kept_text, const std::string& appended_text) {
    write_path(first_->get_path("file"), "abcdef");
    ASSERT_EQ(::truncate(second_->get_path("file").c_str(), std::ssize(kept_text)), 0);
    const Descriptor file = open_path(first_->get_path("file"), flags);
    if (!appended_text.empty()) write_text(open_path(second_->get_path("file"), append_flags), appended_text);
    ASSERT_EQ(::unlink(second_->get_path("file").c_str()), 0);
    if (flags != O_RDONLY) write_text(file, "y");
    EXPECT_EQ(read_text(file), kept_text + appended_text + (flags == O_RDONLY ? "" : "y"));
  };
  for (const int flags : {O_RDONLY, O_RDWR | O_APPEND}) {
    check_contents(flags, "abcdef", "x");
    check_contents(flags, "ab", "x");
    check_contents(flags, "ab", "");
  }
}

TEST_F(MountWrites, AbsentOrShortObjectsGiveEioUntilTheFileIsRewritten) {
  if (store_ != TestStore::directory) GTEST_SKIP() << "it damages the files of a directory store";
  second_->allow_diagnostics("fieldlock: ");
  for (const bool is_absent : {true, false}) {
    write_path(first_->get_path("file"), std::string(300'000, 'x'));
    for (const ListedObject& object : cluster_->list_store_objects()) {
      const std::filesystem::path path =
          std::filesystem::path{cluster_->get_store_config()->location.directory} / object.name;
      std::filesystem::resize_file(path, 2);
      if (is_absent) std::filesystem::remove(path);
    }
    EXPECT_EQ(try_read_path(second_->get_path("file")), "EIO");
    write_path(second_->get_path("file"), "new");
    EXPECT_EQ(read_path(first_->get_path("file")), "new");
  }
}

}  // namespace
}  // namespace fieldlock
