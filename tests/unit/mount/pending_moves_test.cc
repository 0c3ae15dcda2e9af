#include "mount/pending_moves.h"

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

TEST(PendingMovesTest, ARenameThatSendsNoFurtherRequestExpires) {
  PendingMoves moves;
  const TimePoint start_time = BootClock::now();
  moves.wait_for_moves(InodeId{2}, /*is_rename=*/true, renamer);
  moves.start_last_walk(walker);
  EXPECT_GE(BootClock::now() - start_time, 500ms);
}

}  // namespace
}  // namespace fieldlock::mount
