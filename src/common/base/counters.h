#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <string_view>

#include "common/base/latency_histogram.h"

namespace fieldlock {

/// Named event counts of one server. They are its metrics, and the simulator's proof that a rare branch ran.
class Counters {
 public:
  using Map = std::map<std::string, std::uint64_t, std::less<>>;
  using HistogramMap = std::map<std::string, LatencyHistogram, std::less<>>;

  /// The reference stays valid, so a hot path looks its counter up once.
  std::uint64_t& get(std::string_view name) {
    const auto position = counts_.find(name);
    return position != counts_.end() ? position->second : counts_[std::string{name}];
  }

  /// Counts an infrequent event, and reports it to the observer.
  void record(std::string_view name) {
    ++get(name);
    if (observer_) observer_(name);
  }

  /// Lets a fault injector act at a chosen protocol step. `observer` must not destroy the server.
  void set_observer(std::function<void(std::string_view)> observer) { observer_ = std::move(observer); }

  [[nodiscard]] const Map& get_all() const { return counts_; }

  /// The reference stays valid.
  LatencyHistogram& get_histogram(const std::string& name) { return histograms_[name]; }
  [[nodiscard]] const HistogramMap& get_histograms() const { return histograms_; }

 private:
  Map counts_;
  HistogramMap histograms_;
  std::function<void(std::string_view)> observer_;
};

}  // namespace fieldlock
