#include "mount/fuse/load_monitor.h"

#include <gtest/gtest.h>

namespace fieldlock::mount {
namespace {

bool run_periods(LoadMonitor& monitor, std::size_t request_count, std::size_t runnable_count) {
  for (int period = 0; period < 10; ++period) {
    for (std::size_t index = 0; index < request_count; ++index) monitor.record_request();
    monitor.end_period([=] { return runnable_count; });
  }
  return monitor.may_spend_cores();
}

TEST(LoadMonitorTest, OnlyALightlyUsedMountOnABusyMachineSavesCores) {
  LoadMonitor monitor{/*core_count=*/8};
  EXPECT_TRUE(run_periods(monitor, 250, 1));
  EXPECT_FALSE(run_periods(monitor, 250, 4));
  EXPECT_TRUE(run_periods(monitor, LoadMonitor::min_busy_request_count, 4));
  EXPECT_FALSE(run_periods(monitor, 250, 4));
  EXPECT_TRUE(run_periods(monitor, 250, 1));
}

}  // namespace
}  // namespace fieldlock::mount
