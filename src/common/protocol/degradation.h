#pragma once

#include <cstdint>
#include <string_view>

namespace fieldlock {

/// Why a server hands its shards and sessions to other servers, while it still votes.
enum class Degradation : std::uint8_t {
  none,
  slow_round_trips,
  slow_reads,
  slow_syncs,
  demoted,
  stopping,
  last = stopping,
};

/// Returns an empty string for Degradation::none.
constexpr std::string_view get_degradation_name(Degradation degradation) {
  switch (degradation) {
    case Degradation::none:
      return "";
    case Degradation::slow_round_trips:
      return "slow_round_trips";
    case Degradation::slow_reads:
      return "slow_reads";
    case Degradation::slow_syncs:
      return "slow_syncs";
    case Degradation::demoted:
      return "demoted";
    case Degradation::stopping:
      return "stopping";
  }
  return "";
}

}  // namespace fieldlock
