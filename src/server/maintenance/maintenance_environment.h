#pragma once

#include <string>

#include "common/protocol/client_messages.h"
#include "contents/store/object_store.h"
#include "server/maintenance/maintenance_messages.h"
#include "server/mesh/routing/router.h"
#include "server/replication/replicator.h"
#include "server/replication/shard_replica.h"

namespace fieldlock {

enum class AuthorityState : std::uint8_t {
  unavailable,  ///< Absent, or still reading its state.
  serving,
  restoring,  ///< It has found a restore marker, and will not serve.
};

/// The authorities of a server.
class AuthorityControl {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  virtual ~AuthorityControl() = default;
  [[nodiscard]] virtual AuthorityState get_authority_state(ShardId shard) = 0;
  /// The shard has no authority for the rest of the term.
  virtual void stop_authority(ShardId shard) = 0;
};

/// What maintenance uses of its server.
struct MaintenanceEnvironment {
  /// Maintenance polls the replicas, so that the request path needs no notification.
  static constexpr Duration poll_interval = 2ms;

  ServerContext context;
  Replicator& replicator;
  Store& store;
  AuthorityControl& authorities;
  Router& router;
  ObjectStore* object_store = nullptr;  ///< Null without a content store.

  /// Returns null for a shard that does not exist, or of which this server is no member.
  [[nodiscard]] ShardReplica* find_replica(ShardId shard) const {
    const bool is_shard = std::to_underlying(shard) < context.cluster_map.shard_count;
    ShardReplica* replica = is_shard ? replicator.find_replica(shard) : nullptr;
    return replica != nullptr && replica->is_member() ? replica : nullptr;
  }

  /// Returns null unless this server leads `shard`.
  [[nodiscard]] ShardReplica* find_led_replica(ShardId shard) const {
    ShardReplica* replica = find_replica(shard);
    return replica != nullptr && replica->is_authority() ? replica : nullptr;
  }
};

template <class Value = Completion>
[[nodiscard]] MaintenanceResult make_reply(const Value& value = {}) {
  return {Status::ok, encode(value)};
}

}  // namespace fieldlock
