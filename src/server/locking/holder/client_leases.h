#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "common/base/task.h"
#include "common/protocol/grant_messages.h"
#include "server/locking/holder/client_channel.h"
#include "server/mesh/server_context.h"

namespace fieldlock {

/// A client that was granted a key. The record is void once that client's lease epoch has changed.
struct ClientGrant {
  ConnectionId connection{};
  std::uint64_t lease_epoch = 0;
};

/// A Recall that awaits its completion.
struct RecallOrigin {
  ServerId server{};
  Term term{};
  std::uint64_t recall_id = 0;
  bool operator==(const RecallOrigin&) const = default;
};

/// Issues leases to clients, revokes keys from them, and tells authorities when no client can use a key.
/// docs/design/lock-manager.md states the invariants.
class ClientLeases {
 public:
  /// `get_server_lease_limit` returns the earliest end of a server lease that has client grants.
  /// `channel` is null for a holder without clients.
  ClientLeases(ServerContext context, ClientChannel* channel, std::size_t max_immediate_holder_count,
               std::function<TimePoint()> get_server_lease_limit);

  void renew(LeasedClient& client, TimePoint client_sent_time);
  void acknowledge_revokes(LeasedClient& client, std::uint64_t revoke_sequence);
  /// Marks `client` closed, and erases it once its lease has expired, which may be at once.
  void close_session(LeasedClient& client);
  /// Releases the grants of `client` at once, and erases it.
  void end_session(LeasedClient& client);

  /// Gives the client a valid lease that ends by `server_lease_expiry`. Returns false if that is impossible.
  [[nodiscard]] bool prepare_grant(LeasedClient& client, TimePoint server_lease_expiry);
  /// Returns the client of `grant`, unless the grant has been released.
  [[nodiscard]] LeasedClient* find_holder(const ClientGrant& grant);

  /// Starts to revoke `key`. Until a client acknowledges, its lease ends by `server_lease_expiry`.
  void revoke(const ShardKey& key, std::span<const ClientGrant> grants, TimePoint server_lease_expiry);
  /// Acknowledges the receipt of a recall now, and its completion when the revokes of `key` have ended.
  void acknowledge_recall(const ShardKey& key, const RecallOrigin& origin);
  [[nodiscard]] bool is_revoking(const ShardKey& key) const { return revocations_.contains(key); }
  [[nodiscard]] bool has_revocations(ShardId shard) const;
  void append_revoked_keys(ShardId shard, std::vector<GrantKey>& keys) const;

  [[nodiscard]] TimePoint get_release_time(const ClientLease& lease) const;
  [[nodiscard]] std::size_t get_revoking_key_count() const { return revocations_.size(); }

  [[nodiscard]] std::size_t get_max_immediate_holder_count() const { return max_immediate_holder_count_; }

 private:
  struct Revocation {
    std::size_t holder_count = 0;
    std::vector<RecallOrigin> recalls;
  };

  [[nodiscard]] TimePoint compute_lease_end(ClientLease& lease) const;
  void send_lease_update(LeasedClient& client, TimePoint end_time);
  void add_revoke(LeasedClient& client, const ShardKey& key, TimePoint server_lease_expiry);
  Task<> notify_holders(std::vector<ConnectionId> holders);
  void release_oldest_revoke(ClientLease& lease);
  void release_all_grants(ClientLease& lease);
  void schedule_release(LeasedClient& client);
  void send_acknowledgement(ShardId shard, const RecallOrigin& origin, bool is_complete);

  ServerContext context_;
  ClientChannel* channel_;
  std::size_t max_immediate_holder_count_;
  std::function<TimePoint()> get_server_lease_limit_;
  absl::btree_map<ShardKey, Revocation> revocations_;
  std::uint64_t notification_count_ = 0;
  std::uint64_t& revoke_count_ = context_.counters.get("session.revokes");
  TaskScope tasks_;
};

}  // namespace fieldlock
