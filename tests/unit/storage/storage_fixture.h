#pragma once

#include <gtest/gtest.h>
#include <unistd.h>

#include <condition_variable>
#include <deque>
#include <filesystem>
#include <fstream>
#include <initializer_list>
#include <mutex>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "server/storage/change_batch.h"
#include "server/storage/completion_poster.h"

namespace fieldlock {

inline SharedBytes make_batch(std::initializer_list<Change> changes) {
  ChangeBatchBuilder builder;
  for (const Change& change : changes) builder.add(change);
  return builder.finish();
}

inline void overwrite_file(const std::filesystem::path& path, std::size_t offset, const std::string& bytes) {
  std::fstream file{path, std::ios::in | std::ios::out | std::ios::binary};
  file.seekp(static_cast<std::streamoff>(offset));
  ASSERT_TRUE(file << bytes << std::flush) << path;
}

/// The child of a death test inherits the directory, so that its parent can inspect what it left.
inline std::filesystem::path get_test_directory() {
  constexpr const char* variable = "FIELDLOCK_STORAGE_TEST_ID";
  // Only the first call, which precedes any thread, changes the environment.
  ::setenv(variable, std::to_string(::getpid()).c_str(), /*replace=*/0);
  return std::filesystem::temp_directory_path() /
         (std::string{"fieldlock-storage-test-"} + std::getenv(variable));
}

/// Provides a temporary directory, and the test's thread as the event loop.
class StorageFixture : public testing::Test {
 protected:
  void SetUp() override {
    GTEST_FLAG_SET(death_test_style, "threadsafe");
    std::filesystem::remove_all(directory_);
  }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_; }

  /// Returns the files with `extension` under the directory, sorted by path.
  [[nodiscard]] std::vector<std::filesystem::path> list_files(const std::string& extension) const {
    std::vector<std::filesystem::path> paths;
    for (const auto& entry : std::filesystem::recursive_directory_iterator{directory_}) {
      if (entry.path().extension() == extension) paths.push_back(entry.path());
    }
    std::ranges::sort(paths);
    return paths;
  }

  CompletionPoster make_poster() {
    return [this](Action action) {
      const std::scoped_lock lock{mutex_};
      actions_.push_back(std::move(action));
      action_posted_.notify_one();
    };
  }

  Action wait_for_action() {
    std::unique_lock lock{mutex_};
    action_posted_.wait(lock, [this] { return !actions_.empty(); });
    Action action = std::move(actions_.front());
    actions_.pop_front();
    return action;
  }

  /// Calls `start` with a callback, and runs the event loop until that receives its result.
  template <class Result, class Starter>
  Result wait_for_result(Starter start) {
    std::optional<Result> result;
    start([&](auto&&... values) { result.emplace(std::forward<decltype(values)>(values)...); });
    EXPECT_FALSE(result) << "the callback ran inside the call";
    while (!result) wait_for_action()();
    return std::move(*result);
  }

  template <class Starter>
  void wait_for_completion(Starter start) {
    wait_for_result<bool>(std::move(start));
  }

 private:
  std::filesystem::path directory_ = get_test_directory();
  std::mutex mutex_;
  std::condition_variable action_posted_;
  std::deque<Action> actions_;
};

}  // namespace fieldlock
