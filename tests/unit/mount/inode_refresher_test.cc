#include "mount/inode_cache/inode_refresher.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <iterator>
#include <thread>

namespace fieldlock::mount {
namespace {

std::ptrdiff_t count_threads() {
  return std::distance(std::filesystem::directory_iterator{"/proc/self/task"}, {});
}

TEST(InodeRefresher, OnlyACorrectionReportsAnAbsentMount) {
  constexpr InodeId file{10};
  const MountLocator locator{"/proc/absent"};
  DirectoryTable directories;
  FileNameTable files;
  files.add_reference(file, {root_inode, "file"});
  const CachedNames names{directories, files};
  InodeRefresher refresher{locator, names};
  // A sanitizer starts a thread of its own with the first one.
  const std::jthread idle_thread{[](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) std::this_thread::sleep_for(1ms);
  }};
  const auto capture_diagnostics = [thread_count = count_threads()](const auto& start_thread) {
    testing::internal::CaptureStderr();
    start_thread();
    while (count_threads() > thread_count) std::this_thread::sleep_for(1ms);
    return testing::internal::GetCapturedStderr();
  };
  EXPECT_EQ(capture_diagnostics([&] { refresher.start_revalidation({file}); }), "");
  EXPECT_TRUE(capture_diagnostics([&] {
                EXPECT_FALSE(refresher.refresh_ownership(file));
              }).contains("no path leads"));
}

}  // namespace
}  // namespace fieldlock::mount
