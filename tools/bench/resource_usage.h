#pragma once

#include <cstdint>

namespace fieldlock::bench {

/// Cumulative CPU time, and the peak memory.
struct ResourceUsage {
  double process_cpu_seconds = 0;
  double machine_cpu_seconds = 0;  ///< Of all cores, without idle, I/O wait and steal time.
  std::uint64_t peak_resident_kib = 0;
  double stolen_cpu_seconds = 0;  ///< For which a hypervisor kept runnable virtual cores waiting.
};

[[nodiscard]] ResourceUsage read_resource_usage();

}  // namespace fieldlock::bench
