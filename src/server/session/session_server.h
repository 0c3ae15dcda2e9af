#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "common/base/principal.h"
#include "common/protocol/client_messages.h"
#include "common/protocol/grant_messages.h"
#include "server/locking/holder/holder_options.h"
#include "server/locking/ownership_cache.h"
#include "server/mesh/routing/router.h"
#include "server/mesh/server_context.h"
#include "server/session/reply_budget.h"
#include "server/session/session_balancer.h"

namespace fieldlock {

class SessionInspector;

/// The administrative calls, which the session server passes to its server.
class Administration {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  virtual ~Administration() = default;
  /// `on_reply` does not run if a loop of the server is stalled.
  virtual void collect_status(std::move_only_function<void(StatusResult)> on_reply) = 0;
  /// Returns whether `server` is among those that propose the most bytes.
  [[nodiscard]] virtual bool is_hot_leader(ServerId server) const = 0;
  virtual void declare_lost(const std::vector<ServerId>& servers) = 0;
  virtual void set_demoted(bool is_demoted) = 0;
  virtual void request_membership_change(const MembershipChange& change) = 0;
  virtual void start_maintenance(const MaintenanceCall& call,
                                 std::move_only_function<void(MaintenanceResult)> on_reply) = 0;
};

struct AdmissionOptions {
  std::uint32_t max_window = 262'144;
  std::uint32_t max_unpaced_call_count =
      16;  ///< A session with so few calls in progress is limited by their latency.
  Duration max_queue_duration = 1s;
};

struct SessionServerOptions {
  HolderOptions holder;
  std::size_t max_calls_per_session = 16'384;
  /// Calls in progress in all sessions. More are refused.
  std::size_t max_call_count = 262'144;
  /// Calls that wait for a name count here instead. The clients of further ones poll.
  std::size_t max_waiting_call_count = 65'536;
  AdmissionOptions admission;
  BalancerOptions balancer;
  ReplyBudgetOptions replies;
};

/// Serves the clients that are connected to one loop, from its cached values and through the router.
class SessionServer {
 public:
  SessionServer(ServerContext context, Transport& transport, Router& router, Administration& administration,
                const SessionServerOptions& options);
  SessionServer(const SessionServer&) = delete;
  SessionServer& operator=(const SessionServer&) = delete;
  SessionServer(SessionServer&&) = delete;
  SessionServer& operator=(SessionServer&&) = delete;
  ~SessionServer();

  /// Precedes the frames of `connection`. `principal` is the holder of its verified certificate.
  void handle_client_connect(ConnectionId connection, Principal principal);
  /// The first frame of a connection opens its session. A malformed frame gets a Rejection.
  void receive_from_client(ConnectionId connection, std::string_view frame);
  /// The session's grants stay until its lease expires.
  void handle_client_disconnect(ConnectionId connection);
  /// Closes and refuses the sessions of `serials`, the revocations of a committed membership, before the
  /// cluster map has it.
  void enforce_revocations(std::vector<CertificateSerial> serials);
  /// Closes the sessions of the certificates that the cluster map revokes, as if they had disconnected, and
  /// tells the others the addresses of added servers.
  void handle_membership_change();

  /// See SessionBalancer::redirect_all_sessions.
  bool redirect_all_sessions();
  /// See GrantHolder::release_leases.
  void release_leases();

  /// Also tells the router that `sender` leads the shard.
  void receive(Peer sender, const HolderMessage& message);

  /// Sends one frame to each client that has pending messages.
  void flush();

  [[nodiscard]] OwnershipCache& get_ownership_cache();
  [[nodiscard]] SessionInspector& get_inspector();

 private:
  class Components;
  std::unique_ptr<Components> components_;
};

}  // namespace fieldlock
