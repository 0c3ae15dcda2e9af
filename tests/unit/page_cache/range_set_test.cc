#include "mount/page_cache/range_set.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace fieldlock::page_cache {
namespace {

TEST(RangeSetTest, AgreesWithASetOfIntegers) {
  std::mt19937 random{1};
  RangeSet ranges;
  std::set<std::uint64_t> expected;
  for (int step = 0; step < 5000; ++step) {
    const std::uint64_t begin = random() % 60;
    const Range range{begin, begin + (random() % 12)};
    const std::vector<std::uint64_t> overlap{expected.lower_bound(range.begin),
                                             expected.lower_bound(range.end)};
    std::vector<std::uint64_t> actual;
    for (const Range part : ranges.get_intersection(range)) {
      ASSERT_TRUE(actual.empty() || actual.back() + 1 < part.begin) << "adjacent ranges are merged";
      for (std::uint64_t value = part.begin; value < part.end; ++value) actual.push_back(value);
    }
    ASSERT_EQ(actual, overlap);
    ASSERT_EQ(ranges.intersects_range(range), !overlap.empty());
    if (random() % 2 == 0) {
      ranges.insert_range(range);
      for (std::uint64_t value = range.begin; value < range.end; ++value) expected.insert(value);
    } else {
      ASSERT_EQ(ranges.erase_range(range), !overlap.empty());
      expected.erase(expected.lower_bound(range.begin), expected.lower_bound(range.end));
    }
  }
}

}  // namespace
}  // namespace fieldlock::page_cache
