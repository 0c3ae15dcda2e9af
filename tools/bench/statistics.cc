#include "bench/statistics.h"

#include <algorithm>

#include "bench/thread_index.h"

namespace fieldlock::bench {

void Series::merge(const Series& other) {
  latencies.merge(other.latencies);
  expected_error_count += other.expected_error_count;
  failed_count += other.failed_count;
  ended_in_window_count += other.ended_in_window_count;
  started_in_window_count += other.started_in_window_count;
  entry_count += other.entry_count;
  timeline.resize(std::max(timeline.size(), other.timeline.size()));
  for (std::size_t index = 0; index < other.timeline.size(); ++index)
    timeline[index].add(other.timeline[index]);
}

Statistics::Statistics(std::span<const LatencyLimit> limits, Duration network_tail) {
  for (const LatencyLimit& limit : limits) {
    if (!limit.is_on_max)
      p99_limits_.at(std::to_underlying(limit.metric)) = limit.add_network_tail(network_tail);
  }
}

void Statistics::record(const Window& window, const Sample& sample) {
  if (sample.end < window.start) return;
  Stripe& stripe = stripes_.at(get_thread_index() % stripes_.size());
  const std::lock_guard lock{stripe.mutex};
  Series& series = stripe.series.at(std::to_underlying(sample.metric));
  series.latencies.record(sample.end - sample.start);
  if (const Duration limit = p99_limits_.at(std::to_underlying(sample.metric));
      limit != Duration::zero() && window.contains(sample.start)) {
    const std::size_t index = (sample.start - window.start) / timeline_interval;
    if (index >= series.timeline.size()) series.timeline.resize(index + 1);
    const bool is_late = sample.completion == Completion::failed || sample.end - sample.start > limit;
    series.timeline[index].add({1, is_late ? 1U : 0U});
  }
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
