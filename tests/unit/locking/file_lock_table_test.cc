// See the script file_lock_waiters_stall.

#include "server/locking/file_lock_table.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace fieldlock {
namespace {

OwnedRanges make_ranges(std::uint64_t owner, std::uint64_t offset) {
  return {{ClientId{1}, owner}, 0, {{offset, offset + 1, FileLockMode::exclusive}}};
}

TEST(FileLockTableTest, ASearchForOffersRunsInSlicesAndOnlyAfterAChange) {
  constexpr std::uint64_t count = 1000;
  const FileLockOptions options{.slice_comparison_count = 100};
  FileLockTable table{options};
  for (std::uint64_t index = 0; index < count; ++index) {
    table.set_hold(make_ranges(index, index));
    table.add_waiter({TimePoint{}, ClientId{1}, index}, make_ranges(count + index, index), {});
  }
  table.review_yielding_waiters();
  EXPECT_FALSE(table.needs_offers());

  table.set_hold({{ClientId{1}, count - 1}});
  table.make_offers({});
  // The pass is beyond this waiter, so it needs another.
  table.set_hold({{ClientId{1}, 0}});
  std::size_t slice_count = 1;
  for (; table.needs_offers(); ++slice_count) table.make_offers({});
  EXPECT_GE(slice_count, count / options.slice_comparison_count);
  EXPECT_EQ(std::ranges::count_if(table.get_waiters(),
                                  [](const auto& element) { return element.second.offer_time.has_value(); }),
            2);
}

TEST(FileLockTableTest, TheRangeIndexAgreesWithAScan) {
  std::mt19937_64 random{1};
  const auto draw_range = [&] {
    const std::uint64_t base = random() % 4 == 0 ? lock_offset_end - 200 : 0;
    const std::uint64_t start = base + (random() % 128);
    return LockRange{start,
                     random() % 64 == 0 ? lock_offset_end : start + 1 + (random() % (1 + (random() % 40)))};
  };
  RangeIndex<std::size_t> index;
  std::vector<LockRange> ranges(6);
  for (std::size_t owner = 0; owner < ranges.size(); ++owner) index.add_range(ranges[owner], owner);
  for (int round = 0; round < 20'000; ++round) {
    const std::size_t changed_owner = random() % ranges.size();
    index.remove_range(ranges[changed_owner], changed_owner);
    index.add_range(ranges[changed_owner] = draw_range(), changed_owner);
    const LockRange request = draw_range();
    const auto overlaps = [&](const LockRange& range) {
      return range.start < request.end && request.start < range.end;
    };
    const std::size_t* owner = index.find_overlap(request, 0);
    ASSERT_EQ(owner != nullptr, std::any_of(ranges.begin() + 1, ranges.end(), overlaps));
    ASSERT_TRUE(owner == nullptr || (*owner != 0 && overlaps(ranges[*owner])));
  }
}

}  // namespace
}  // namespace fieldlock
