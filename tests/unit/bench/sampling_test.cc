#include <gtest/gtest.h>

#include <cmath>
#include <regex>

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

TEST(ArrivalsTest, ASkewGivesTheFirstSessionsTheirShare) {
  const ActorSpec actor{.session_count = 20, .skew = SessionSkew{.session_share = 0.1, .job_share = 0.5}};
  std::vector<int> counts(actor.session_count);
  Arrivals arrivals{actor, {.rate = 1}, {1, 1}};
  for (int index = 0; index < 36'000; ++index, arrivals.advance()) ++counts.at(arrivals.get_session_index());
  for (std::size_t index = 0; index < counts.size(); ++index)
    EXPECT_NEAR(counts[index], index < 2 ? 9000 : 1000, 300) << index;
}

TEST(ArrivalsTest, EvenSharesInterleave) {
  const ActorSpec actor{.session_count = 3, .has_even_arrivals = true};
  Arrivals arrivals{actor, {.rate = 1, .share_index = 1, .share_count = 2}, {1, 1}};
  EXPECT_EQ(arrivals.get_offset(), 1500ms);
  arrivals.advance();
  EXPECT_EQ(arrivals.get_offset(), 3500ms);
  EXPECT_EQ(arrivals.get_session_index(), 0);
}

TEST(ArrivalsTest, AnInitialBurstMultipliesTheRate) {
  const ActorSpec actor{.has_even_arrivals = true};
  std::vector<int> counts_by_second(4);
  for (Arrivals arrivals{actor, {.rate = 100, .initial_burst = {.duration = 2s, .rate_factor = 2}}, {1, 1}};
       arrivals.get_offset() < 4s; arrivals.advance()) {
    ++counts_by_second[arrivals.get_offset() / 1s];
  }
  EXPECT_EQ(counts_by_second, (std::vector{200, 200, 100, 100}));
}

TEST(NameTemplateTest, ParsesOnlyItsOwnNames) {
  const NameTemplate names{"s_{run}_{index}.bam", "r1"};
  std::string text;
  names.append_name(text, {42, NameForm::final});
  EXPECT_EQ(text, "s_r1_0000000042.bam");
  EXPECT_EQ(names.parse_name(text), (FileName{42, NameForm::final}));
  for (const char* other : {"s_r2_0000000042.bam", "s_r1_42", "", "s_r1_tmp!!!!!!", "s_r1_00000000x2.bam",
                            "s_r1_0000000042.bam.x"}) {
    EXPECT_FALSE(names.parse_name(other)) << other;
  }
}

/// Returns the share of the temporary names that match `pattern`.
double get_temporary_name_share(TemporaryNames choice, const char* pattern) {
  const NameTemplate names{"s_{index}.bam", "", choice};
  const std::regex expression{pattern};
  int match_count = 0;
  for (std::uint64_t index = 9'999'999'000; index < 10'000'000'000; ++index) {
    std::string text;
    names.append_name(text, {index, NameForm::temporary});
    EXPECT_EQ(names.parse_name(text), (FileName{index, NameForm::temporary})) << text;
    match_count += std::regex_match(text, expression) ? 1 : 0;
  }
  return match_count / 1000.0;
}

TEST(NameTemplateTest, HalfOfTheTemporaryNamesDeriveFromTheFinalName) {
  const char* random_pattern = "s_tmp[a-zA-Z0-9]{6}";
  EXPECT_NEAR(get_temporary_name_share(TemporaryNames::mixed, random_pattern), 0.5, 0.01);
  EXPECT_EQ(get_temporary_name_share(TemporaryNames::random, random_pattern), 1);
  for (const char* pattern : {R"(s_\d+\.bam\.tmp)", R"(s_\d+\.bam\.part)", R"(s_\d+\.bam\.tmp\.\d+)",
                              R"(\.s_\d+\.bam\.[a-zA-Z0-9]{6})"}) {
    EXPECT_NEAR(get_temporary_name_share(TemporaryNames::mixed, pattern), 0.125, 0.01) << pattern;
    EXPECT_NEAR(get_temporary_name_share(TemporaryNames::derived, pattern), 0.25, 0.01) << pattern;
  }
}

}  // namespace
}  // namespace fieldlock::bench
