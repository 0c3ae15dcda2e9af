#include "unit/history/history_builder.h"

namespace fieldlock::history {
namespace {

/// "/d" has one empty file.
HistoryBuilder make_history(std::uint64_t file_limit, std::uint64_t byte_limit = no_quota_limit) {
  return HistoryBuilder{}.with(1, 2, SetQuota{"/d", file_limit, byte_limit});
}

TEST(QuotaCheck, UsageMayReachTheLimitButNotExceedIt) {
  EXPECT_TRUE(make_history(2).with(10, 20, Create{"/d/g"}, InodeReply{other_inode}).passes(Check::quota));
  EXPECT_TRUE(make_history(1).with(10, 20, Create{"/d/g"}, InodeReply{other_inode}).violates(Check::quota));
  EXPECT_TRUE(make_history(9, 5).with(10, 20, SetSize{"/d/f", 5}).passes(Check::quota));
  EXPECT_TRUE(make_history(9, 5).with(10, 20, SetSize{"/d/f", 6}).violates(Check::quota));
}

TEST(QuotaCheck, UsageAboveALoweredLimitMayOnlyShrink) {
  const auto history = make_history(9).with(3, 4, SetSize{"/d/f", 8}).with(5, 6, SetQuota{"/d", 9, 5});
  EXPECT_TRUE(history.with(10, 20, SetSize{"/d/f", 6}).passes(Check::quota));
  EXPECT_TRUE(
      history.with(10, 20, SetSize{"/d/f", 6}).with(30, 40, SetSize{"/d/f", 7}).violates(Check::quota));
}

TEST(QuotaCheck, ARefusalNeedsALimitThatItWouldExceed) {
  EXPECT_TRUE(
      make_history(1).with(10, 20, Create{"/d/g"}, make_error(Status::quota_exceeded)).passes(Check::quota));
  EXPECT_TRUE(make_history(2)
                  .with(10, 20, Create{"/d/g"}, make_error(Status::quota_exceeded))
                  .violates(Check::quota));
  EXPECT_TRUE(
      make_history(1).with(10, 20, Create{"/g"}, make_error(Status::quota_exceeded)).violates(Check::quota));
  EXPECT_TRUE(make_history(0)
                  .with(10, 20, Unlink{"/d/f"}, make_error(Status::quota_exceeded))
                  .violates(Check::quota));
}

TEST(QuotaCheck, ARefusedRenameMayHaveReadANameThatAnotherCallRemoved) {
  const auto history =
      make_history(1).with(3, 4, Create{"/g"}, InodeReply{other_inode}).with(11, 12, Unlink{"/g"});
  EXPECT_TRUE(
      history.with(10, 20, Rename{"/g", "/d/g"}, make_error(Status::quota_exceeded)).passes(Check::quota));
}

TEST(QuotaCheck, AnAcknowledgedRemovalFreesTheQuota) {
  const auto history = make_history(1).with(10, 20, Unlink{"/d/f"});
  EXPECT_TRUE(history.with(15, 30, Create{"/d/g"}, make_error(Status::quota_exceeded)).passes(Check::quota));
  EXPECT_TRUE(
      history.with(21, 30, Create{"/d/g"}, make_error(Status::quota_exceeded)).violates(Check::quota));
}

TEST(QuotaCheck, AReplyMayIncludeHalfOfAReplacementOnlyWhileItIsConcurrent) {
  const auto history = make_history(9)
                           .with(3, 4, SetSize{"/d/f", 8})
                           .with(10, 20, PublishFile{.location = "/d/f", .size = 3}, InodeReply{other_inode});
  const auto read_at = [&](std::int64_t start, std::uint64_t byte_count) {
    const Quota quota{directory_inode, "/d", 9, std::nullopt, 1, byte_count};
    return history.with(start, start + 1, GetQuota{"/d"}, QuotaReply{{quota}});
  };
  EXPECT_TRUE(read_at(15, 0).passes(Check::quota));
  EXPECT_TRUE(read_at(15, 11).passes(Check::quota));
  EXPECT_TRUE(read_at(15, 12).violates(Check::quota));
  EXPECT_TRUE(read_at(21, 3).passes(Check::quota));
  EXPECT_TRUE(read_at(21, 0).violates(Check::quota));
}

}  // namespace
}  // namespace fieldlock::history
