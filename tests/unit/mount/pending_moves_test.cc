#include "mount/inode_cache/pending_moves.h"

#include <gtest/gtest.h>

#include <future>

namespace fieldlock::mount {
namespace {

// Above every possible thread id, so neither is one of this process.
constexpr pid_t renamer = 5'000'000;
constexpr pid_t walker = 5'000'001;

TEST(PendingMovesTest, ALastWalkStartsAfterAnEarlierRenameHasItsLocks) {
  PendingMoves moves;
  const TimePoint start_time = BootClock::now();
  moves.wait_for_moves(InodeId{2}, /*is_rename=*/true, renamer);
  std::atomic<bool> has_locks = false;
  auto walk = std::async(std::launch::async, [&] {
    moves.start_last_walk(walker);
    return has_locks || BootClock::now() - start_time >= 500ms;
  });
  std::ignore = walk.wait_for(50ms);
  has_locks = true;
  moves.record_request(renamer);
  EXPECT_TRUE(walk.get());
}

TEST(PendingMovesTest, TheTimeoutOfALastWalkExcludesItsFirstMove) {
  PendingMoves moves;
  const TimePoint start_time = BootClock::now();
  moves.start_last_walk(walker);
  auto rename_time = std::async(std::launch::async, [&] {
    moves.wait_for_moves(InodeId{2}, /*is_rename=*/true, renamer);
    return BootClock::now();
  });
  {
    const PendingMoves::Scope move{moves, InodeId{3}};
    std::ignore = rename_time.wait_for(700ms);
  }
  std::ignore = rename_time.wait_for(50ms);
  moves.resume_last_walk(walker);
  EXPECT_GE(rename_time.get() - start_time, 750ms + 500ms);
}

TEST(PendingMovesTest, ARenameThatSendsNoFurtherRequestExpires) {
  PendingMoves moves;
  const TimePoint start_time = BootClock::now();
  moves.wait_for_moves(InodeId{2}, /*is_rename=*/true, renamer);
  moves.start_last_walk(walker);
  EXPECT_GE(BootClock::now() - start_time, 500ms);
}

}  // namespace
}  // namespace fieldlock::mount
