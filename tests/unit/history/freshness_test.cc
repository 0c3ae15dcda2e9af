#include "unit/history/history_builder.h"

namespace fieldlock::history {
namespace {

const Result<AnyReply> not_found = make_error(Status::not_found);

TEST(NameCheck, RemovedNameIsAbsentAfterTheAcknowledgement) {
  const auto history = HistoryBuilder{}.with(10, 20, Unlink{"/d/f"});
  EXPECT_TRUE(history.with(15, 30, Stat{"/d/f"}, make_stat(file_inode)).passes(Check::name));
  EXPECT_TRUE(history.with(21, 30, Stat{"/d/f"}, not_found).passes(Check::name));
  EXPECT_TRUE(history.with(21, 30, Stat{"/d/f"}, make_stat(file_inode)).violates(Check::name));
  EXPECT_TRUE(history.with(1, 9, Stat{"/d/f"}, not_found).violates(Check::name));
}

TEST(NameCheck, OnlyOneConcurrentCreateSucceeds) {
  const auto history = HistoryBuilder{}.with(10, 20, Create{"/d/g"}, InodeReply{other_inode});
  EXPECT_TRUE(history.with(11, 19, Create{"/d/g"}, make_error(Status::exists)).passes(Check::path));
  EXPECT_TRUE(history.with(11, 19, Create{"/d/g"}, InodeReply{InodeId{13}}).violates(Check::name));
}

TEST(NameCheck, InodeNumberIsNeverReused) {
  EXPECT_TRUE(HistoryBuilder{}.with(10, 20, Create{"/d/g"}, InodeReply{file_inode}).violates(Check::name));
}

TEST(NameCheck, RmdirNeedsAnEmptyDirectory) {
  const HistoryBuilder history;
  EXPECT_TRUE(history.with(10, 20, Rmdir{"/d"}, make_error(Status::not_empty)).passes(Check::name));
  EXPECT_EQ(history.with(10, 20, Rmdir{"/d"}).check().get_verdict(), Verdict::violated);
  EXPECT_TRUE(history.with(10, 20, Rmdir{"/d"}).with(15, 30, Unlink{"/d/f"}).passes(Check::name));
}

/// /d/f is replaced by other_inode, and then /link appears.
HistoryBuilder make_published_history() {
  return HistoryBuilder{}
      .with(20, 25, Create{"/d/g"}, InodeReply{other_inode})
      .with(30, 35, Rename{"/d/f", "/old"})
      .with(40, 45, Rename{"/d/g", "/d/f"})
      .with(50, 55, Symlink{"/link", "d"}, InodeReply{InodeId{13}});
}

TEST(PathCheck, StepSeesNoOlderStateThanThePreviousStep) {
  const HistoryBuilder history = make_published_history();
  EXPECT_TRUE(history.with(10, 90, Stat{"/d/f"}, make_stat(file_inode)).passes(Check::name));
  EXPECT_TRUE(history.with(10, 90, Stat{"/link/f"}, make_stat(other_inode)).passes(Check::name));
  EXPECT_EQ(history.with(10, 90, Stat{"/link/f"}, make_stat(file_inode)).check().get_verdict(),
            Verdict::violated);
}

TEST(PathCheck, SecondPathSeesNoOlderStateThanTheFirst) {
  const auto history = HistoryBuilder{}
                           .with(20, 25, Rename{"/d", "/old"})
                           .with(30, 35, Mkdir{"/new", 0777}, InodeReply{InodeId{13}})
                           .with(40, 45, Create{"/new/g"}, InodeReply{other_inode});
  EXPECT_TRUE(history.with(10, 90, Link{"/new/g", "/old/g"}).passes(Check::path));
  EXPECT_EQ(history.with(10, 90, Link{"/new/g", "/d/g"}).check().get_verdict(), Verdict::violated);
  EXPECT_EQ(history.with(10, 90, Rename{"/new/g", "/d/g"}).check().get_verdict(), Verdict::violated);
}

TEST(FieldGroupCheck, NoReadSeesAnOlderValueThanAnEarlierRead) {
  const auto history =
      HistoryBuilder{}.with(10, 100, SetSize{"/d/f", 7}).with(20, 30, Stat{"/d/f"}, make_size_stat(7));
  EXPECT_TRUE(history.with(25, 50, Stat{"/d/f"}, make_size_stat(0)).passes(Check::name));
  EXPECT_TRUE(history.with(40, 50, Stat{"/d/f"}, make_size_stat(7)).passes(Check::field_group));
  EXPECT_TRUE(history.with(40, 50, Stat{"/d/f"}, make_size_stat(0)).violates(Check::field_group));
}

TEST(FieldGroupCheck, ConcurrentWritesHaveOneOrder) {
  const auto history = HistoryBuilder{}
                           .with(10, 20, SetSize{"/d/f", 1})
                           .with(10, 20, SetSize{"/d/f", 2})
                           .with(30, 60, Stat{"/d/f"}, make_size_stat(1));
  EXPECT_TRUE(history.with(31, 40, Stat{"/d/f"}, make_size_stat(1)).passes(Check::field_group));
  EXPECT_TRUE(history.with(31, 40, Stat{"/d/f"}, make_size_stat(2)).violates(Check::field_group));
}

TEST(FieldGroupCheck, AllLinksShareOneInode) {
  const auto history =
      HistoryBuilder{}.with(10, 20, Link{"/d/f", "/g"}).with(30, 40, SetXattr{"/g", "user.x", "1"});
  EXPECT_TRUE(history.with(50, 60, Stat{"/d/f"}, make_link_stat(2)).passes(Check::field_group));
  EXPECT_TRUE(history.with(50, 60, Stat{"/d/f"}, make_link_stat(1)).violates(Check::field_group));
  EXPECT_TRUE(
      history.with(50, 60, GetXattr{"/d/f", "user.x"}, GetXattrReply{"1"}).passes(Check::field_group));
  EXPECT_TRUE(history.with(50, 60, GetXattr{"/d/f", "user.x"}, make_error(Status::no_data))
                  .violates(Check::field_group));
  EXPECT_TRUE(history.with(50, 60, ListXattr{"/d/f"}, ListXattrReply{}).violates(Check::field_group));
}

TEST(FieldGroupCheck, CertainNameDecidesTheLinkCount) {
  const auto history = HistoryBuilder{}
                           .with(1, 2, Create{"/g"}, InodeReply{other_inode})
                           .with(10, 20, Rename{"/g", "/d/f"})
                           .with(10, 20, Link{"/d/f", "/h"})
                           .with(30, 40, Stat{"/h", Groups::none}, make_stat(other_inode));
  const auto make_reply = [](std::uint32_t count) {
    return StatReply{{.inode = other_inode, .link = LinkGroup{count}}};
  };
  EXPECT_TRUE(history.with(50, 60, Stat{"/h"}, make_reply(2)).passes(Check::field_group));
  EXPECT_EQ(history.with(50, 60, Stat{"/h"}, make_reply(1)).check().get_verdict(), Verdict::violated);
}

TEST(PathCheck, RenameOfAnAncestorGovernsThePath) {
  const auto history = HistoryBuilder{}.with(10, 20, Rename{"/d", "/e"});
  EXPECT_TRUE(history.with(30, 40, Stat{"/e/../e/f"}, make_stat(file_inode)).passes(Check::path));
  EXPECT_TRUE(history.with(30, 40, Stat{"/d/f"}, make_stat(file_inode)).violates(Check::path));
}

TEST(PathCheck, ComponentsResolveAtDifferentTimes) {
  // /d/g never exists, but the lookup of d precedes the rename and that of g follows the create.
  EXPECT_TRUE(HistoryBuilder{}
                  .with(10, 20, Rename{"/d", "/e"})
                  .with(30, 40, Create{"/e/g"}, InodeReply{other_inode})
                  .with(5, 50, Stat{"/d/g"}, make_stat(other_inode))
                  .passes(Check::path));
}

TEST(PathCheck, SymlinksAreFollowed) {
  const auto history = HistoryBuilder{}.with(10, 20, Symlink{"/s", "d"}, InodeReply{other_inode});
  EXPECT_TRUE(history.with(30, 40, Stat{"/s/f"}, make_stat(file_inode)).passes(Check::path));
  EXPECT_TRUE(history.with(30, 40, Stat{"/s/f"}, not_found).violates(Check::name));
}

TEST(PathCheck, SymlinksWithEqualTargetsAreOneChoice) {
  HistoryBuilder history;
  for (std::int64_t index = 0; index < 12; ++index) {
    history.add(10 + 4 * index, 11 + 4 * index, Symlink{"/s", "s"},
                InodeReply{static_cast<InodeId>(100 + index)});
    history.add(12 + 4 * index, 13 + 4 * index, Unlink{"/s"});
  }
  EXPECT_TRUE(history.with(0, 90, Stat{"/s/f"}, make_error(Status::symlink_loop)).passes(Check::name));
  EXPECT_TRUE(history.with(80, 90, Stat{"/s/f"}, make_error(Status::symlink_loop)).violates(Check::path));
}

TEST(PathCheck, OpposingDirectoryMovesCannotBothSucceed) {
  const auto history =
      HistoryBuilder{}.with(1, 2, Mkdir{"/e"}, InodeReply{other_inode}).with(10, 20, Rename{"/d", "/e/d"});
  const Rename opposite{"/e", {directory_inode, "e"}};
  EXPECT_TRUE(history.with(30, 40, opposite, make_error(Status::invalid_argument)).passes(Check::name));
  EXPECT_EQ(history.with(30, 40, opposite).check().get_verdict(), Verdict::violated);
}

TEST(PermissionCheck, ChmodOfAnAncestorGovernsThePath) {
  const auto stat_as_user = [](std::int64_t start, const Result<AnyReply>& result) {
    HistoryBuilder history = HistoryBuilder{}.with(10, 20, Chmod{"/d", 0700});
    history.add(start, start + 3, Stat{"/d/f"}, result).credentials = {1000, 100};
    return history;
  };
  EXPECT_TRUE(stat_as_user(30, make_error(Status::access_denied)).passes(Check::permission));
  EXPECT_TRUE(stat_as_user(12, make_stat(file_inode)).passes(Check::name));
  EXPECT_TRUE(stat_as_user(30, make_stat(file_inode)).violates(Check::permission));
  EXPECT_TRUE(stat_as_user(1, make_error(Status::access_denied)).violates(Check::permission));
}

TEST(CacheHitCheck, CachedValueIsAsFreshAsAnyOther) {
  const auto read_cached = [](std::uint64_t size) {
    StatReply reply = make_size_stat(size);
    reply.is_cached = true;
    return HistoryBuilder{}.with(10, 20, SetSize{"/d/f", 7}).with(21, 21, Stat{"/d/f"}, reply);
  };
  EXPECT_TRUE(read_cached(7).passes(Check::cache_hit));
  EXPECT_TRUE(read_cached(0).violates(Check::cache_hit));
}

TEST(FieldGroupCheck, AStatHasEveryRequestedGroup) {
  HistoryBuilder history;
  history.add(10, 20, Stat{"/d/f"}, make_size_stat(0)).request = Stat{"/d/f", Groups::size | Groups::link};
  EXPECT_TRUE(history.violates(Check::field_group));
}

TEST(FieldGroupCheck, TheXattrCountIsFresh) {
  const auto read_count = [](std::int64_t start, std::uint32_t count) {
    return HistoryBuilder{}
        .with(10, 20, SetXattr{"/d/f", "user.a", "1"})
        .with(start, 40, Stat{"/d/f"}, StatReply{{.inode = file_inode, .xattr = XattrGroup{count}}});
  };
  EXPECT_TRUE(read_count(30, 1).passes(Check::field_group));
  EXPECT_EQ(read_count(15, 0).check().get_verdict(), Verdict::passed);
  EXPECT_TRUE(read_count(30, 0).violates(Check::field_group));
  EXPECT_TRUE(read_count(15, 2).violates(Check::field_group));
}

TEST(NameCheck, ReadlinkFailsOnlyOnOtherTypes) {
  const HistoryBuilder history = HistoryBuilder{}.with(10, 20, Symlink{"/s", "f"}, InodeReply{other_inode});
  const Result<AnyReply> error = make_error(Status::invalid_argument);
  EXPECT_TRUE(history.with(30, 40, Readlink{"/d/f"}, error).passes(Check::name));
  EXPECT_TRUE(history.with(30, 40, Readlink{"/s"}, error).violates(Check::name));
}

TEST(PermissionCheck, AListingHidesTrustedXattrs) {
  HistoryBuilder history = HistoryBuilder{}.with(10, 20, SetXattr{"/d/f", "trusted.a", "1"});
  history.add(30, 40, ListXattr{"/d/f"}, ListXattrReply{.names = {"trusted.a"}}).credentials = {1000, 100};
  EXPECT_TRUE(history.violates(Check::permission));
}

TEST(StepLimit, LeavesTheHistoryUndecided) {
  const HistoryBuilder history = HistoryBuilder{}.with(10, 20, Stat{"/d/f"}, make_size_stat(0));
  const Report report = history.check({.max_step_count = 3});
  EXPECT_TRUE(report.is_step_limit_reached);
  EXPECT_EQ(report.get_verdict(), Verdict::undecided);
  EXPECT_FALSE(history.check().is_step_limit_reached);
}

}  // namespace
}  // namespace fieldlock::history
