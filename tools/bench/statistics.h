#pragma once

#include <array>
#include <cstdint>
#include <mutex>

#include "bench/histogram.h"
#include "bench/metric.h"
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

struct Series {
  /// Everything that ended after the warm-up, failures and the tail after the window included.
  Histogram latencies;
  std::uint64_t expected_error_count = 0;
  std::uint64_t failed_count = 0;
  std::uint64_t ended_in_window_count = 0;    ///< Without failures. It gives the throughput.
  std::uint64_t started_in_window_count = 0;  ///< Without failures. It is compared with the offered jobs.
  std::uint64_t entry_count = 0;              ///< Listed in the window.

  void merge(const Series& other);
};

/// The samples of one actor group. Thread-safe, with a stripe for each thread.
class Statistics {
 public:
  void record(const Window& window, const Sample& sample);
  [[nodiscard]] Series get_series(Metric metric) const;

 private:
  struct alignas(64) Stripe {
    mutable std::mutex mutex;
    std::array<Series, metric_names.size()> series;
  };
  std::array<Stripe, 61> stripes_;
};

}  // namespace fieldlock::bench
