#pragma once

#include <cstdint>
#include <deque>

#include "common/base/scheduler.h"
#include "common/protocol/grant_key.h"
#include "server/mesh/mesh.h"

namespace fieldlock {

/// A key as granted by one shard. A split can move a name's key to another shard.
struct ShardKey {
  ShardId shard{};
  GrantKey key;
  auto operator<=>(const ShardKey&) const = default;
};

struct UnacknowledgedRevoke {
  std::uint64_t sequence = 0;
  ShardKey key;
  TimePoint lease_limit;   ///< Not later than that of any later revoke.
  TimePoint release_time;  ///< When the key counts as released without an acknowledgement.
};

/// The issuer's record of one client's lease. Times are on the server's clock unless stated otherwise.
struct ClientLease {
  std::uint64_t epoch = 1;
  TimePoint client_sent_time;                 ///< Of the latest RenewLease, on the client's clock.
  TimePoint renewal_time = TimePoint::min();  ///< When that RenewLease arrived.
  TimePoint end_time = TimePoint::min();      ///< According to the latest LeaseUpdate.
  bool is_limited_by_revoke = false;
  bool has_grants = false;  ///< A grant was issued in this epoch.
  std::deque<UnacknowledgedRevoke> revokes;
  Timer release_timer;
};

/// The part of a session that the lock manager uses.
struct LeasedClient {
  ConnectionId connection{};
  bool is_closed = false;
  ClientLease lease;
};

/// How a holder reaches its clients. A client's revokes and lease updates arrive in the order of these calls.
class ClientChannel {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  virtual ~ClientChannel() = default;
  /// The result keeps its address until erase_client.
  [[nodiscard]] virtual LeasedClient* find_client(ConnectionId connection) = 0;
  /// Follows the release of all grants of a client that has closed or ended its session.
  virtual void erase_client(ConnectionId connection) = 0;
  /// `duration` counts from the `client_sent_time` of the lease.
  virtual void send_lease_update(LeasedClient& client, Duration duration) = 0;
  /// Adds `key` to the next Revoke and returns its sequence. It leaves with any frame, but causes none.
  virtual std::uint64_t add_revoked_key(LeasedClient& client, const GrantKey& key) = 0;
  /// Returns whether `client` has unsent revokes and no queued frame.
  [[nodiscard]] virtual bool needs_flush(LeasedClient& client) = 0;
  virtual void queue_flush(LeasedClient& client) = 0;
};

}  // namespace fieldlock
