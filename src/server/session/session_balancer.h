#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "server/mesh/server_context.h"
#include "server/session/session_table.h"

namespace fieldlock {

struct BalancerOptions {
  /// A hot leader whose input waits less than this on average keeps its sessions.
  Duration min_delay = 300us;
  /// Short-lived sessions would only pay for a second handshake.
  Duration min_session_age = 100ms;
};

/// Moves sessions from a hot leader with one loop, or from a server with a long round trip, to servers with
/// less latency, and all sessions from a degraded server. See journal/session-balancing.md and
/// journal/cluster-latency.md.
class SessionBalancer {
 public:
  SessionBalancer(ServerContext context, SessionTable& sessions, const BalancerOptions& options,
                  std::function<bool(ServerId)> is_hot_leader)
      : context_(context), sessions_(sessions), options_(options), is_hot_leader_(std::move(is_hot_leader)) {}

  /// Called for each call, so a session is redirected with a probability in proportion to its load.
  void record_call(Session& session) {
    if (context_.scheduler.get_time() >= period_end_) start_period();
    if (remaining_redirect_count_ > 0) redirect_session(session);
  }
  /// A degraded server also redirects the sessions that only read their caches, because writes wait for
  /// their revokes.
  void record_renewal(Session& session) {
    if (get_own_degradation() != Degradation::none) record_call(session);
  }
  /// Redirects every open session of this degraded server. Returns false if there is none, or no target.
  bool redirect_all_sessions();

 private:
  [[nodiscard]] Degradation get_own_degradation() const {
    return context_.mesh.get_degradation(context_.mesh.get_self().server);
  }
  void start_period();
  void update_mean_delays();
  [[nodiscard]] Duration get_latency(ServerId server) const {
    return mean_latencies_[std::to_underlying(server)];
  }
  /// Sets `targets_` to the other active, healthy servers that were heard recently and satisfy `is_selected`.
  void select_targets(const std::function<bool(ServerId)>& is_selected);
  [[nodiscard]] bool relieves_hot_leader(ServerId server) const;
  /// Redirects to the faster half of the servers, at a rate in proportion to the excess over their median.
  void balance_latency();
  void redirect_session(Session& session);

  ServerContext context_;
  SessionTable& sessions_;
  BalancerOptions options_;
  std::function<bool(ServerId)> is_hot_leader_;
  TimePoint period_end_ = TimePoint::min();
  double redirect_credit_ = 0;            ///< The fraction of a redirect that balance_latency has not used.
  std::vector<Duration> mean_delays_;     ///< Indexed by ServerId.
  std::vector<Duration> mean_latencies_;  ///< Indexed by ServerId: what its links and loops add to a call.
  std::vector<ServerId> targets_;
  std::size_t remaining_redirect_count_ = 0;
};

}  // namespace fieldlock
