#include "unit/history/history_builder.h"

namespace fieldlock::history {
namespace {

const Result<AnyReply> not_found = make_error(Status::not_found);
const Result<AnyReply> unknown = make_error(Status::unknown);

TEST(RenameCheck, OneVisibleHalfImpliesTheOther) {
  const auto history = HistoryBuilder{}.with(10, 100, Rename{"/d/f", "/g"});
  const auto new_name_seen = history.with(20, 30, Stat{"/g"}, make_stat(file_inode));
  EXPECT_TRUE(new_name_seen.with(40, 50, Stat{"/d/f"}, not_found).passes(Check::atomic_rename));
  EXPECT_TRUE(new_name_seen.with(40, 50, Stat{"/d/f"}, make_stat(file_inode)).violates(Check::atomic_rename));
  const auto old_name_gone = history.with(20, 30, Stat{"/d/f"}, not_found);
  EXPECT_TRUE(old_name_gone.with(40, 50, Stat{"/g"}, not_found).violates(Check::atomic_rename));
}

TEST(RenameCheck, ReplacedTargetIsNeverAbsent) {
  const auto history =
      HistoryBuilder{}.with(1, 2, Create{"/g"}, InodeReply{other_inode}).with(10, 100, Rename{"/d/f", "/g"});
  EXPECT_TRUE(history.with(20, 30, Stat{"/g"}, make_stat(other_inode)).passes(Check::atomic_rename));
  EXPECT_TRUE(history.with(20, 30, Stat{"/g"}, not_found).violates(Check::atomic_rename));
}

TEST(RenameCheck, ConcurrentRenamesMayChainButNotShareASource) {
  const auto history = HistoryBuilder{}.with(10, 100, Rename{"/d/f", "/g"});
  EXPECT_TRUE(history.with(5, 50, Rename{"/g", "/h"})
                  .with(110, 120, Stat{"/h"}, make_stat(file_inode))
                  .passes(Check::name));
  EXPECT_EQ(history.with(5, 50, Rename{"/d/f", "/h"}).check().get_verdict(), Verdict::violated);
}

TEST(RenameCheck, AnOpenRenameKeepsItsEffectWhenALaterReadShowsThatItsSourceWasReplaced) {
  const auto history = HistoryBuilder{}
                           .with(1, 2, Create{"/other"}, InodeReply{other_inode})
                           .with(1, 2, Create{"/p"}, InodeReply{InodeId{13}})
                           .with(1, 2, Create{"/q"}, InodeReply{InodeId{14}})
                           .with(11, 30, Rename{"/d/f", "/source"})
                           .with(12, 31, Rename{"/other", "/source"})
                           .with(40, 400, Rename{"/p", "/target"})
                           .with(50, 60, Stat{"/source"}, make_stat(other_inode))
                           .with(70, 400, Rename{"/q", "/target"})
                           .with(100, 110, Stat{"/target"}, make_stat(file_inode));
  EXPECT_TRUE(history.with(10, 300, Rename{"/source", "/target"}).passes(Check::name));
  EXPECT_TRUE(history.with(65, 300, Rename{"/source", "/target"}).violates(Check::atomic_rename));
}

TEST(RetryCheck, RefusedMutationHasNoEffect) {
  const auto history = HistoryBuilder{}.with(10, 20, SetSize{"/d/f", 7}, make_error(Status::retry));
  EXPECT_TRUE(history.with(30, 40, Stat{"/d/f"}, make_size_stat(0)).passes(Check::retry));
  EXPECT_TRUE(history.with(30, 40, Stat{"/d/f"}, make_size_stat(7)).violates(Check::retry));
}

TEST(UnknownCheck, AppliesAtAnyLaterTimeOrNever) {
  const auto history = HistoryBuilder{}
                           .with(10, 20, SetSize{"/d/f", 7}, unknown)
                           .with(30, 40, SetSize{"/d/f", 8})
                           .with(50, 60, Stat{"/d/f"}, make_size_stat(8));
  EXPECT_TRUE(history.passes(Check::unknown));
  const auto applied = history.with(70, 80, Stat{"/d/f"}, make_size_stat(7));
  EXPECT_TRUE(applied.passes(Check::unknown));
  EXPECT_TRUE(applied.with(90, 99, Stat{"/d/f"}, make_size_stat(8)).violates(Check::unknown));
}

TEST(UnknownCheck, AppliesWholly) {
  const auto history = HistoryBuilder{}
                           .with(10, 20, Rename{"/d/f", "/g"}, unknown)
                           .with(30, 40, Stat{"/g"}, make_stat(file_inode));
  EXPECT_TRUE(history.with(50, 60, Stat{"/d"}, make_dirstat(0)).passes(Check::unknown));
  EXPECT_TRUE(history.with(50, 60, Stat{"/d"}, make_dirstat(1)).violates(Check::direct_statistics));
  EXPECT_TRUE(history.with(50, 60, Stat{"/d/f"}, make_stat(file_inode)).violates(Check::unknown));
}

TEST(UnknownCheck, CreatedInodeIsIdentifiedByALaterStat) {
  const auto history =
      HistoryBuilder{}.with(10, 20, Create{"/g"}, unknown).with(30, 40, Stat{"/g"}, make_stat(other_inode));
  EXPECT_TRUE(history.with(50, 60, SetSize{other_inode, 1}).passes(Check::unknown));
  EXPECT_TRUE(history.with(50, 60, Stat{"/g"}, make_stat(file_inode)).violates(Check::unknown));
}

TEST(ResendCheck, AppliesOnce) {
  HistoryBuilder history;
  history.add(10, 20, SetSize{"/d/f", 7}, unknown).resend_id = 1;
  history.add(30, 40, Stat{"/d/f"}, make_size_stat(7));
  history.add(50, 60, SetSize{"/d/f", 8});
  history.add(70, 80, SetSize{"/d/f", 7}).resend_id = 1;
  EXPECT_TRUE(history.with(90, 99, Stat{"/d/f"}, make_size_stat(8)).passes(Check::resend));
  EXPECT_TRUE(history.with(90, 99, Stat{"/d/f"}, make_size_stat(7)).violates(Check::field_group));
}

TEST(ResendCheck, ReturnsTheFirstResult) {
  const auto resend = [](const Result<AnyReply>& first, const Result<AnyReply>& second) {
    HistoryBuilder history;
    history.add(10, 20, Create{"/g"}, unknown).resend_id = 1;
    history.add(30, 40, Create{"/g"}, first).resend_id = 1;
    history.add(50, 60, Create{"/g"}, second).resend_id = 1;
    return history;
  };
  const Result<AnyReply> created = InodeReply{other_inode};
  EXPECT_TRUE(resend(created, created).passes(Check::resend));
  EXPECT_TRUE(resend(created, InodeReply{InodeId{13}}).violates(Check::resend));
  EXPECT_TRUE(resend(unknown, make_error(Status::exists)).violates(Check::resend));
}

TEST(ResendCheck, ReturnsTheFirstToken) {
  HistoryBuilder history;
  history.add(10, 20, Lock{"/d/f"}, LockReply{FencingToken{5}}).resend_id = 1;
  history.add(30, 40, Lock{"/d/f"}, LockReply{FencingToken{6}}).resend_id = 1;
  EXPECT_TRUE(history.violates(Check::resend));
}

HistoryBuilder make_locked_history() {
  HistoryBuilder history;
  history.add(10, 20, Lock{"/d/f", Groups::xattr}, LockReply{FencingToken{5}}).session = 1;
  return history;
}

TEST(FencingCheck, HolderCannotWriteAfterAnotherSessionDid) {
  const auto write_after_other = [](AnyRequest other, const Result<AnyReply>& result) {
    HistoryBuilder history = make_locked_history().with(30, 40, std::move(other));
    history.add(50, 60, SetXattr{"/d/f", "user.x", "holder"}, result).session = 1;
    return history;
  };
  const SetXattr conflicting{"/d/f", "user.y", "other"};
  EXPECT_TRUE(write_after_other(Chmod{"/d/f", 0600}, EmptyReply{}).passes(Check::fencing));
  EXPECT_TRUE(write_after_other(conflicting, make_error(Status::lock_lost)).passes(Check::name));
  EXPECT_TRUE(write_after_other(conflicting, EmptyReply{}).violates(Check::fencing));
}

TEST(FencingCheck, OnlyAConflictingCallThatCouldSucceedExplainsALostLock) {
  const auto lose_lock_after = [](AnyRequest other, const Result<AnyReply>& result) {
    HistoryBuilder history = make_locked_history().with(30, 40, std::move(other), result);
    history.add(50, 60, SetXattr{"/d/f", "user.x", "holder"}, make_error(Status::lock_lost)).session = 1;
    return history;
  };
  EXPECT_TRUE(
      lose_lock_after(RemoveXattr{"/d/f", "user.y"}, make_error(Status::retry)).passes(Check::fencing));
  EXPECT_TRUE(lose_lock_after(Chmod{"/d/f", 0600}, EmptyReply{}).violates(Check::fencing));
  EXPECT_TRUE(lose_lock_after(SetXattr{"/d", "user.y", "other"}, EmptyReply{}).violates(Check::fencing));
  EXPECT_TRUE(
      lose_lock_after(Rename{"/d/f", "/e/f"}, make_error(Status::not_found)).violates(Check::fencing));
}

TEST(FencingCheck, OnlyItsOwnUnlockEndsAFence) {
  const auto write_after_unlock = [](LockScope scope, std::int64_t unlock_start, const Unlock& unlock) {
    HistoryBuilder history;
    history.add(10, 20, Lock{"/d/f", Groups::xattr, true, scope}, LockReply{FencingToken{5}, file_inode})
        .session = 1;
    history.add(unlock_start, 25, unlock).session = 1;
    history.add(30, 40, SetXattr{"/d/f", "user.y", "other"});
    history.add(50, 60, SetXattr{"/d/f", "user.x", "holder"}).session = 1;
    return history;
  };
  const auto is_released = [](const HistoryBuilder& history) {
    return history.check().get_verdict() == Verdict::passed;
  };
  EXPECT_TRUE(is_released(write_after_unlock({}, 22, {"/d/f"})));
  EXPECT_TRUE(is_released(write_after_unlock(LockScope{1}, 22, {.scope = LockScope{1}})));
  EXPECT_TRUE(write_after_unlock({}, 5, {"/d/f"}).violates(Check::fencing));
  EXPECT_TRUE(write_after_unlock({}, 22, {directory_inode}).violates(Check::fencing));
  EXPECT_TRUE(write_after_unlock({}, 22, {"/d/f", Groups::size}).violates(Check::fencing));
  EXPECT_TRUE(write_after_unlock(LockScope{1}, 22, {"/d/f"}).violates(Check::fencing));
  EXPECT_TRUE(write_after_unlock(LockScope{1}, 22, {.scope = LockScope{2}}).violates(Check::fencing));
}

TEST(FencingCheck, WriteStaysFencedIfItEndsAfterTheUnlock) {
  HistoryBuilder history = make_locked_history().with(30, 40, SetXattr{"/d/f", "user.y", "other"});
  history.add(50, 90, SetXattr{"/d/f", "user.x", "holder"}).session = 1;
  history.add(60, 70, Unlock{"/d/f"}).session = 1;
  EXPECT_TRUE(history.violates(Check::fencing));
}

TEST(FencingCheck, TokensIncrease) {
  const HistoryBuilder history = make_locked_history();
  EXPECT_TRUE(history.with(30, 40, Lock{"/d/f"}, LockReply{FencingToken{6}}).passes(Check::fencing));
  EXPECT_TRUE(history.with(30, 40, Lock{"/d/f"}, LockReply{FencingToken{5}}).violates(Check::fencing));
}

TEST(FencingCheck, ScopesShareNoToken) {
  HistoryBuilder history;
  const LockReply reply{FencingToken{5}, file_inode};
  history.add(10, 20, Lock{"/d/f", Groups::xattr, true, LockScope{1}}, reply).session = 1;
  history.add(30, 40, Lock{"/d/f", Groups::xattr, true, LockScope{2}}, reply).session = 1;
  EXPECT_TRUE(history.violates(Check::fencing));
}

TEST(Verdict, UndecidedIsNoPass) {
  EXPECT_EQ(HistoryBuilder{}.with(10, 20, Chmod{InodeId{99}, 0}).check().get_verdict(), Verdict::undecided);
  EXPECT_EQ(check_history({}).get_verdict(), Verdict::undecided);
}

}  // namespace
}  // namespace fieldlock::history
