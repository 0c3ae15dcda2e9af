#include "bench/limit_check.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <functional>

namespace fieldlock::bench {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

class LimitCheckTest : public ::testing::Test {
 protected:
  /// Returns the result of one job and one create in each millisecond. The first `failed_count` fail.
  [[nodiscard]] Measurements make_result(const std::function<Duration(Duration)>& get_latency,
                                         int failed_count = 0) const {
    Statistics statistics{workload.actors[0].limits, workload.network_tail};
    GroupResult group;
    for (Duration time{}; time < workload.duration; time += 1ms, ++group.offered_count) {
      for (const Metric metric : {Metric::create, Metric::job}) {
        statistics.record({{}, TimePoint{workload.duration}},
                          {metric, time < failed_count * 1ms ? Completion::failed : Completion::ok,
                           TimePoint{time}, TimePoint{time + get_latency(time)}});
      }
    }
    for (std::size_t index = 0; index < metric_names.size(); ++index)
      group.series.push_back(statistics.get_series(static_cast<Metric>(index)));
    return {.groups = {group}};
  }

  [[nodiscard]] Measurements make_slow_start(Duration slow_duration) const {
    return make_result([&](Duration time) { return time < slow_duration ? 1000ms : 1ms; });
  }

  Workload workload{
      .duration = 10s,
      .actors = {{.name = "writers", .limits = {{Metric::create, false, 10ms}, {Metric::job, false, 40ms}}}}};
};

TEST_F(LimitCheckTest, TheNetworkTailExtendsLimitsUpToItsCap) {
  workload.network_tail = 2ms;
  EXPECT_THAT(find_missed_limits(workload, make_slow_start(10s)),
              ElementsAre("writers: create p99 is 1000.00 ms, above 16 ms",
                          "writers: job p99 is 1000.00 ms, above 56 ms"));
  workload.network_tail = 1s;
  EXPECT_THAT(find_missed_limits(workload, make_slow_start(10s)),
              Contains("writers: job p99 is 1000.00 ms, above 240 ms"));
}

TEST_F(LimitCheckTest, FailedAndDroppedJobsCountAsSlow) {
  const auto get_latency = [](Duration time) { return time >= 9940ms ? 1000ms : 1ms; };
  Measurements result = make_result(get_latency);
  EXPECT_THAT(find_missed_limits(workload, result), IsEmpty());
  result.groups[0].offered_count += 60;
  EXPECT_EQ(find_missed_limits(workload, result).size(), 2);
  EXPECT_EQ(find_missed_limits(workload, make_result(get_latency, 60)).size(), 2);
}

TEST_F(LimitCheckTest, RecoveryCountsFromTheEndOfTheBurst) {
  workload.initial_burst = {.duration = 2s, .max_recovery_time = 1s};
  EXPECT_EQ(find_recovery_time(workload, make_slow_start(2s)), 0ms);
  EXPECT_EQ(find_recovery_time(workload, make_slow_start(2750ms)), 800ms);
  EXPECT_THAT(find_missed_limits(workload, make_slow_start(2750ms)), IsEmpty());
  EXPECT_THAT(find_missed_limits(workload, make_slow_start(3100ms)),
              ElementsAre("the limits do not hold 1000 ms after the burst"));
  EXPECT_EQ(find_recovery_time(workload, make_result([](Duration time) { return time > 9s ? 1000ms : 1ms; })),
            std::nullopt);
}

}  // namespace
}  // namespace fieldlock::bench
