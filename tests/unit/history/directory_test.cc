#include <set>

#include "unit/history/history_builder.h"

namespace fieldlock::history {
namespace {

const DirectoryEntry file_entry{"f", {file_inode}};
const DirectoryEntry other_entry{"g", {other_inode}};

TEST(ListingCheck, ConcurrentNamesAreOptional) {
  const auto history = HistoryBuilder{}.with(10, 20, Create{"/d/g"}, InodeReply{other_inode});
  EXPECT_TRUE(history.with(15, 30, List{"/d"}, ListReply{{file_entry}}).passes(Check::listing));
  EXPECT_TRUE(history.with(15, 30, List{"/d"}, ListReply{{other_entry, file_entry}}).passes(Check::listing));
  EXPECT_TRUE(history.with(25, 30, List{"/d"}, ListReply{{file_entry}}).violates(Check::listing));
  EXPECT_TRUE(history.with(1, 5, List{"/d"}, ListReply{{other_entry, file_entry}}).violates(Check::listing));
}

TEST(ListingCheck, APageContinuesAListingThatBeganBeforeIt) {
  const auto history = HistoryBuilder{}
                           .with(1, 2, List{"/d"}, ListReply{{file_entry}, "next"})
                           .with(10, 20, Create{"/d/g"}, InodeReply{other_inode})
                           .with(30, 40, List{"/d"}, ListReply{{file_entry}, "next"});
  const List last_page{"/d", "next"};
  EXPECT_EQ(history.with(5, 60, last_page, ListReply{}).check().get_verdict(), Verdict::passed);
  EXPECT_TRUE(history.with(5, 60, last_page, ListReply{{file_entry}}).violates(Check::listing));
  EXPECT_TRUE(history.with(35, 60, last_page, ListReply{}).violates(Check::listing));
  EXPECT_TRUE(history.with(50, 60, last_page, ListReply{}).violates(Check::listing));
}

TEST(ListingCheck, PagesTogetherHoldEachNameOnce) {
  const auto history = HistoryBuilder{}
                           .with(1, 2, Create{"/d/g"}, InodeReply{other_inode})
                           .with(10, 20, List{"/d"}, ListReply{{file_entry}, "next"});
  const List last_page{"/d", "next"};
  EXPECT_TRUE(history.with(30, 40, last_page, ListReply{{other_entry}}).passes(Check::listing));
  EXPECT_TRUE(history.with(30, 40, last_page, ListReply{}).violates(Check::listing));
  EXPECT_TRUE(history.with(30, 40, last_page, ListReply{{file_entry, other_entry}}).violates(Check::listing));
}

TEST(StatisticsCheck, SumMayIncludeAnySubsetOfConcurrentChangesOfDifferentFiles) {
  const auto history =
      HistoryBuilder{}.with(10, 20, Create{"/d/g"}, InodeReply{other_inode}).with(30, 40, Unlink{"/d/f"});
  for (const std::uint64_t count : {0, 1, 2}) {
    EXPECT_TRUE(history.with(5, 50, Stat{"/d"}, make_dirstat(count)).passes(Check::direct_statistics));
  }
  EXPECT_TRUE(history.with(5, 50, Stat{"/d"}, make_dirstat(3)).violates(Check::direct_statistics));
  EXPECT_TRUE(history.with(21, 29, Stat{"/d"}, make_dirstat(1)).violates(Check::direct_statistics));
}

/// Returns the values among `candidates` that a stat of /d during all of `history` may have.
std::set<std::pair<int, int>> select_accepted(const HistoryBuilder& history,
                                              std::set<std::pair<int, int>> candidates) {
  std::erase_if(candidates, [&](const auto& candidate) {
    const auto extended = history.with(9, 100, Stat{"/d"}, make_dirstat(candidate.first, candidate.second));
    if (extended.passes(Check::direct_statistics)) return false;
    EXPECT_TRUE(extended.violates(Check::direct_statistics));
    return true;
  });
  return candidates;
}

TEST(StatisticsCheck, TheChangesOfOneFileCountInTheirOrder) {
  using Values = std::set<std::pair<int, int>>;
  const auto created =
      HistoryBuilder{}.with(10, 20, Create{"/d/g"}, InodeReply{other_inode}).with(30, 40, Unlink{"/d/g"});
  EXPECT_EQ(select_accepted(created, {{0, 0}, {1, 0}, {2, 0}, {3, 0}}), (Values{{1, 0}, {2, 0}}));
  EXPECT_TRUE(created.with(21, 29, Stat{"/d"}, make_dirstat(1)).violates(Check::direct_statistics));

  const auto resized = HistoryBuilder{}.with(10, 20, SetSize{"/d/f", 10}).with(30, 40, SetSize{"/d/f", 13});
  EXPECT_EQ(select_accepted(resized, {{1, 0}, {1, 3}, {1, 5}, {1, 10}, {1, 13}}),
            (Values{{1, 0}, {1, 10}, {1, 13}}));

  const auto linked = HistoryBuilder{}.with(10, 20, Link{"/d/f", "/d/g"}).with(30, 40, Unlink{"/d/g"});
  EXPECT_EQ(select_accepted(linked, {{0, 0}, {1, 0}, {2, 0}}), (Values{{1, 0}, {2, 0}}));
}

TEST(StatisticsCheck, AChangeCountsInAllStatisticsOrInNone) {
  using Values = std::set<std::pair<int, int>>;
  const Values candidates{{0, 0}, {0, 100}, {1, 0}, {1, 100}};
  const auto sized = HistoryBuilder{}.with(1, 2, SetSize{"/d/f", 100});
  EXPECT_EQ(select_accepted(sized.with(10, 20, Unlink{"/d/f"}), candidates), (Values{{0, 0}, {1, 100}}));

  const auto promoted = sized.with(3, 4, Rename{"/d/f", "/oldest"})
                            .with(5, 6, Link{"/oldest", "/link"})
                            .with(10, 20, Unlink{"/oldest"});
  EXPECT_EQ(select_accepted(promoted.with(30, 40, Rename{"/link", "/d/f"}), candidates),
            (Values{{0, 0}, {1, 100}}));
  // A concurrent rename may precede the unlink.
  EXPECT_TRUE(select_accepted(promoted.with(15, 40, Rename{"/link", "/d/f"}), candidates).contains({1, 0}));
}

TEST(FieldGroupCheck, ALinkCountNeedsAnOrderEvenIfTheLinksAreUntracked) {
  HistoryBuilder history;
  constexpr std::uint32_t renamed_count = 12;
  for (std::int64_t index = 0; index < renamed_count; ++index) {
    history.add(2 * index, (2 * index) + 1, Link{"/d/f", "/link" + std::to_string(index)});
    history.add(50, 200, Rename{"/link" + std::to_string(index), "/d/link" + std::to_string(index)});
  }
  history.add(110, 120, Link{"/d/f", "/d/g"});
  history.add(130, 140, Unlink{"/d/f"});
  const auto is_violated = [&](std::uint32_t count) {
    return history.with(100, 150, Stat{file_inode}, make_link_stat(count)).check().get_verdict() ==
           Verdict::violated;
  };
  EXPECT_TRUE(is_violated(renamed_count));
  EXPECT_FALSE(is_violated(renamed_count + 1));
  EXPECT_FALSE(is_violated(renamed_count + 2));
  EXPECT_TRUE(is_violated(renamed_count + 3));
}

TEST(StatisticsCheck, OnlySetTimesLowersTheMtime) {
  const auto make_reply = [](std::int64_t mtime_ns, std::int64_t ctime_ns) {
    StatReply reply = make_dirstat(1);
    reply.attributes.dirstat = DirstatGroup{.file_count = 1, .mtime_ns = mtime_ns, .ctime_ns = ctime_ns};
    return reply;
  };
  const auto get_verdict = [](const HistoryBuilder& history) {
    return history.check({.has_synchronized_wall_clocks = true}).get_verdict();
  };
  const auto history = HistoryBuilder{}.with(10, 20, Stat{"/d"}, make_reply(7, 7));
  EXPECT_EQ(get_verdict(history.with(15, 60, Stat{"/d"}, make_reply(6, 6))), Verdict::passed);
  EXPECT_EQ(get_verdict(history.with(50, 60, Stat{"/d"}, make_reply(6, 7))), Verdict::violated);
  const auto touched = history.with(30, 40, SetTimes{"/d", {}, {TimeUpdate::Kind::now}});
  EXPECT_EQ(get_verdict(touched.with(50, 60, Stat{"/d"}, make_reply(6, 7))), Verdict::passed);
  EXPECT_EQ(get_verdict(touched.with(50, 60, Stat{"/d"}, make_reply(6, 6))), Verdict::violated);
}

TEST(PermissionCheck, TheHandleOfASingleUserNeedsSearchableAncestors) {
  const auto get_verdict = [](std::uint32_t mode, const Result<AnyReply>& result) {
    HistoryBuilder history = HistoryBuilder{}.with(10, 20, Chmod{"/d", mode});
    history.add(30, 40, SetSize{file_inode, 1}, result).credentials = {1000, 100};
    return history.check({.single_user_uid = 1000}).get_verdict();
  };
  EXPECT_EQ(get_verdict(0711, EmptyReply{}), Verdict::passed);
  EXPECT_EQ(get_verdict(0711, make_error(Status::access_denied)), Verdict::violated);
  EXPECT_EQ(get_verdict(0700, EmptyReply{}), Verdict::violated);
  EXPECT_EQ(get_verdict(0700, make_error(Status::access_denied)), Verdict::passed);
}

TEST(PermissionCheck, TheHandleOfAFileWithSeveralLinksNeedsNoSearchableAncestors) {
  const auto get_verdict = [](const Result<AnyReply>& result) {
    HistoryBuilder history = HistoryBuilder{}.with(1, 2, Link{"/d/f", "/g"}).with(10, 20, Chmod{"/d", 0700});
    history.add(30, 40, SetSize{file_inode, 1}, result).credentials = {1000, 100};
    return history.check({.single_user_uid = 1000}).get_verdict();
  };
  EXPECT_EQ(get_verdict(EmptyReply{}), Verdict::passed);
  EXPECT_EQ(get_verdict(make_error(Status::access_denied)), Verdict::violated);
}

TEST(StatisticsCheck, RenameWithinADirectoryChangesNoCount) {
  const auto history = HistoryBuilder{}.with(10, 50, Rename{"/d/f", "/d/g"});
  EXPECT_TRUE(history.with(20, 30, Stat{"/d"}, make_dirstat(1)).passes(Check::direct_statistics));
  EXPECT_TRUE(history.with(20, 30, Stat{"/d"}, make_dirstat(2)).violates(Check::direct_statistics));
}

TEST(StatisticsCheck, BytesFollowTheOldestLink) {
  const auto history = HistoryBuilder{}.with(10, 20, Link{"/d/f", "/g"}).with(30, 40, SetSize{"/g", 7});
  EXPECT_TRUE(history.with(50, 60, Stat{"/d"}, make_dirstat(1, 7)).passes(Check::direct_statistics));
  const auto unlinked = history.with(50, 60, Unlink{"/d/f"});
  EXPECT_TRUE(unlinked.with(70, 80, Stat{"/d"}, make_dirstat(0, 0)).passes(Check::direct_statistics));
  EXPECT_TRUE(unlinked.with(70, 80, Stat{"/d"}, make_dirstat(0, 7)).violates(Check::direct_statistics));
}

TEST(StatisticsCheck, TheBytesOfAReplacingRenameAreOneChange) {
  const auto history = HistoryBuilder{}
                           .with(1, 2, SetSize{"/d/f", 1})
                           .with(3, 4, Create{"/g"}, InodeReply{other_inode})
                           .with(5, 6, SetSize{"/g", 3})
                           .with(10, 40, Rename{"/g", "/d/f"});
  EXPECT_TRUE(history.with(20, 30, Stat{"/d"}, make_dirstat(1, 1)).passes(Check::direct_statistics));
  EXPECT_TRUE(history.with(20, 30, Stat{"/d"}, make_dirstat(1, 3)).passes(Check::direct_statistics));
  EXPECT_TRUE(history.with(20, 30, Stat{"/d"}, make_dirstat(1, 0)).violates(Check::direct_statistics));
  EXPECT_TRUE(history.with(20, 30, Stat{"/d"}, make_dirstat(1, 4)).violates(Check::direct_statistics));
  EXPECT_TRUE(history.with(20, 30, Stat{"/d"}, make_dirstat(0, 1)).violates(Check::direct_statistics));
  EXPECT_TRUE(history.with(20, 30, Stat{"/d"}, make_dirstat(2, 1)).violates(Check::direct_statistics));
  EXPECT_TRUE(history.with(20, 30, Stat{"/d"}, make_dirstat(1, 5)).violates(Check::direct_statistics));
  EXPECT_TRUE(history.with(50, 60, Stat{"/d"}, make_dirstat(1, 0)).violates(Check::direct_statistics));
}

TEST(TotalsCheck, ExactOnlyAfterQuiet) {
  const auto history = HistoryBuilder{}.with(10, 20, SetSize{"/d/f", 7});
  const TotalsReply outdated{{1, 1, 0}};
  EXPECT_TRUE(history.with(2000, 2010, Totals{"/"}, TotalsReply{{1, 1, 7}}).passes(Check::recursive_totals));
  EXPECT_TRUE(history.with(2000, 2010, Totals{"/"}, outdated).violates(Check::recursive_totals));
  const Report early = history.with(500, 510, Totals{"/"}, outdated).check();
  EXPECT_EQ(early.get_verdict(), Verdict::passed);
  EXPECT_EQ(early.get_counts(Check::recursive_totals).case_count, 0);
}

TEST(TotalsCheck, QuietSubtreeIsExactWhileTheRestIsBusy) {
  const auto history = HistoryBuilder{}.with(1990, 2020, Create{"/g"}, InodeReply{other_inode});
  EXPECT_TRUE(history.with(2000, 2010, Totals{"/d"}, TotalsReply{{1, 0, 0}}).passes(Check::recursive_totals));
  EXPECT_TRUE(
      history.with(2000, 2010, Totals{"/d"}, TotalsReply{{2, 0, 0}}).violates(Check::recursive_totals));
}

/// The `unknown` link keeps both outcomes possible, so that only the audit can compare the final reads.
HistoryBuilder make_audited_history(std::uint32_t link_count, std::uint64_t file_count) {
  const DirectoryEntry entry{"f", make_link_stat(link_count).attributes};
  return HistoryBuilder{}
      .with(10, 20, Link{"/d/f", "/d/g"}, make_error(Status::unknown))
      .with(2000, 2010, List{"/"}, ListReply{{{"d", {directory_inode, FileType::directory}}}})
      .with(2020, 2030, List{"/d"}, ListReply{{entry}})
      .with(2020, 2030, Stat{"/d"}, make_dirstat(file_count));
}

TEST(AuditCheck, FinalReadsAgreeWithEachOther) {
  EXPECT_TRUE(make_audited_history(1, 1).passes(Check::audit));
  EXPECT_TRUE(make_audited_history(2, 1).violates(Check::audit));
  EXPECT_TRUE(make_audited_history(1, 2).violates(Check::audit));
  EXPECT_TRUE(make_audited_history(1, 1)
                  .with(2040, 2050, Totals{"/"}, TotalsReply{{2, 1, 0}})
                  .violates(Check::audit));
}

TEST(AuditCheck, DetachedCycleIsUnreachable) {
  EXPECT_TRUE(HistoryBuilder{}
                  .with(1, 2, Mkdir{"/e"}, InodeReply{other_inode})
                  .with(10, 20, Rename{"/d", "/e/d"})
                  .with(10, 20, Rename{"/e", "/d/e"})
                  .with(30, 40, List{"/"}, ListReply{})
                  .violates(Check::audit));
}

}  // namespace
}  // namespace fieldlock::history
