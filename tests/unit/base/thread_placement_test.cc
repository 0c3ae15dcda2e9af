#include "base/thread_placement.h"

#include <gtest/gtest.h>

namespace fieldlock {
namespace {

TEST(ThreadPlacementTest, RealtimeRolesGetDisjointCoresAndWorkersAvoidTheEventLoops) {
  for (std::size_t core_count = 4; core_count <= 256; ++core_count) {
    std::size_t end = 0;
    for (const ThreadRole role : {ThreadRole::event_loop, ThreadRole::generator, ThreadRole::journal}) {
      const CoreRange range = get_core_range(role, core_count);
      ASSERT_EQ(range.begin, end) << core_count;
      ASSERT_GT(range.end, range.begin) << core_count;
      end = range.end;
    }
    ASSERT_EQ(end, core_count);
    ASSERT_EQ(get_core_range(ThreadRole::background, core_count),
              (CoreRange{get_core_range(ThreadRole::event_loop, core_count).end, core_count}));
  }
}

TEST(ThreadPlacementTest, StaysOffWhenTheLoopsNeedMoreThanHalfOfTheCores) {
  EXPECT_FALSE(enable_thread_placement((get_usable_core_count() / 2) + 1));
}

}  // namespace
}  // namespace fieldlock
