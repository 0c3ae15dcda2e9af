#include <gtest/gtest.h>

#include <cmath>

#include "bench/arrivals.h"
#include "bench/histogram.h"
#include "bench/name_template.h"

namespace fieldlock::bench {
namespace {

TEST(HistogramTest, MergedQuantilesAreWithinOnePercentAndNeverLow) {
  Histogram odd;
  Histogram merged;
  for (int value = 1; value <= 100'000; ++value) (value % 2 == 0 ? merged : odd).record(value * 1us);
  merged.merge(odd);
  for (const auto& [quantile, exact] : {std::pair{0.5, 50'000us}, {0.99, 99'000us}, {0.999, 99'900us}}) {
    EXPECT_GE(merged.get_quantile(quantile), exact);
    EXPECT_LE(merged.get_quantile(quantile), exact * 1.01);
  }
  EXPECT_EQ(merged.get_quantile(1), 100ms);
  merged.subtract(odd);
  EXPECT_EQ(merged.get_count(), 50'000);
}

TEST(RandomTest, ZipfFrequenciesMatchTheDistribution) {
  constexpr int rank_count = 1000;
  constexpr int draw_count = 1'000'000;
  for (const double exponent : {0.0, 0.99, 1.0, 2.0}) {
    Random random{1, 2};
    std::vector<int> counts(rank_count);
    for (int draw = 0; draw < draw_count; ++draw) ++counts.at(random.draw_zipf(rank_count, exponent));
    double total_weight = 0;
    for (int rank = 0; rank < rank_count; ++rank) total_weight += std::pow(rank + 1, -exponent);
    for (const int rank : {0, 1, 2, 30, rank_count - 1}) {
      const double expected = draw_count * std::pow(rank + 1, -exponent) / total_weight;
      EXPECT_NEAR(counts[rank], expected, 5 * std::sqrt(expected))
          << "exponent " << exponent << ", rank " << rank;
    }
  }
}

TEST(ArrivalsTest, BurstsKeepTheMeanRate) {
  const ActorSpec actor{.burst = BurstSpec{1s, 100ms}};
  int count = 0;
  for (Arrivals arrivals{actor, {.rate = 2000, .share_count = 2}, {1, 1}}; arrivals.get_offset() < 10s;
       arrivals.advance()) {
    ASSERT_LE(arrivals.get_offset() % 1s, 100ms);
    ++count;
  }
  EXPECT_NEAR(count, 10'000, 500);
}

TEST(ArrivalsTest, EvenSharesInterleave) {
  const ActorSpec actor{.session_count = 3, .has_even_arrivals = true};
  Arrivals arrivals{actor, {.rate = 1, .share_index = 1, .share_count = 2}, {1, 1}};
  EXPECT_EQ(arrivals.get_offset(), 1500ms);
  arrivals.advance();
  EXPECT_EQ(arrivals.get_offset(), 3500ms);
  EXPECT_EQ(arrivals.get_session_index(), 0);
}

TEST(NameTemplateTest, ParsesOnlyItsOwnNames) {
  const NameTemplate names{"s_{run}_{index}.bam", "r1"};
  std::string text;
  names.append_name(text, {42, NameForm::temporary});
  EXPECT_EQ(text, "s_r1_0000000042.bam.tmp");
  EXPECT_EQ(names.parse_name(text), (FileName{42, NameForm::temporary}));
  for (const char* other :
       {"s_r2_0000000042.bam", "s_r1_42", "s_r1_00000000x2.bam", "s_r1_0000000042.bam.x"}) {
    EXPECT_FALSE(names.parse_name(other)) << other;
  }
}

}  // namespace
}  // namespace fieldlock::bench
