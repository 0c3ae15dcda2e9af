#include <fcntl.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <future>
#include <latch>

#include "cluster/mount/mount_fixture.h"

namespace fieldlock {
namespace {

/// Exceeds the count of threads that read /dev/fuse.
constexpr int thread_count = 24;

TEST_F(Mount, BlockedRequestsDoNotStopOthers) {
  if (store_ != TestStore::directory) GTEST_SKIP() << "it blocks the opens of a directory store's files";
  const std::string block(300'000, 'x');
  const auto get_path = [&](int index) { return first_->get_path(std::to_string(index)); };
  for (int index = 0; index < thread_count; ++index)
    write_path(second_->get_path(std::to_string(index)), block);
  // It is destroyed after the leases, which its elements wait for.
  std::vector<std::future<std::string>> reads;
  std::vector<Descriptor> leased_files;
  for (const ListedObject& object : cluster_->list_store_objects()) {
    const std::filesystem::path path =
        std::filesystem::path{cluster_->get_store_config()->location.directory} / object.name;
    const int descriptor = leased_files.emplace_back(open_path(path, O_RDWR)).get();
    // Unlike SIGIO, this signal is ignored by default.
    ASSERT_EQ(::fcntl(descriptor, F_SETSIG, SIGURG), 0);
    ASSERT_TRUE(wait_until([&] { return ::fcntl(descriptor, F_SETLEASE, F_WRLCK) == 0; }));
  }
  reads.reserve(thread_count);
  for (int index = 0; index < thread_count; ++index)
    reads.push_back(std::async(std::launch::async, read_path, get_path(index)));
  const auto is_blocking_an_open = [](const Descriptor& file) {
    return ::fcntl(file.get(), F_GETLEASE) != F_WRLCK;
  };
  ASSERT_EQ(leased_files.size(), thread_count);
  ASSERT_TRUE(wait_until([&] { return std::ranges::any_of(leased_files, is_blocking_an_open); }));

  write_path(first_->get_path("other"), "other text");
  EXPECT_EQ(read_path(first_->get_path("other")), "other text");
  leased_files.clear();
  for (auto& read : reads) EXPECT_TRUE(read.get() == block);
}

TEST_F(Mount, ConcurrentCreatesOfOneNameOpenOneFile) {
  for (int round = 0; round < 10; ++round) {
    const std::string name = std::to_string(round);
    std::latch start{thread_count};
    std::vector<std::future<void>> appends;
    appends.reserve(thread_count);
    for (int index = 0; index < thread_count; ++index) {
      appends.push_back(std::async(std::launch::async, [&, index] {
        const std::string path = (index % 2 == 0 ? first_ : second_)->get_path(name);
        start.arrive_and_wait();
        write_text(open_path(path, O_WRONLY | O_CREAT | O_APPEND), "x");
      }));
    }
    for (auto& append : appends) append.get();
    EXPECT_EQ(read_path(first_->get_path(name)), std::string(thread_count, 'x'));
  }
}

TEST_F(Mount, ASignalDuringCreatesUnmountsAndKeepsTheAcknowledgedFiles) {
  std::atomic<int> total_file_count = 0;
  std::vector<std::future<int>> file_counts;
  file_counts.reserve(thread_count);
  for (int index = 0; index < thread_count; ++index) {
    const std::string path = first_->get_path(std::to_string(index));
    std::filesystem::create_directory(path);
    file_counts.push_back(std::async(std::launch::async, [&, path] {
      for (int file_count = 0;; ++file_count, ++total_file_count) {
        const std::string file_path = fmt::format("{}/{}", path, file_count);
        if (!Descriptor{::open(file_path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600)}.is_open())
          return file_count;
      }
    }));
  }
  EXPECT_TRUE(wait_until([&] { return total_file_count >= 10 * thread_count; }));
  const CommandResult result = first_->stop_process(SIGTERM);
  EXPECT_EQ(result.exit_code, 0);
  EXPECT_EQ(result.standard_error, "");
  EXPECT_FALSE(first_->is_mounted());
  for (int index = 0; index < thread_count; ++index) {
    // The size of a directory is its count of entries. The last create may have applied without a reply.
    const int file_count = file_counts[index].get();
    const off_t extra_count = stat_path(second_->get_path(std::to_string(index))).st_size - file_count;
    EXPECT_TRUE(extra_count == 0 || extra_count == 1) << extra_count;
  }
}

}  // namespace
}  // namespace fieldlock
