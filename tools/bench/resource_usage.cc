#include "bench/resource_usage.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <string>

namespace fieldlock::bench {

ResourceUsage read_resource_usage() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  const auto get_seconds = [](timeval time) {
    return static_cast<double>(time.tv_sec) + (static_cast<double>(time.tv_usec) / 1e6);
  };

  std::ifstream input{"/proc/stat"};
  std::string label;
  input >> label;
  std::array<double, 8> ticks{};
  for (double& value : ticks) input >> value;
  const auto [user, nice, system, idle, io_wait, interrupt, soft_interrupt, steal] = ticks;
  const auto ticks_per_second = static_cast<double>(sysconf(_SC_CLK_TCK));

  return {get_seconds(usage.ru_utime) + get_seconds(usage.ru_stime),
          (user + nice + system + interrupt + soft_interrupt) / ticks_per_second,
          static_cast<std::uint64_t>(usage.ru_maxrss), steal / ticks_per_second};
}

}  // namespace fieldlock::bench
