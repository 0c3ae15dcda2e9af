#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/clock.h"
#include "common/base/ids.h"

namespace fieldlock {

/// Estimates the median round trip of a server's links, from a trailer of each frame. A trailer echoes the
/// last timestamp of the other end plus the time since its arrival, so a sample includes the queues of the
/// network and of both event loops, but no wait for a round.
class RoundTripMeter {
 public:
  static constexpr std::size_t trailer_bytes = 8;

  explicit RoundTripMeter(std::uint32_t server_count) : clock_offsets_us_(server_count) {}

  void append_trailer(ServerId destination, TimePoint now, std::string& frame);
  /// `trailer` has trailer_bytes bytes. Returns its sample, or zero if it has none.
  Duration record_trailer(ServerId sender, TimePoint now, std::string_view trailer);

  /// Zero until there are enough samples.
  [[nodiscard]] Duration get_median() const { return median_; }

 private:
  /// By ServerId: the last timestamp minus the local time of its arrival, until it is echoed.
  std::vector<std::optional<std::uint32_t>> clock_offsets_us_;
  std::vector<Duration> samples_;  ///< Since the last median.
  Duration median_{};
};

}  // namespace fieldlock
