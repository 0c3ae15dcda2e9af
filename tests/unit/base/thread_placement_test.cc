#include "common/base/thread_placement.h"

#include <gtest/gtest.h>

#include <map>

namespace fieldlock {
namespace {

TEST(ThreadPlacementTest, RealtimeRolesGetDisjointCoresAndWorkersAvoidTheEventLoops) {
  for (std::size_t core_count = 4; core_count <= 256; ++core_count) {
    for (const std::size_t loop_count : {std::size_t{1}, core_count / 2}) {
      std::size_t end = 0;
      for (const ThreadRole role : {ThreadRole::event_loop, ThreadRole::generator, ThreadRole::journal}) {
        const CoreRange range = get_core_range(role, core_count, loop_count);
        ASSERT_TRUE(end <= range.begin && range.begin < range.end && range.end <= core_count) << core_count;
        end = range.end;
      }
      const CoreRange workers = get_core_range(ThreadRole::worker, core_count, loop_count);
      const CoreRange loops = get_core_range(ThreadRole::event_loop, core_count, loop_count);
      ASSERT_GE(loops.end - loops.begin, loop_count);
      ASSERT_TRUE(loops.end <= workers.begin && workers.begin < workers.end && workers.end <= core_count)
          << core_count;
    }
  }
}

TEST(ThreadPlacementTest, NormalThreadsAvoidTheJournalsUnlessCoresAreScarce) {
  for (const ThreadRole role : {ThreadRole::worker, ThreadRole::background}) {
    EXPECT_EQ(get_core_range(role, 6, 3).end, get_core_range(ThreadRole::journal, 6, 3).begin);
    EXPECT_EQ(get_core_range(role, 4, 1).end, 4);
    EXPECT_EQ(get_core_range(role, 32, 16).end, 32);
  }
}

TEST(ThreadPlacementTest, DispatchersGetCoresBetweenThoseOfTheGeneratorAndTheJournals) {
  for (std::size_t core_count = 8; core_count <= 256; ++core_count) {
    const CoreRange range = get_core_range(ThreadRole::dispatcher, core_count, 1);
    ASSERT_EQ(range.begin, get_core_range(ThreadRole::generator, core_count, 1).end) << core_count;
    ASSERT_EQ(range.end, get_core_range(ThreadRole::journal, core_count, 1).begin) << core_count;
    ASSERT_LT(range.begin, range.end) << core_count;
  }
}

TEST(ThreadPlacementTest, SpreadsManyJournalsOverFixedJournalCores) {
  for (std::size_t core_count = 6; core_count <= 128; ++core_count) {
    const CoreRange allowed = get_core_range(ThreadRole::journal, core_count, 0);
    EXPECT_EQ(get_journal_core_range(core_count, {}).begin, allowed.begin);
    EXPECT_EQ(get_journal_core_range(core_count, {}).end, allowed.end);
    const std::size_t server_count = core_count / 2;
    std::map<std::size_t, std::size_t> journal_counts;
    for (std::size_t index = 0; index < server_count; ++index) {
      const CoreRange range = get_journal_core_range(core_count, {index, server_count});
      ASSERT_EQ(range.end, range.begin + 1) << core_count;
      ASSERT_GE(range.begin, allowed.begin) << core_count;
      ASSERT_LE(range.end, allowed.end) << core_count;
      ASSERT_LE(++journal_counts[range.begin], 11) << core_count;
    }
  }
}

TEST(ThreadPlacementTest, StaysOffWhenTheLoopsNeedMoreThanHalfOfTheCores) {
  EXPECT_FALSE(enable_thread_placement((get_usable_core_count() / 2) + 1));
}

}  // namespace
}  // namespace fieldlock
