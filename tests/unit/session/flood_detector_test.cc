#include "session/flood_detector.h"

#include <gtest/gtest.h>

namespace fieldlock {
namespace {

class FloodDetectorTest : public testing::Test {
 protected:
  /// Receives one of every `id_step` calls each ms, and returns for how long the session was flooding.
  Duration receive_calls(Duration duration, std::uint64_t id_step, bool is_paced) {
    Duration flood_duration{};
    for (const TimePoint end = now + duration; now < end; now += 1ms) {
      detector.record_call(call_id += id_step, now, is_paced ? now : TimePoint::min());
      if (detector.is_flooding(now)) flood_duration += 1ms;
    }
    return flood_duration;
  }

  FloodDetector detector;
  TimePoint now{1h};
  std::uint64_t call_id = 1'000'000;
};

TEST_F(FloodDetectorTest, ABacklogIsNoFlood) { EXPECT_EQ(receive_calls(5s, 1, true), 0s); }

TEST_F(FloodDetectorTest, GapsWithoutPacingAreNoFlood) { EXPECT_EQ(receive_calls(5s, 10, false), 0s); }

TEST_F(FloodDetectorTest, AFloodOutlastsABriefPauseAndThenEnds) {
  EXPECT_EQ(receive_calls(1s, 10, true), 1s - FloodDetector::period);
  EXPECT_EQ(receive_calls(500ms, 1, true), 500ms);
  receive_calls(1s, 1, true);
  EXPECT_FALSE(detector.is_flooding(now));
}

TEST_F(FloodDetectorTest, ALongFloodIsInterruptedForOnePeriod) {
  receive_calls(1s, 10, true);
  EXPECT_EQ(receive_calls(70s, 10, true), 70s - FloodDetector::period);
}

}  // namespace
}  // namespace fieldlock
