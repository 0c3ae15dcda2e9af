#pragma once

#include <ctime>
#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "common/metrics/http_server.h"
#include "server/maintenance/inspection/inspector.h"

namespace fieldlock {

struct LoopClock {
  std::string loop_name;
  clockid_t clock{};
  Duration cpu_time{};  ///< At the latest snapshot.
};

/// Serves /metrics, /livez and /readyz from snapshots that the peer loop publishes. A request therefore
/// costs that loop nothing, and is answered even if a loop hangs.
class MetricsService {
 public:
  /// Passes the metrics to its argument once every loop has answered.
  using Collector = std::function<void(std::move_only_function<void(NodeMetrics)>)>;

  /// Until the first snapshot, the server is live and not ready.
  MetricsService(Descriptor listening_socket, std::filesystem::path data_directory);

  /// Publishes periodically on the thread of `scheduler`, as long as the result exists.
  [[nodiscard]] std::unique_ptr<Timer> start_publishing(Scheduler& scheduler, Collector collect_metrics,
                                                        std::vector<LoopClock> loop_clocks);

 private:
  struct Snapshot {
    TimePoint time;
    NodeMetrics node;
    std::vector<LoopClock> loop_clocks;
    Duration peak_cpu_time{};
    LatencyHistogram loop_delays;
  };

  void request_snapshot(Scheduler& scheduler, Timer& timer);
  void publish_snapshot(Scheduler& scheduler, Timer& timer, NodeMetrics metrics);
  [[nodiscard]] HttpResponse handle_request(std::string_view path) const;
  [[nodiscard]] std::string format_metrics(const Snapshot* snapshot) const;

  std::filesystem::path data_directory_;
  std::int64_t start_time_ns_ = read_wall_time_ns();
  Collector collect_metrics_;
  std::vector<LoopClock> loop_clocks_;
  Duration peak_cpu_time_{};  ///< The sum, over all intervals between snapshots, of the busiest loop's time.
  Duration timer_lateness_{};
  LatencyHistogram loop_delays_;
  mutable std::mutex mutex_;
  std::shared_ptr<const Snapshot> snapshot_;  ///< Guarded by mutex_.
  HttpServer server_;
};

}  // namespace fieldlock
