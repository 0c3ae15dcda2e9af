#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <string>

#include "bench/clock_bounds.h"
#include "common/base/clock.h"
#include "common/net/address.h"

namespace fieldlock::bench {

inline std::int64_t read_monotonic_ns() {
  return std::chrono::nanoseconds{std::chrono::steady_clock::now().time_since_epoch()}.count();
}

/// The clock in which the histories of all processes are written: that of process 0. Thread-safe.
class HistoryClock {
 public:
  virtual ~HistoryClock() = default;
  [[nodiscard]] virtual TimeInterval read_time() const {
    const std::int64_t now_ns = read_monotonic_ns();
    return {now_ns, now_ns};
  }
  /// Returns false if an earlier result of read_time may have been wrong.
  [[nodiscard]] virtual bool is_consistent() const { return true; }
};

/// The exchange uses UDP and not the cluster, whose latency and faults would widen every interval.
struct ClockOptions {
  Address address;  ///< Of process 0.
  std::string run_id;
  Duration timeout = 600s;  ///< Of the wait for the first sample.
  std::function<std::int64_t()> read_local_ns = read_monotonic_ns;
};

/// For process 0. Answers the other processes while it exists. Throws a RunError if it cannot listen.
[[nodiscard]] std::unique_ptr<HistoryClock> serve_clock(const ClockOptions& options);

/// For the other processes. Samples the clock of process 0 while it exists. Throws a RunError unless the
/// first samples arrive within the timeout.
[[nodiscard]] std::unique_ptr<HistoryClock> follow_clock(const ClockOptions& options);

}  // namespace fieldlock::bench
