#include "mount/fuse/spin_predictor.h"

#include <gtest/gtest.h>

namespace fieldlock::mount {
namespace {

/// Returns the count of spins in `idle_count` idle periods, of which each `miss_interval`th outlasts a spin.
int count_spins(SpinPredictor& predictor, int idle_count, int miss_interval) {
  int spin_count = 0;
  for (int index = 1; index <= idle_count; ++index) {
    if (!predictor.should_spin()) continue;
    ++spin_count;
    predictor.record_spin(index % miss_interval != 0);
  }
  return spin_count;
}

TEST(SpinPredictorTest, KeepsSpinningThroughOccasionalMisses) {
  SpinPredictor predictor;
  EXPECT_EQ(count_spins(predictor, 1000, 4), 1000);
}

TEST(SpinPredictorTest, OnlyProbesAfterManyMissesAndResumesAfterAHit) {
  SpinPredictor predictor;
  constexpr int interval = SpinPredictor::probe_interval;
  EXPECT_EQ(count_spins(predictor, SpinPredictor::max_score + (10 * interval), 1),
            SpinPredictor::max_score + 10);
  EXPECT_EQ(count_spins(predictor, 100, 1000), 100 - (interval - 1));
}

}  // namespace
}  // namespace fieldlock::mount
