#include <gtest/gtest.h>

#include "common/base/latency_histogram.h"
#include "server/session/activity_table.h"

namespace fieldlock {
namespace {

TEST(LatencyHistogramTest, ABucketIncludesItsUpperBound) {
  for (std::size_t index = 0; index < LatencyHistogram::bound_count; ++index) {
    LatencyHistogram histogram;
    histogram.record(LatencyHistogram::get_bound(index));
    histogram.record(LatencyHistogram::get_bound(index) + 1ns);
    EXPECT_EQ(histogram.counts.at(index), 1U);
    EXPECT_EQ(histogram.counts.at(index + 1), 1U);
  }
}

TEST(ActivityTableTest, KeepsAFrequentKeyAmongManyRareOnes) {
  ActivityTable<std::uint64_t> table;
  for (std::uint64_t index = 0; index < 200'000; ++index)
    table.add(index % 100 == 0 ? 0 : index, {.call_count = 1});
  EXPECT_LT(table.select_top_rows(200'000).size(), ActivityTable<std::uint64_t>::max_key_count);
  EXPECT_EQ(table.select_top_rows(1).at(0).key, 0U);
  EXPECT_EQ(table.select_top_rows(1).at(0).totals.call_count, 2000U);
}

}  // namespace
}  // namespace fieldlock
