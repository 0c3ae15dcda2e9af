#pragma once

// Messages between an authority and the servers that hold cached values. Between two loops, messages may be
// lost, but are never duplicated or reordered, across all channels. A holder is a (server, loop,
// incarnation).

#include <cstdint>
#include <optional>
#include <variant>
#include <vector>

#include "common/base/clock.h"
#include "common/base/ids.h"
#include "common/protocol/file_calls.h"
#include "common/protocol/grant_key.h"

namespace fieldlock {

/// A holder's lease on all its cached values of one shard, valid until sent_time + subtract_drift(duration).
/// The holder ignores a lease of an older term, with the grants that accompany it. Before it adopts a lease,
/// it drops the shard's cached values if the previous lease has lapsed, or if (term, epoch) changed, unless
/// the term changed and `keeps_reasserted` is set.
struct ServerLease {
  Term term{};
  std::uint64_t epoch = 0;
  bool keeps_reasserted = false;
  TimePoint sent_time;  ///< Echoed from the request; on the holder's clock.
  Duration duration{};
};

/// Authority to all loops of each server that may hold grants, from its election until all have reasserted.
/// In a small cluster the other servers get one too, which spares them the search for the leader.
struct Announcement {};

/// Holder to authority, in answer to each Announcement. From now on the holder rejects leases and grants of
/// older terms. Answered with ServerLease if `keys` is not empty.
struct Reassertion {
  TimePoint sent_time;
  /// Cached values of the shard, and every key of the shard that a client may still hold.
  std::vector<GrantKey> keys;
  /// How much longer the clients of an earlier incarnation of this server may hold grants.
  Duration earlier_incarnation_lease{};
  std::uint32_t loop_count = 1;  ///< Of this incarnation. The authority awaits a Reassertion from each loop.
};

/// Holder to authority, several times per lease while it has cached values. Answered with ServerLease.
struct ServerLeaseRenewal {
  TimePoint sent_time;
};

/// Holder to authority, before its process stops. Neither the holder nor any of its clients uses a key of the
/// shard, and it adopts no further lease.
struct ServerLeaseRelease {};

/// Authority to holder; repeated with the same id until completed. The holder revokes `key` from its clients
/// and grants it no more. It acknowledges receipt at once, and completion when no client can use the key; one
/// acknowledgement may do both. It does so for unknown keys too.
struct Recall {
  std::uint64_t recall_id = 0;
  GrantKey key;
  /// Keep the cached value, for reads and permission checks on this server, until a Recall without this flag.
  bool retains_value = false;
  /// Replace the cached value by a lower bound: its value with only these of the access bits.
  KeptPermissions kept_permissions;
};

struct RecallAcknowledgement {
  std::uint64_t recall_id = 0;
  bool is_complete = false;
};

/// Authority to any loop. Each passes it to its session of `client`, if it has one.
struct WriterRecall {
  ClientId client{};
  LeaseRecall recall;
};

/// Authority to all loops, about a nameless file that nobody reports. A loop at which `client` is connected
/// or may be cut off sends a RecallAnswer for `inode`. Without `client`, a loop that has had any
/// RetentionReport within `max_age` sends an empty one.
struct PresenceQuery {
  ClientId client{};
  InodeId inode{};
  Duration max_age{};
};

/// Authority to holder.
struct HolderMessage {
  ShardId shard{};
  Term term{};
  /// The addressee, which ignores a message for another incarnation. Zero in an Announcement.
  Incarnation incarnation{};
  std::variant<Announcement, ServerLease, Recall, WriterRecall, PresenceQuery> body;
};

/// Holder to authority. An authority of another term ignores it.
struct IssuerMessage {
  ShardId shard{};
  Term term{};
  std::variant<Reassertion, ServerLeaseRenewal, RecallAcknowledgement, ServerLeaseRelease, GrantReturn> body;
};

}  // namespace fieldlock
