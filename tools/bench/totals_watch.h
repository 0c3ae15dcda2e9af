#pragma once

#include <map>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "bench/service.h"
#include "common/base/clock.h"

namespace fieldlock::bench {

/// Polls recursive totals from the moment of quiet, because the exact values are known only after the
/// recount.
class TotalsWatch {
 public:
  /// The last value that was read, and when it replaced another.
  struct Observation {
    std::optional<RecursiveTotals> totals;
    TimePoint first_read_end{};
    TimePoint last_read_start{};
    TimePoint last_different_read_start{};
  };
  using Observations = std::map<std::string, Observation>;

  TotalsWatch(Service& service, const std::vector<std::string>& paths);

  /// Reads each path once more, and stops.
  [[nodiscard]] Observations stop();

 private:
  void poll_paths();

  std::unique_ptr<Session> session_;
  Observations observations_;
  std::jthread thread_;
};

}  // namespace fieldlock::bench
