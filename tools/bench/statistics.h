#pragma once

#include <array>
#include <cstdint>
#include <mutex>
#include <span>
#include <vector>

#include "bench/histogram.h"
#include "bench/metric.h"
#include "bench/workload.h"
#include "common/base/clock.h"

namespace fieldlock::bench {

/// The measured part of a run.
struct Window {
  TimePoint start{};
  TimePoint end = TimePoint::max();

  [[nodiscard]] bool contains(TimePoint time) const { return time >= start && time < end; }
};

/// An expected error is a right answer, such as ENOENT for an absent name.
enum class Completion : std::uint8_t { ok, expected_error, failed };

struct Sample {
  Metric metric = Metric::job;
  Completion completion = Completion::ok;
  TimePoint start{};
  TimePoint end{};
  std::uint64_t entry_count = 0;
};

inline constexpr Duration timeline_interval = std::chrono::milliseconds{100};

/// The samples that started in one timeline_interval.
struct IntervalCounts {
  std::uint64_t sample_count = 0;
  std::uint64_t late_count = 0;  ///< Failed, or slower than the limit.

  void add(const IntervalCounts& other) {
    sample_count += other.sample_count;
    late_count += other.late_count;
  }
};

struct Series {
  /// Everything that ended after the warm-up, failures and the tail after the window included.
  Histogram latencies;
  std::uint64_t expected_error_count = 0;
  std::uint64_t failed_count = 0;
  std::uint64_t ended_in_window_count = 0;    ///< Without failures. It gives the throughput.
  std::uint64_t started_in_window_count = 0;  ///< Without failures. It is compared with the offered jobs.
  std::uint64_t entry_count = 0;              ///< Listed in the window.
  std::vector<IntervalCounts> timeline;       ///< From the start of the window. Only with a limit on the p99.

  void merge(const Series& other);
};

/// The samples of one actor group. Thread-safe, with a stripe for each thread.
class Statistics {
 public:
  Statistics(std::span<const LatencyLimit> limits, Duration network_tail);

  void record(const Window& window, const Sample& sample);
  [[nodiscard]] Series get_series(Metric metric) const;

 private:
  struct alignas(64) Stripe {
    mutable std::mutex mutex;
    std::array<Series, metric_names.size()> series;
  };
  std::array<Stripe, 61> stripes_;
  std::array<Duration, metric_names.size()> p99_limits_{};  ///< Zero: none.
};

}  // namespace fieldlock::bench
