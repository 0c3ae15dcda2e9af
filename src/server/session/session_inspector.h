#pragma once

#include <functional>
#include <map>
#include <string>
#include <utility>

#include "common/protocol/inspection_messages.h"
#include "server/locking/holder/server_cache.h"
#include "server/session/call_monitor.h"
#include "server/session/session_table.h"

namespace fieldlock {

struct SessionMetrics {
  bool is_connected = false;  ///< The server hears from enough others to serve clients.
  std::size_t session_count = 0;
  std::size_t cached_value_count = 0;
  std::size_t client_grant_count = 0;
  std::size_t revoking_key_count = 0;
  CallMetrics calls;
};

using SessionList = std::map<ConnectionId, SessionReport>;

/// Reports on the sessions of one loop, and evicts clients.
class SessionInspector {
 public:
  struct Caller {
    ConnectionId connection{};
    std::uint64_t call_id = 0;
  };
  /// Must lead to one send_result.
  using CallHandler = std::function<void(Caller caller, InspectCall call)>;

  SessionInspector(ServerContext context, SessionTable& sessions, ClientLeases& leases, ServerCache& cache,
                   CallMonitor& monitor)
      : context_(context), sessions_(sessions), leases_(leases), cache_(cache), monitor_(monitor) {}

  void set_call_handler(CallHandler handler) { call_handler_ = std::move(handler); }
  void start_call(Caller caller, InspectCall call) const { call_handler_(caller, std::move(call)); }
  void send_result(Caller caller, InspectResult result);

  /// Records the client's process in `session`. Returns why the client must be rejected, if it is evicted.
  [[nodiscard]] std::optional<std::string> register_client(Session& session,
                                                           const ClientProcess& process) const;
  /// The grants of the closed sessions stay until their leases expire, as after any disconnect.
  [[nodiscard]] InspectResult evict_client(const EvictQuery& query, ConnectionId caller);
  [[nodiscard]] EvictionList list_evictions() const;
  /// Adopts another server's evictions, except for clients that a command has named here since the start.
  void restore_evictions(const EvictionList& list);

  /// Returns up to `max_count` sessions, from the connection `first` on.
  [[nodiscard]] SessionList list_sessions(ConnectionId first, ConnectionId caller,
                                          std::size_t max_count) const;
  /// Returns those of the sorted `clients` that have a session here.
  [[nodiscard]] std::vector<ClientDescription> describe_clients(const std::vector<ClientId>& clients) const;
  /// Returns the clients that hold a grant on `key` or have not acknowledged its revoke.
  [[nodiscard]] std::vector<LockHolder> list_grant_holders(const GrantKey& key) const;
  [[nodiscard]] SessionMetrics get_metrics() const;
  [[nodiscard]] CallMonitor& get_monitor() const { return monitor_; }

 private:
  /// `session` may be destroyed.
  void close_evicted_session(Session& session, Duration remaining);
  /// Not positive unless the client of `session` is evicted.
  [[nodiscard]] Duration get_remaining_block(const Session& session) const;
  [[nodiscard]] SessionReport describe_session(const Session& session) const;
  [[nodiscard]] std::uint64_t get_lease_remaining_ms(const Session& session) const;

  ServerContext context_;
  SessionTable& sessions_;
  ClientLeases& leases_;
  ServerCache& cache_;
  CallMonitor& monitor_;
  CallHandler call_handler_;
  /// By the client and the host of an EvictQuery.
  std::map<std::pair<ClientId, std::string>, TimePoint> eviction_ends_;
};

}  // namespace fieldlock
