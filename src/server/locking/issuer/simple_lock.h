#pragma once

// The state machine of a simple lock: a name, or the ownership, link, xattr or size group of an inode.

#include <array>
#include <cstdint>
#include <optional>
#include <utility>

#include "common/base/check.h"

namespace fieldlock {

enum class GrantScope : std::uint8_t {
  none,     ///< No cached value, or a lower bound of one.
  server,   ///< A cached value for the holder's own reads and permission checks.
  clients,  ///< A cached value from which the holder grants to its clients.
};

enum class SimpleLockState : std::uint8_t {
  shared,        ///< No writer.
  recalling,     ///< A writer waits for clients to release their grants, for up to one lease.
  invalidating,  ///< A writer waits for servers to drop their cached values, for one round trip.
  exclusive,     ///< Nobody holds more than a lower bound, and a writer is expected.
  cooling,       ///< The key was written often, so clients get no grant for a while.
};

enum class SimpleLockEvent : std::uint8_t {
  writer_arrived,
  clients_released,
  servers_released,
  written,
  written_again,  ///< Soon after the previous write.
  timed_out,
  bounds_recalled,  ///< A writer arrived that may falsify the lower bounds that an earlier invalidation left.
};

namespace simple_lock_detail {

struct Row {
  GrantScope scope;
  /// The next state for each event; absent where the event is impossible.
  std::array<std::optional<SimpleLockState>, 7> next;
};

using enum SimpleLockState;
inline constexpr std::nullopt_t never = std::nullopt;

// clang-format off
inline constexpr std::array<Row, 5> table{{
  //                  grants                 writer_       clients_      servers_   written  written_ timed_  bounds_
  //                                         arrived       released      released            again    out     recalled
  /* shared       */ {GrantScope::clients, {{recalling,    never,        never,     shared,  cooling, never,  never}}},
  /* recalling    */ {GrantScope::server,  {{recalling,    invalidating, never,     shared,  cooling, never,  never}}},
  /* invalidating */ {GrantScope::none,    {{invalidating, never,        exclusive, shared,  cooling, never,  never}}},
  /* exclusive    */ {GrantScope::none,    {{exclusive,    never,        never,     shared,  cooling, shared, recalling}}},
  /* cooling      */ {GrantScope::server,  {{recalling,    never,        never,     cooling, cooling, shared, never}}},
}};
// clang-format on

}  // namespace simple_lock_detail

/// Returns the widest grant that may be issued in `state`.
constexpr GrantScope get_grant_scope(SimpleLockState state) {
  return simple_lock_detail::table.at(std::to_underlying(state)).scope;
}

inline SimpleLockState get_next_state(SimpleLockState state, SimpleLockEvent event) {
  const auto next =
      simple_lock_detail::table.at(std::to_underlying(state)).next.at(std::to_underlying(event));
  if (!next) abort_with_message("a simple lock receives only the events that its state permits");
  return *next;
}

}  // namespace fieldlock
