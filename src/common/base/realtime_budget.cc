#include "common/base/realtime_budget.h"

#include <algorithm>
#include <fstream>
#include <utility>

namespace fieldlock {
namespace {

constexpr double default_max_share = 0.95;
/// Covers max_credit, and other real-time work on the core.
constexpr double share_margin = 0.02;
constexpr Duration check_interval = 1ms;
/// A thread that was partly idle runs for about 100 ms without a pause.
constexpr Duration max_credit = 7ms;

}  // namespace

bool RealtimeBudget::is_check_due(TimePoint time) const {
  return max_share_ < 1 && time >= last_check_time_ + check_interval;
}

Duration RealtimeBudget::get_pause(TimePoint time, Duration cpu_time) {
  const double share = std::max(max_share_ - share_margin, share_margin);
  const auto allowance =
      std::chrono::duration_cast<Duration>((time - std::exchange(last_check_time_, time)) * share);
  excess_ = std::max(excess_ + (cpu_time - std::exchange(last_cpu_time_, cpu_time)) - allowance, -max_credit);
  return std::max(excess_, Duration{});
}

double read_max_realtime_share() {
  double runtime_us = 0;
  double period_us = 0;
  if (!(std::ifstream{"/proc/sys/kernel/sched_rt_runtime_us"} >> runtime_us) ||
      !(std::ifstream{"/proc/sys/kernel/sched_rt_period_us"} >> period_us)) {
    return default_max_share;
  }
  return runtime_us < 0 ? 1 : runtime_us / period_us;
}

}  // namespace fieldlock
