#include "mount/kernel_size.h"

#include <gtest/gtest.h>

namespace fieldlock::mount {
namespace {

class KernelSizeTest : public testing::Test {
 protected:
  TimePoint advance_time() { return now_ += 1ms; }
  void report_size(std::uint64_t size, pid_t thread_id, bool is_open_for_writing) {
    const TimePoint request_time = advance_time();
    size_.record_report({size, thread_id, request_time, is_open_for_writing}, advance_time());
  }

  KernelSize size_;
  TimePoint now_ = TimePoint{} + 1h;
};

TEST_F(KernelSizeTest, AnOpenFileKeepsEachSizeUntilAWritePassesIt) {
  for (const std::uint64_t size : {10, 20, 30}) report_size(size, 1, /*is_open_for_writing=*/true);
  EXPECT_TRUE(size_.may_equal(10) && size_.may_equal(20) && size_.may_equal(30));
  EXPECT_FALSE(size_.may_equal(15));
  size_.record_write(25, advance_time());
  EXPECT_FALSE(size_.may_equal(10) || size_.may_equal(20));
  EXPECT_TRUE(size_.may_equal(25) && size_.may_equal(30));
  size_.record_write(5, advance_time());
  EXPECT_FALSE(size_.may_equal(5));
}

TEST_F(KernelSizeTest, AClosedFileKeepsOnlyTheRecentSizesOfOtherThreads) {
  report_size(10, 1, /*is_open_for_writing=*/false);
  now_ += 2s;
  report_size(20, 2, /*is_open_for_writing=*/false);
  report_size(30, 3, /*is_open_for_writing=*/false);
  report_size(40, 3, /*is_open_for_writing=*/false);
  EXPECT_FALSE(size_.may_equal(10) || size_.may_equal(30));
  EXPECT_TRUE(size_.may_equal(20) && size_.may_equal(40));
}

TEST_F(KernelSizeTest, AReportThatOverlapsAWriteOrATruncationAddsNoOlderSize) {
  report_size(10, 1, /*is_open_for_writing=*/true);
  const TimePoint request_time = advance_time();
  size_.record_write(20, advance_time());
  size_.record_report({10, 2, request_time, /*is_open_for_writing=*/true}, advance_time());
  EXPECT_FALSE(size_.may_equal(10));
  size_.record_truncation(5, advance_time());
  size_.record_report({20, 2, request_time, /*is_open_for_writing=*/true}, advance_time());
  EXPECT_FALSE(size_.may_equal(20));
  EXPECT_TRUE(size_.may_equal(5));
}

TEST_F(KernelSizeTest, NoSizeIsForgottenBeyondTheLimitOfCandidates) {
  for (std::uint64_t size = 1; size <= 1000; ++size) report_size(size * 10, 1, /*is_open_for_writing=*/true);
  for (std::uint64_t size = 1; size <= 1000; ++size) EXPECT_TRUE(size_.may_equal(size * 10));
  EXPECT_FALSE(size_.may_equal(0));
}

}  // namespace
}  // namespace fieldlock::mount
