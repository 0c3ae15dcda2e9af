#include "common/base/clock.h"

#include <ctime>

namespace fieldlock {

BootClock::time_point BootClock::now() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return time_point{std::chrono::seconds{time.tv_sec} + duration{time.tv_nsec}};
}

std::int64_t read_wall_time_ns() {
  return Duration{std::chrono::system_clock::now().time_since_epoch()}.count();
}

}  // namespace fieldlock
