#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "bench/statistics.h"

namespace fieldlock::bench {

struct GroupResult {
  std::vector<Series> series;  ///< By Metric.
  std::uint64_t offered_count = 0;
  std::uint64_t least_job_count = 0;  ///< Of any worker.
  Duration longest_service_gap{};
  bool is_paced = false;

  [[nodiscard]] const Series& get_series(Metric metric) const {
    return series.at(std::to_underlying(metric));
  }
  [[nodiscard]] double get_completed_share() const {
    if (offered_count == 0) return 1;
    return static_cast<double>(get_series(Metric::job).started_in_window_count) /
           static_cast<double>(offered_count);
  }
};

/// What one process and its machine used during the window.
struct ProcessUsage {
  std::size_t core_count = 0;
  Duration process_cpu_time{};
  Duration machine_cpu_time{};
  std::uint64_t peak_resident_kib = 0;
  Duration stolen_cpu_time{};
};

/// The results of the jobs of one or more processes.
struct Measurements {
  std::vector<GroupResult> groups;            ///< In the order of Workload::actors.
  std::vector<std::uint64_t> jobs_by_second;  ///< Of the first group.
  std::vector<ProcessUsage> processes;
  Histogram clock_uncertainties;  ///< One sample for each call in the history.
  std::uint64_t checked_count = 0;
  std::uint64_t compared_file_count = 0;  ///< Files whose contents were read through a mount.
  std::uint64_t violation_count = 0;
  std::vector<std::string> violations;

  /// Adds the results of other processes of the same run.
  void merge(const Measurements& other);
};

}  // namespace fieldlock::bench
