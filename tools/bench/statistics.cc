#include "bench/statistics.h"

#include "bench/thread_index.h"

namespace fieldlock::bench {

void Series::merge(const Series& other) {
  latencies.merge(other.latencies);
  expected_error_count += other.expected_error_count;
  failed_count += other.failed_count;
  ended_in_window_count += other.ended_in_window_count;
  started_in_window_count += other.started_in_window_count;
  entry_count += other.entry_count;
}

void Statistics::record(const Window& window, const Sample& sample) {
  if (sample.end < window.start) return;
  Stripe& stripe = stripes_.at(get_thread_index() % stripes_.size());
  const std::lock_guard lock{stripe.mutex};
  Series& series = stripe.series.at(std::to_underlying(sample.metric));
  series.latencies.record(sample.end - sample.start);
  if (sample.completion == Completion::failed) {
    ++series.failed_count;
    return;
  }
  if (sample.completion == Completion::expected_error) ++series.expected_error_count;
  if (window.contains(sample.start)) ++series.started_in_window_count;
  if (!window.contains(sample.end)) return;
  ++series.ended_in_window_count;
  series.entry_count += sample.entry_count;
}

Series Statistics::get_series(Metric metric) const {
  Series total;
  for (const Stripe& stripe : stripes_) {
    const std::lock_guard lock{stripe.mutex};
    total.merge(stripe.series.at(std::to_underlying(metric)));
  }
  return total;
}

}  // namespace fieldlock::bench
