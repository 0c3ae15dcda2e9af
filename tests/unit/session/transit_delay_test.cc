#include "server/session/transit_delay.h"

#include <gtest/gtest.h>

namespace fieldlock {
namespace {

TEST(TransitDelayTest, ASlowClockIsNoDelay) {
  TransitDelay delay;
  for (Duration elapsed{}; elapsed < 1000s; elapsed += 100s)
    EXPECT_LT(delay.record_message(TimePoint{subtract_drift(elapsed)}, TimePoint{1h + elapsed}), 1us);
}

TEST(TransitDelayTest, AClockThatStoodStillIsADelayOnlyBriefly) {
  TransitDelay delay;
  delay.record_message(TimePoint{1s}, TimePoint{1s});
  EXPECT_EQ(delay.record_message(TimePoint{1s}, TimePoint{61s}), 60s);
  EXPECT_GT(delay.record_message(TimePoint{2s}, TimePoint{62s}), 59s);
  EXPECT_EQ(delay.record_message(TimePoint{4s}, TimePoint{64s}), 0s);
}

TEST(TransitDelayTest, IgnoresExtremeTimes) {
  TransitDelay delay;
  for (const TimePoint sent_time : {TimePoint{}, TimePoint::max(), TimePoint::min(), TimePoint::max()})
    EXPECT_EQ(delay.record_message(sent_time, TimePoint{1s}), 0s);
}

}  // namespace
}  // namespace fieldlock
