// Histories that exceed the limits of the search must still be checked to their end.

#include <fmt/format.h>

#include "unit/history/history_builder.h"

namespace fieldlock::history {
namespace {

ListReply make_listing(std::uint16_t mode, InodeId inode = file_inode) {
  return {{{"f", {.inode = inode, .ownership = OwnershipGroup{.mode = mode}}}}};
}

Report check_with_audit(const HistoryBuilder& history, std::uint16_t mode, const CheckOptions& options = {}) {
  return history.with(1000, 1001, List{directory_inode}, make_listing(mode)).check(options);
}

/// Adds a mutation that may have applied in any of 20 directories that had the name /x.
HistoryBuilder make_ambiguous_history() {
  HistoryBuilder history;
  history.add(1, 2, Chmod{"/x", 0700}, make_error(Status::unknown));
  for (std::int64_t time = 10; time < 210; time += 10) {
    history.add(time, time + 1, Mkdir{"/x", 0777}, InodeReply{static_cast<InodeId>(100 + time)});
    history.add(time + 2, time + 3, Rename{"/x", fmt::format("/x{}", time)});
  }
  return history;
}

TEST(TruncatedSearch, ChecksTheFinalAudit) {
  const HistoryBuilder history = make_ambiguous_history().with(500, 501, Chmod{"/d/f", 0600});
  EXPECT_EQ(check_with_audit(history, 0600, {.max_execution_count = 8}).get_verdict(), Verdict::undecided);
  EXPECT_EQ(check_with_audit(history, 0666, {.max_execution_count = 8}).get_verdict(), Verdict::violated);
}

TEST(TruncatedSearch, StillAllowsALateEffect) {
  const StatReply reply{
      {.inode = InodeId{300}, .type = FileType::directory, .ownership = OwnershipGroup{.mode = 0700}}};
  const Report report =
      make_ambiguous_history().with(500, 501, Stat{"/x200"}, reply).check({.max_execution_count = 8});
  EXPECT_EQ(report.get_verdict(), Verdict::undecided) << format_report(report);
}

TEST(PathsResolvedDuringCalls, ALateMutationReachesOnlyTheDirectoryThatItsCallFound) {
  HistoryBuilder history;
  history.add(1, 2, Mkdir{"/x", 0777}, InodeReply{InodeId{100}});
  history.add(3, 4, Create{"/x/new"}, make_error(Status::unknown));
  history.add(5, 6, Rename{"/x", "/old"});
  history.add(7, 8, Mkdir{"/x", 0777}, InodeReply{InodeId{101}});
  history.add(9, 10, Stat{"/old/new"}, make_error(Status::not_found));
  const auto get_verdict = [&](const char* path, const CheckOptions& options) {
    return history.with(20, 21, Unlink{path}).check(options).get_verdict();
  };
  EXPECT_EQ(get_verdict("/old/new", {.resolves_paths_during_calls = true}), Verdict::passed);
  EXPECT_EQ(get_verdict("/x/new", {.resolves_paths_during_calls = true}), Verdict::violated);
  EXPECT_EQ(get_verdict("/x/new", {}), Verdict::passed);
}

TEST(MaxRequestDelay, AnAbandonedMutationDoesNotAffectALaterFile) {
  HistoryBuilder history;
  history.add(1, 2, Unlink{"/x"}, make_error(Status::unknown));
  history.add(60, 61, Stat{"/x"}, make_error(Status::not_found));
  history.add(100, 101, Create{"/x"}, InodeReply{InodeId{100}});
  history.add(102, 103, Stat{"/x"}, make_error(Status::not_found));
  EXPECT_EQ(history.check({.max_request_delay_ns = 200}).get_verdict(), Verdict::passed);
  EXPECT_EQ(history.check({.max_request_delay_ns = 50}).get_verdict(), Verdict::violated);
}

TEST(AbandonedRename, CannotMoveAFileAfterItsRemoval) {
  HistoryBuilder history;
  history.add(1, 2, Rename{"/d/f", "/d/g"}, make_error(Status::unknown));
  history.add(3, 4, Unlink{"/d/g"}, make_error(Status::not_found));
  history.add(5, 6, Create{"/d/h"}, InodeReply{other_inode});
  history.add(7, 8, Rename{"/d/h", "/d/f"});
  history.add(9, 10, Create{"/d/i"}, InodeReply{InodeId{100}});
  history.add(11, 12, Rename{"/d/i", "/d/g"});
  EXPECT_EQ(history.with(20, 21, Stat{"/d/g"}, make_stat(other_inode)).check().get_verdict(),
            Verdict::passed);
  EXPECT_EQ(history.with(20, 21, Stat{"/d/g"}, make_stat(file_inode)).check().get_verdict(),
            Verdict::violated);
}

TEST(AbandonedRename, MayApplyLaterThanTheAssumedDelays) {
  constexpr std::int64_t minute_ns = 60'000'000'000;
  HistoryBuilder history;
  history.add(1, 2, Rename{"/d/x", "/d/g"}, make_error(Status::unknown));
  history.add(minute_ns, minute_ns + 1, Stat{"/d/g"}, make_error(Status::not_found));
  history.add(2 * minute_ns, (2 * minute_ns) + 1, Rename{"/d/f", "/d/x"});
  history.add(3 * minute_ns, (3 * minute_ns) + 1, Stat{"/d/g"}, make_stat(file_inode));
  EXPECT_EQ(history.check().get_verdict(), Verdict::passed);
  EXPECT_EQ(history.check({.max_request_delay_ns = minute_ns / 2}).get_verdict(), Verdict::violated);
}

TEST(AbandonedRename, ManyOnFewNamesNeedFewSteps) {
  constexpr std::int64_t call_interval_ns = 10'000'000;
  HistoryBuilder history;
  std::int64_t time = 0;
  const auto add_call = [&](AnyRequest request, Result<AnyReply> result) {
    time += call_interval_ns;
    history.add(time, time + 1, std::move(request), std::move(result));
  };
  const auto get_path = [](int index) { return fmt::format("/d/{}", index % 7); };
  for (int index = 0; index < 1000; ++index) {
    if (index % 20 == 0)
      add_call(Rename{get_path(index), get_path((3 * index) + 1)}, make_error(Status::unknown));
    const auto inode = static_cast<InodeId>(100 + index);
    add_call(Create{"/d/new"}, InodeReply{inode});
    add_call(Rename{"/d/new", get_path(index)}, EmptyReply{});
    if (index % 5 == 0) add_call(Stat{get_path(index)}, make_stat(inode));
  }
  EXPECT_EQ(history.check({.max_step_count = 1'000'000}).get_verdict(), Verdict::passed);
}

TEST(TruncatedSearch, ContinuesAfterAnUnknownHandle) {
  const HistoryBuilder history = HistoryBuilder{}.with(10, 20, Chmod{InodeId{99}, 0});
  EXPECT_EQ(check_with_audit(history, 0666).get_verdict(), Verdict::undecided);
  EXPECT_EQ(check_with_audit(history, 0111).get_verdict(), Verdict::violated);
}

TEST(MergedWalks, SymlinkCycleNeedsFewSteps) {
  HistoryBuilder history;
  history.add(1, 2, Symlink{"/d/s", "a/s/f"}, InodeReply{InodeId{100}});
  history.add(1, 2, Symlink{"/d/a", "."}, InodeReply{InodeId{101}});
  history.add(1, 2, Symlink{"/d/b", "/d"}, InodeReply{InodeId{102}});
  history.add(5, 8, Rename{"/d/b", "/d/a"});
  const auto check_stat = [&](Result<AnyReply> result) {
    return history.with(6, 7, Stat{"/d/s/f"}, std::move(result)).check({.max_step_count = 2'000'000});
  };
  EXPECT_EQ(check_stat(make_error(Status::symlink_loop)).get_verdict(), Verdict::passed);
  EXPECT_EQ(check_stat(make_stat(file_inode)).get_verdict(), Verdict::violated);
}

TEST(MergedWalks, DecideChainsOfReplacedSymlinks) {
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
  // A sanitizer slows this search over twentyfold, and the smaller history takes the same code.
  constexpr int name_count = 5;
#else
  constexpr int name_count = 12;
#endif
  HistoryBuilder history;
  history.add(1, 2, Chmod{"/0", 0600}, make_error(Status::unknown));
  std::int64_t time = 10;
  const auto add_round = [&] {
    for (int index = 0; index < name_count * name_count; ++index, time += 3) {
      const std::string path = fmt::format("/{}", name_count - 1 - (index / name_count));
      const std::string target = index == 0 ? "/d/f" : fmt::format("/{}", index % name_count);
      history.add(time, time, Symlink{path, target}, InodeReply{static_cast<InodeId>(100 + time)});
      history.add(time + 1, time + 1, Unlink{path});
    }
  };
  add_round();
  // The only symlink to /d/f is gone before /0 exists.
  EXPECT_EQ(check_with_audit(history, 0600).get_verdict(), Verdict::violated);
  add_round();
  EXPECT_EQ(check_with_audit(history, 0600).get_verdict(), Verdict::passed);
  EXPECT_EQ(check_with_audit(history, 0111).get_verdict(), Verdict::violated);
}

TEST(FinalAudit, FailsIfTheStepLimitLeavesItUnchecked) {
  EXPECT_EQ(check_with_audit({}, 0666).get_verdict(), Verdict::passed);
  EXPECT_EQ(check_with_audit({}, 0666, {.max_step_count = 3}).get_counts(Check::audit).violation_count, 1U);
}

TEST(FinalAudit, AnUntrackedFileHasOnlyModesThatSomeCallSet) {
  const HistoryBuilder history = HistoryBuilder{}
                                     .with(10, 20, SetSize{"/d/f", std::uint64_t{1} << 50U})
                                     .with(30, 40, Chmod{"/d/f", 0600});
  EXPECT_EQ(check_with_audit(history, 0600).get_verdict(), Verdict::undecided);
  EXPECT_EQ(check_with_audit(history, 0111).get_verdict(), Verdict::violated);
}

TEST(FinalAudit, ChecksAFileWhoseCreationHadNoReply) {
  const HistoryBuilder history = HistoryBuilder{}
                                     .with(10, 20, Unlink{"/d/f"})
                                     .with(30, 40, Create{"/d/f", 0640}, make_error(Status::unknown));
  const auto list_with_mode = [](const HistoryBuilder& earlier, std::int64_t start, std::uint16_t mode) {
    return earlier.with(start, start + 1, List{"/d"}, make_listing(mode, other_inode));
  };
  EXPECT_EQ(list_with_mode(history, 50, 0111).check().get_verdict(), Verdict::violated);
  const HistoryBuilder changed = list_with_mode(history, 50, 0640).with(60, 70, Chmod{other_inode, 0600});
  EXPECT_EQ(list_with_mode(changed, 80, 0600).check().get_verdict(), Verdict::passed);
  EXPECT_EQ(list_with_mode(changed, 80, 0640).check().get_verdict(), Verdict::violated);
}

}  // namespace
}  // namespace fieldlock::history
