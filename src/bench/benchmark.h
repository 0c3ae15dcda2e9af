#pragma once

#include <array>
#include <expected>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "bench/audit.h"
#include "bench/resource_usage.h"
#include "bench/service.h"
#include "bench/statistics.h"
#include "bench/workload.h"

namespace fieldlock::bench {

struct RunOptions {
  bool is_recording_history = false;
  Duration totals_deadline = default_totals_deadline;
  std::function<void(std::string_view)> report_progress = [](std::string_view /*line*/) {};
};

struct GroupResult {
  std::array<Series, metric_names.size()> series;
  std::uint64_t offered_count = 0;
  double slowest_worker_share = 0;
  Duration longest_service_gap{};
  bool is_paced = false;

  [[nodiscard]] const Series& get_series(Metric metric) const {
    return series.at(std::to_underlying(metric));
  }
};

struct RunResult {
  std::string top_path;
  ClusterStatus status_before;  ///< Before the warm-up.
  std::optional<ClusterStatus> status_after;
  Duration idle_round_trip{};
  std::vector<GroupResult> groups;            ///< In the order of Workload::actors.
  std::vector<std::uint64_t> jobs_by_second;  ///< Of the first group.
  std::uint64_t directory_chmod_count = 0;    ///< Those of the warm-up included.
  ResourceUsage usage_at_start;
  ResourceUsage usage_at_end;
  AuditReport audit;
  std::uint64_t checked_count = 0;
  std::uint64_t violation_count = 0;
  std::vector<std::string> violations;
};

/// Sets up, runs and verifies `workload`. An error says why the run could not finish.
[[nodiscard]] std::expected<RunResult, std::string> run_benchmark(const Workload& workload, Service& service,
                                                                  const RunOptions& options);

}  // namespace fieldlock::bench
