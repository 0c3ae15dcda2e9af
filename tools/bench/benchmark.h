#pragma once

#include <expected>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "bench/audit.h"
#include "bench/coordinator.h"
#include "bench/history_service.h"
#include "bench/measurements.h"
#include "bench/mount_service.h"
#include "bench/service.h"
#include "bench/workload.h"

namespace fieldlock::bench {

struct RunOptions {
  /// Records the calls on the run's tree. The messages between processes bypass it.
  HistoryService* history = nullptr;
  /// Serves the group that has system_calls. Without it, that group calls the library like the others.
  MountService* mounts = nullptr;
  CoordinatorOptions coordination;
  /// Absent: the idle round trip. That of process 0 applies to all.
  std::optional<Duration> network_tail = Duration::zero();
  Duration totals_deadline = default_totals_deadline;
  std::function<void(std::string_view)> report_progress = [](std::string_view /*line*/) {};
};

/// In process 0, that of all processes. In the others, only their own Measurements.
struct RunResult : Measurements {
  std::string top_path;
  ClusterStatus status_before;  ///< Before the warm-up.
  std::optional<ClusterStatus> status_after;
  Duration idle_round_trip{};
  Duration network_tail{};
  std::uint64_t directory_chmod_count = 0;  ///< Those of the warm-up included.
  AuditReport audit;
};

/// Sets up, runs and verifies `workload`. An error says why the run could not finish.
[[nodiscard]] std::expected<RunResult, std::string> run_benchmark(const Workload& workload, Service& service,
                                                                  const RunOptions& options);

}  // namespace fieldlock::bench
