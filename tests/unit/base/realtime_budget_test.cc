#include "common/base/realtime_budget.h"

#include <gtest/gtest.h>

namespace fieldlock {
namespace {

struct Usage {
  Duration cpu_time{};
  Duration longest_pause{};
};

/// Simulates one second of a thread that sleeps for `idle_duration` after each 400 us of work.
Usage simulate_second(double max_share, Duration idle_duration) {
  RealtimeBudget budget{max_share};
  Usage usage;
  for (TimePoint time{1s}; time < TimePoint{2s}; time += 400us + idle_duration) {
    const Duration pause = budget.is_check_due(time) ? budget.get_pause(time, usage.cpu_time) : 0s;
    usage.longest_pause = std::max(usage.longest_pause, pause);
    usage.cpu_time += 400us;
    time += pause;
  }
  return usage;
}

TEST(RealtimeBudget, KeepsBusyThreadBelowLimitWithShortPauses) {
  const Usage usage = simulate_second(0.95, 0s);
  EXPECT_LT(usage.cpu_time, 945ms);
  EXPECT_GT(usage.cpu_time, 925ms);
  EXPECT_LT(usage.longest_pause, 200us);
}

TEST(RealtimeBudget, DoesNotPauseBelowLimitOrWithoutOne) {
  EXPECT_EQ(simulate_second(0.95, 50us).longest_pause, 0s);
  EXPECT_EQ(simulate_second(1, 0s).longest_pause, 0s);
}

}  // namespace
}  // namespace fieldlock
