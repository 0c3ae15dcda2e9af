#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "cluster/support/test_cluster.h"

namespace fieldlock {

/// Runs subcommands against a new cluster, as root whoever runs the test.
class CommandFixture : public testing::Test {
 protected:
  [[nodiscard]] CommandResult run_as(std::uint32_t uid, std::vector<std::string> arguments) const {
    const std::string id = std::to_string(uid);
    arguments.insert(arguments.begin() + 1, {"--uid", id, "--gid", id});
    return cluster_.run_cli(std::move(arguments));
  }

  /// Returns the standard output.
  std::string expect_success(const std::vector<std::string>& arguments) const {
    const CommandResult result = run_as(0, arguments);
    EXPECT_EQ(result.exit_code, 0) << testing::PrintToString(arguments) << ": " << result.standard_error;
    return result.standard_output;
  }

  void expect_failure(const std::vector<std::string>& arguments, const std::string& message) const {
    const CommandResult result = run_as(0, arguments);
    EXPECT_EQ(result.exit_code, 1) << testing::PrintToString(arguments);
    EXPECT_THAT(result.standard_error, testing::HasSubstr(message));
  }

  [[nodiscard]] nlohmann::json run_json(std::vector<std::string> arguments) const {
    arguments.emplace_back("--json");
    return nlohmann::json::parse(run_as(0, std::move(arguments)).standard_output);
  }

  TestCluster cluster_;
};

}  // namespace fieldlock
