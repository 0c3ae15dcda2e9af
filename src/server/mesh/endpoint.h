#pragma once

#include <cstdint>
#include <vector>

#include "common/base/ids.h"

namespace fieldlock {

/// The index of an event loop in its server.
enum class LoopId : std::uint8_t {};
/// Owns the connections to other servers, the Raft groups and the journal.
inline constexpr LoopId peer_loop{0};
/// As a destination: each loop of the server receives a copy.
inline constexpr LoopId all_loops{255};
inline constexpr std::uint32_t max_loop_count = 64;

/// One event loop of a running server process.
struct Peer {
  ServerId server{};
  Incarnation incarnation{};
  LoopId loop{};
  auto operator<=>(const Peer&) const = default;
};

/// The destination of a message.
struct Endpoint {
  // NOLINTBEGIN(google-explicit-constructor)
  Endpoint(ServerId server_id, LoopId loop_id = peer_loop) : server(server_id), loop(loop_id) {}
  Endpoint(Peer peer) : server(peer.server), loop(peer.loop) {}
  // NOLINTEND(google-explicit-constructor)

  ServerId server;
  LoopId loop;
};

/// Assigns the work of one server process to its loops. It never changes, and no other server knows it.
struct LoopLayout {
  /// Returns the loop that runs the authority of `shard` while this server leads it.
  [[nodiscard]] LoopId get_shard_loop(ShardId shard) const {
    const std::size_t index = std::to_underlying(shard);
    return index < shard_loops.size() ? shard_loops[index] : peer_loop;
  }

  std::uint32_t loop_count = 1;
  std::vector<LoopId> session_loops{peer_loop};  ///< Those that accept client connections, ascending.
  std::vector<LoopId> shard_loops;               ///< By ShardId.
};

}  // namespace fieldlock
