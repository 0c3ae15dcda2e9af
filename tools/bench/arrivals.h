#pragma once

#include <cstdint>
#include <optional>

#include "bench/random.h"
#include "bench/workload.h"
#include "common/base/clock.h"

namespace fieldlock::bench {

/// The scheduled arrivals of one open-loop actor group, or one of `share_count` equal shares of them.
class Arrivals {
 public:
  struct Options {
    double rate = 0;  ///< Of all shares together.
    std::size_t share_index = 0;
    std::size_t share_count = 1;
    InitialBurst initial_burst;
  };

  Arrivals(const ActorSpec& actor, Options options, Random random);

  /// Returns the time of the next arrival since the start of the run.
  [[nodiscard]] Duration get_offset() const { return offset_; }
  [[nodiscard]] std::size_t get_session_index() const { return session_index_; }
  void advance();

 private:
  const ActorSpec* actor_;
  Options options_;
  Random random_;
  std::uint64_t ordinal_;
  double steady_seconds_ = 0;  ///< The arrival's time if there were no bursts.
  Duration offset_{};
  std::size_t session_index_ = 0;
};

}  // namespace fieldlock::bench
