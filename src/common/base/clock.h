#pragma once

#include <chrono>
#include <cstdint>

namespace fieldlock {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

/// CLOCK_BOOTTIME. Only hosts read it; protocol code gets the time from a Scheduler.
struct BootClock {
  using duration = std::chrono::nanoseconds;
  using rep = duration::rep;
  using period = duration::period;
  using time_point = std::chrono::time_point<BootClock>;
  static constexpr bool is_steady = true;
  static time_point now();
};

using Duration = BootClock::duration;
using TimePoint = BootClock::time_point;

/// Returns CLOCK_REALTIME. It sets timestamps and affects nothing else.
std::int64_t read_wall_time_ns();

/// The rates of any two clocks differ by at most 1 / clock_drift_divisor.
inline constexpr int clock_drift_divisor = 100;

/// Returns how long a holder may rely on a promise of `duration` made by another clock.
constexpr Duration subtract_drift(Duration duration) { return duration - duration / clock_drift_divisor; }

/// Returns how long to wait so that `duration` has passed on any other clock.
constexpr Duration add_drift(Duration duration) { return duration + duration / (clock_drift_divisor - 1); }

}  // namespace fieldlock
