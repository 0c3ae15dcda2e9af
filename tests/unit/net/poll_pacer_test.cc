#include "common/net/poll_pacer.h"

#include <gtest/gtest.h>

namespace fieldlock {
namespace {

/// Polls every 100 us for 20 ms, and returns the delay before the next poll.
Duration poll_repeatedly(PollPacer& pacer, TimePoint& time, std::size_t event_count) {
  for (int index = 0; index < 200; ++index) pacer.record_poll(time += 100us, event_count);
  return pacer.get_delay(time);
}

TEST(PollPacer, DelaysPollsOnlyWhileInputIsFrequent) {
  PollPacer pacer;
  TimePoint time;
  EXPECT_EQ(poll_repeatedly(pacer, time, 1), 0s);
  EXPECT_GT(poll_repeatedly(pacer, time, 5), 0s);
  EXPECT_LE(pacer.get_delay(time + 1ms), 0s);
  EXPECT_EQ(poll_repeatedly(pacer, time, 1), 0s);
}

}  // namespace
}  // namespace fieldlock
