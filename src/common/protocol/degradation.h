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
  store_unwritable,
  demoted,
  stopping,
  last = stopping,
};

/// What a server's probes of the content store have shown.
enum class StoreAccess : std::uint8_t { unknown, working, failing, last = failing };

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
    case Degradation::store_unwritable:
      return "store_unwritable";
    case Degradation::demoted:
      return "demoted";
    case Degradation::stopping:
      return "stopping";
  }
  return "";
}

}  // namespace fieldlock
