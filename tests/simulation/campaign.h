#pragma once

#include <functional>

#include "simulation/simulation.h"

namespace fieldlock::simulation {

struct CampaignOptions {
  std::uint64_t first_seed = 1;
  std::uint64_t last_seed = 1;
  unsigned job_count = 1;
  SimulationOptions simulation;  ///< Its seed is unused.
};

struct CampaignResult {
  std::uint64_t seed_count = 0;
  std::map<std::uint64_t, std::string> failures;  ///< The first failure of each failed seed.
  std::vector<std::uint64_t> undecided_seeds;     ///< No failure, but the checker left a case undecided.
  std::map<std::uint64_t, std::uint64_t> digests;
  history::Report report;
  Counters::Map counters;
  std::int64_t duration_ms = 0;
};

using FailureObserver = std::function<void(std::uint64_t seed, const std::string& failure)>;

/// Runs each seed in a child process, so that an abort or an endless loop fails only that seed.
[[nodiscard]] CampaignResult run_campaign(const CampaignOptions& options,
                                          const FailureObserver& on_failure = {});

}  // namespace fieldlock::simulation
