// See the script file_lock_waiters_stall.

#include "server/locking/file_lock_table.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace fieldlock {
namespace {

OwnedRanges make_ranges(std::uint64_t owner, std::uint64_t offset) {
  return {{ClientId{1}, owner}, 0, {{offset, offset + 1, FileLockMode::exclusive}}};
}

TEST(FileLockTableTest, ASearchForOffersRunsInSlicesAndOnlyAfterAChange) {
  constexpr std::uint64_t count = 1000;
  const FileLockOptions options;
  FileLockTable table{options};
  for (std::uint64_t index = 0; index < count; ++index) {
    table.set_hold(make_ranges(index, index));
    table.add_waiter({TimePoint{}, ClientId{1}, index}, make_ranges(count + index, index));
  }
  table.review_yielding_waiters();
  EXPECT_FALSE(table.needs_offers());

  table.set_hold({{ClientId{1}, count - 1}});
  table.make_offers({});
  // The pass is beyond this waiter, so it needs another.
  table.set_hold({{ClientId{1}, 0}});
  std::size_t slice_count = 1;
  for (; table.needs_offers(); ++slice_count) table.make_offers({});
  EXPECT_GE(slice_count, count * count / 2 / options.slice_comparison_count);
  EXPECT_EQ(std::ranges::count_if(table.get_waiters(), [](const auto& element) { return element.second.offer_time.has_value(); }), 2);
}

}  // namespace
}  // namespace fieldlock
