#pragma once

// Channel::inspection: one server asks the others what they know of some locks, clients or inodes. A server
// answers at once from memory and keeps no state, so a query can be repeated.

#include <optional>
#include <string>
#include <tuple>
#include <variant>
#include <vector>

#include "common/protocol/grant_key.h"
#include "common/protocol/inspection_calls.h"

namespace fieldlock {

inline constexpr std::size_t max_reported_holder_count = 1024;
inline constexpr std::size_t max_reported_waiter_count = 64;
inline constexpr std::size_t max_reported_blocker_count = 16;

struct PeerQuery {
  std::uint64_t id = 0;
  std::vector<GrantKey> keys;      ///< Asks for `locks`. A key may have Groups::dirstat.
  std::vector<ClientId> clients;   ///< Asks for `clients`. Sorted.
  std::vector<InodeId> inodes;     ///< Asks for `parents`.
  std::optional<ClientId> waiter;  ///< Asks for `waits`, `shards` and `sync_age`.
};

struct ParentLink {
  InodeId inode{};
  InodeId parent{};
  std::optional<std::string> name;  ///< Of a directory.
};

struct KeyWait {
  GrantKey key;
  std::uint64_t wait_ms = 0;
};

/// Of a shard that the server leads and serves.
struct ShardProgress {
  ShardId shard{};
  Duration commit_age{};  ///< Of an entry that is not committed; 0 without one.
  bool is_reading_store = false;
};

struct PeerAnswer {
  std::uint64_t id = 0;
  ServerId server{};
  bool is_complete = true;        ///< False while rows that the answer needs are being loaded.
  std::vector<LockReport> locks;  ///< This server's share of each key. Clients have only their ids.
  std::vector<ClientDescription> clients;
  std::vector<ParentLink> parents;
  std::vector<KeyWait> waits;
  std::vector<ShardProgress> shards;
  Duration sync_age{};  ///< Of the journal sync in flight; 0 without one.
};

/// Answered with EvictionList.
struct EvictionListRequest {};
struct EvictionList {
  std::vector<EvictQuery> evictions;  ///< With their remaining durations.
};

using InspectionMessage = std::variant<PeerQuery, PeerAnswer, EvictionListRequest, EvictionList>;

/// Keeps the holders that are most likely to block others.
inline void limit_holders(std::vector<LockHolder>& holders, std::size_t max_count) {
  std::ranges::sort(holders, {}, [](const LockHolder& holder) {
    const bool is_passive = holder.kind >= HolderKind::grant && !holder.is_recalled;
    return std::tuple<bool, HolderKind, std::uint32_t, std::uint64_t>{is_passive, holder.kind, holder.server,
                                                                      holder.client.id};
  });
  holders.resize(std::min(holders.size(), max_count));
}

}  // namespace fieldlock
