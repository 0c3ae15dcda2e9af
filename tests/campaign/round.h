#pragma once

#include "campaign/fault_injector.h"
#include "history/checker.h"

namespace fieldlock::campaign {

inline constexpr std::string_view file_lock_workload_name = "file-locks";

[[nodiscard]] std::vector<std::string> list_workload_names();

struct RoundOptions {
  std::filesystem::path directory;  ///< Must not exist. The round leaves its evidence there.
  std::uint32_t server_count = 0;
  std::uint32_t base_port = 0;
  std::uint64_t seed = 0;
  std::string workload_name;
  std::vector<std::string> fault_names;
  std::uint32_t fault_seconds = 0;
  std::uint32_t jobs_per_second = 0;  ///< Of the open-loop workloads.
  std::uint32_t renamer_count = 0;
};

struct RoundResult {
  FaultCounts fault_counts;
  history::Report report;
  std::uint64_t acknowledged_mutation_count = 0;
  std::uint64_t lock_hold_count = 0;
  std::uint64_t lost_lock_count = 0;
  Duration longest_wait{};
  Duration recovery_duration{};       ///< From the end of the faults until all servers are up.
  std::vector<std::string> failures;  ///< Those that `report` does not hold.

  [[nodiscard]] history::Verdict get_verdict() const;
  void add_counts(const RoundResult& other);
};

/// Starts a new cluster, injects faults under load, heals it, checks the history and stops the cluster.
[[nodiscard]] RoundResult run_round(const RoundOptions& options);

}  // namespace fieldlock::campaign
