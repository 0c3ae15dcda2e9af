#include "mount/directory_path/kernel_size.h"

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
  void force_size(std::uint64_t size) {
    size_.start_forced_report(/*caller_thread_id=*/1);
    size_.record_forced_report(size, advance_time());
  }
  void store_size(std::uint64_t size) { size_.finish_store(size_.start_store(size), advance_time()); }
  [[nodiscard]] bool may_equal(std::uint64_t offset) const {
    return size_.match_offset(offset) == SizeMatch::possible;
  }

  KernelSize size_;
  TimePoint now_ = TimePoint{} + 1h;
};

TEST_F(KernelSizeTest, AnOpenFileKeepsEachSizeUntilAWritePassesIt) {
  for (const std::uint64_t size : {10, 20, 30}) report_size(size, 1, /*is_open_for_writing=*/true);
  EXPECT_TRUE(may_equal(10) && may_equal(20) && may_equal(30));
  EXPECT_FALSE(may_equal(15));
  size_.record_write(25, advance_time());
  EXPECT_FALSE(may_equal(10) || may_equal(20));
  EXPECT_TRUE(may_equal(25) && may_equal(30));
  size_.record_write(5, advance_time());
  EXPECT_FALSE(may_equal(5));
}

TEST_F(KernelSizeTest, AClosedFileKeepsOnlyTheRecentSizesOfOtherThreads) {
  report_size(10, 1, /*is_open_for_writing=*/false);
  now_ += 2s;
  report_size(20, 2, /*is_open_for_writing=*/false);
  report_size(30, 3, /*is_open_for_writing=*/false);
  report_size(40, 3, /*is_open_for_writing=*/false);
  EXPECT_FALSE(may_equal(10) || may_equal(30));
  EXPECT_TRUE(may_equal(20) && may_equal(40));
}

TEST_F(KernelSizeTest, AReportThatOverlapsAWriteOrATruncationAddsNoOlderSize) {
  report_size(10, 1, /*is_open_for_writing=*/true);
  const TimePoint request_time = advance_time();
  size_.record_write(20, advance_time());
  size_.record_report({10, 2, request_time, /*is_open_for_writing=*/true}, advance_time());
  EXPECT_FALSE(may_equal(10));
  force_size(5);
  size_.record_report({20, 2, request_time, /*is_open_for_writing=*/true}, advance_time());
  EXPECT_FALSE(may_equal(20));
  EXPECT_TRUE(may_equal(5));
}

TEST_F(KernelSizeTest, AReportThatOverlapsAWriteAndItsCloseKeepsTheWrittenSize) {
  report_size(10, 1, /*is_open_for_writing=*/true);
  size_.record_write(20, advance_time());
  // The kernel may have made this request before the write, and then discards its reply.
  report_size(30, 2, /*is_open_for_writing=*/false);
  EXPECT_EQ(size_.match_offset(20), SizeMatch::possible);
  report_size(30, 2, /*is_open_for_writing=*/false);
  EXPECT_EQ(size_.match_offset(20), SizeMatch::expired);
  EXPECT_EQ(size_.match_offset(10), SizeMatch::impossible);
}

TEST_F(KernelSizeTest, AThreadDoesNotReplaceASizeThatAnotherThreadHasAlsoReceived) {
  report_size(10, 1, /*is_open_for_writing=*/false);
  report_size(10, 2, /*is_open_for_writing=*/false);
  report_size(20, 2, /*is_open_for_writing=*/false);
  EXPECT_EQ(size_.match_offset(10), SizeMatch::possible);
}

TEST_F(KernelSizeTest, AReportOfARemoteTruncationCountsBesideAWrite) {
  report_size(0, 1, /*is_open_for_writing=*/true);
  size_.record_write(100, advance_time());
  const TimePoint request_time = advance_time();
  size_.record_write(5, advance_time());
  size_.record_report({10, 2, request_time, /*is_open_for_writing=*/true}, advance_time());
  EXPECT_NE(size_.match_offset(10), SizeMatch::impossible);
}

TEST_F(KernelSizeTest, OnlyAStoreRaisesTheLowerBound) {
  report_size(10, 1, /*is_open_for_writing=*/true);
  report_size(20, 1, /*is_open_for_writing=*/true);
  size_.record_write(30, advance_time());
  EXPECT_EQ(size_.get_min_size(), 10);
  EXPECT_FALSE(size_.may_have_padding(30));
  EXPECT_TRUE(size_.may_have_padding(31));
  store_size(40);
  EXPECT_EQ(size_.get_min_size(), 40);
  report_size(5, 1, /*is_open_for_writing=*/true);
  EXPECT_EQ(size_.get_min_size(), 5);
  EXPECT_TRUE(size_.needs_forced_report(5));
}

TEST_F(KernelSizeTest, AForcedReportCanUndoAStoreUntilItIsConfirmed) {
  report_size(10, 1, /*is_open_for_writing=*/true);
  force_size(10);
  EXPECT_FALSE(size_.needs_forced_report(10));
  store_size(20);
  EXPECT_EQ(size_.get_min_size(), 10);
  size_.confirm_forced_report(/*caller_thread_id=*/2);
  EXPECT_TRUE(size_.needs_forced_report(20));
  size_.confirm_forced_report(/*caller_thread_id=*/1);
  EXPECT_FALSE(size_.needs_forced_report(20));
  store_size(20);
  EXPECT_EQ(size_.get_min_size(), 20);
}

TEST_F(KernelSizeTest, AStoreThatOverlapsATruncationMayLeaveEitherSize) {
  report_size(10, 1, /*is_open_for_writing=*/true);
  const KernelSize::Store store = size_.start_store(20);
  force_size(5);
  size_.confirm_forced_report(std::nullopt);
  EXPECT_TRUE(may_equal(20) && size_.needs_forced_report(5));
  size_.finish_store(store, advance_time());
  EXPECT_TRUE(may_equal(5) && may_equal(20) && size_.needs_forced_report(5));
  EXPECT_EQ(size_.get_min_size(), 5);
}

TEST_F(KernelSizeTest, ASizeBelowAStoreIsPossibleUntilItIsRetired) {
  report_size(10, 1, /*is_open_for_writing=*/true);
  store_size(20);
  EXPECT_TRUE(may_equal(10));
  size_.retire_passed_sizes();
  EXPECT_FALSE(may_equal(10));
  EXPECT_TRUE(may_equal(20));
}

TEST_F(KernelSizeTest, NoSizeIsForgottenBeyondTheLimitOfCandidates) {
  for (std::uint64_t size = 1; size <= 1000; ++size) report_size(size * 10, 1, /*is_open_for_writing=*/true);
  for (std::uint64_t size = 1; size <= 1000; ++size) EXPECT_TRUE(may_equal(size * 10));
  EXPECT_FALSE(may_equal(0));
}

}  // namespace
}  // namespace fieldlock::mount
