#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "server/replication/peer_directory.h"
#include "server/replication/replication_metrics.h"
#include "server/replication/shard_replica.h"
#include "server/storage/store.h"

namespace fieldlock {

/// The mean latencies of the last few periods.
class LatencyWindow {
 public:
  static constexpr std::size_t period_count = 5;

  void add_sample(Duration latency);
  void end_period();
  /// Returns the mean of the periods that have samples.
  [[nodiscard]] std::optional<Duration> find_mean() const;
  [[nodiscard]] std::size_t count_periods_above(Duration limit) const;

 private:
  std::array<std::optional<Duration>, period_count> means_;  ///< The latest is last.
  Duration sum_{};
  std::int64_t sample_count_ = 0;
};

/// Judges whether each peer is much slower than the others, and degrades this server while most of its peers
/// find it slow. A slow server cannot judge itself: from its side, all its peers are late.
/// docs/design/slow-servers.md describes the rules.
class HealthMonitor {
 public:
  HealthMonitor(ReplicaEnvironment& environment, const PeerDirectory& peers, Store& store);

  /// Called once in each heartbeat interval.
  void tick();
  void handle_report(ServerId server, const HealthReport& report);
  [[nodiscard]] HealthReport make_report(ServerId receiver);

  void set_demoted(bool is_demoted);
  void set_store_access(StoreAccess access) { store_access_ = access; }
  [[nodiscard]] bool has_peer_without_store() const;
  void begin_stop();
  void add_metrics(ReplicationMetrics& metrics) const;

 private:
  struct ServerHealth {
    LatencyWindow round_trips;  ///< Empty for this server.
    LatencyWindow reads;
    LatencyWindow active_reads;  ///< Without the intervals in which it read nothing.
    LatencyWindow syncs;
    /// The least difference of a report's `send_time` and its arrival, until it is echoed.
    std::optional<Duration> clock_offset;
    HealthReport report;                      ///< The latest.
    Degradation verdict = Degradation::none;  ///< This server's opinion of it.

    void add_disk_sample(Duration read_latency, Duration sync_age);
  };

  [[nodiscard]] TimePoint get_time() const { return environment_.context.scheduler.get_time(); }
  [[nodiscard]] bool is_heard_peer(ServerId server) const {
    return server != self_ && peers_.is_heard(server);
  }
  void end_period();
  [[nodiscard]] Degradation judge_server(ServerId server) const;
  /// Returns the median of `window` among the running servers other than `excluded` with at least `min_load`.
  [[nodiscard]] std::optional<Duration> find_median(LatencyWindow ServerHealth::* window, ServerId excluded,
                                                    std::uint64_t min_load = 0) const;
  /// Returns Degradation::none unless most peers that are heard find this server slow.
  [[nodiscard]] Degradation get_majority_verdict() const;
  /// Returns whether failure_tolerance peers are degraded. With `must_precede`, only those count that stay
  /// degraded in preference to this server.
  [[nodiscard]] bool is_limit_reached(bool must_precede) const;
  void update_slowness();
  void publish_degradation();

  ReplicaEnvironment& environment_;
  const HealthOptions& options_;
  const PeerDirectory& peers_;
  Store& store_;
  ServerId self_;
  std::map<ServerId, ServerHealth> servers_;  ///< With this one.
  TimePoint period_end_;
  Duration read_latency_{};
  Degradation slowness_ = Degradation::none;  ///< It lasts through the probation.
  StoreAccess store_access_ = StoreAccess::unknown;
  bool is_awaiting_degradation_ = false;
  bool is_demoted_ = false;
  bool is_stopping_ = false;
  Duration probation_{};
  TimePoint slow_time_ = TimePoint::min();  ///< When this server was last both degraded and found slow.
};

}  // namespace fieldlock
