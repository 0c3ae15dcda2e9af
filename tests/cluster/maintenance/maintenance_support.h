#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "cluster/support/scenario.h"

namespace fieldlock {

/// Runs a subcommand with --json, and returns its report.
inline nlohmann::json run_report(const TestCluster& cluster, std::vector<std::string> arguments,
                                 int expected_exit_code = 0) {
  arguments.emplace_back("--json");
  const CommandResult result = cluster.run_cli(std::move(arguments));
  EXPECT_EQ(result.exit_code, expected_exit_code) << result.standard_error << result.standard_output;
  return nlohmann::json::parse(result.standard_output);
}

/// Repeats the scrub while a replica is behind, as one may be on a loaded machine.
inline nlohmann::json run_complete_scrub(const TestCluster& cluster) {
  nlohmann::json report;
  require_condition("a scrub compares all replicas", [&] {
    const CommandResult result = cluster.run_cli({"scrub", "--json"});
    if (result.standard_output.empty()) throw std::runtime_error{result.standard_error};
    report = nlohmann::json::parse(result.standard_output);
    const bool is_complete = report.at("skipped_replica_count") == 0;
    const int clean_exit_code = is_complete ? 0 : 3;
    EXPECT_EQ(result.exit_code, report.at("problems").empty() ? clean_exit_code : 4);
    return is_complete;
  });
  return report;
}

/// Waits until all totals are reported. Every scrub meanwhile must be clean.
inline nlohmann::json wait_for_clean_tree(const TestCluster& cluster) {
  nlohmann::json report;
  require_condition("all totals are reported", [&] {
    report = run_complete_scrub(cluster);
    EXPECT_THAT(report.at("problems"), testing::IsEmpty());
    return report.at("unreported_part_count") == 0;
  });
  return report;
}

}  // namespace fieldlock
