#pragma once

#include "server/mesh/server_context.h"
#include "server/session/session_table.h"

namespace fieldlock {

/// Returns whether this server is active, has heard from a quorum within one lease, and is not mute.
[[nodiscard]] bool is_connected_to_quorum(const ServerContext& context);

/// Delivers a holder's lease updates and revokes to sessions. Each `client` must be a Session.
class SessionChannel final : public ClientChannel {
 public:
  SessionChannel(ServerContext context, SessionTable& sessions) : context_(context), sessions_(sessions) {}

  [[nodiscard]] LeasedClient* find_client(ConnectionId connection) override {
    return sessions_.find(connection);
  }
  void erase_client(ConnectionId connection) override { sessions_.erase(connection); }
  /// Sends the servers' addresses to `session`, unless it has them.
  void announce_addresses(Session& session);
  void send_lease_update(LeasedClient& client, Duration duration) override;
  std::uint64_t add_revoked_key(LeasedClient& client, const GrantKey& key) override;
  [[nodiscard]] bool needs_flush(LeasedClient& client) override;
  void queue_flush(LeasedClient& client) override;

 private:
  ServerContext context_;
  SessionTable& sessions_;
};

}  // namespace fieldlock
