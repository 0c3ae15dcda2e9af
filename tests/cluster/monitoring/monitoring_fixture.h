#pragma once

#include <gmock/gmock.h>

#include <regex>

#include "cluster/promises/holders.h"

namespace fieldlock {

using nlohmann::json;
using testing::HasSubstr;
using testing::Not;

/// The lease is long, so that a blocked write can be inspected on a slow machine.
class MonitoringTest : public ScenarioTest {
 protected:
  explicit MonitoringTest(const TestClusterOptions& options = {.lease_ms = long_lease_ms})
      : ScenarioTest(options) {}

  [[nodiscard]] std::string run_text(const std::vector<std::string>& arguments) const {
    const CommandResult result = cluster.run_cli(arguments);
    EXPECT_EQ(result.exit_code, 0) << testing::PrintToString(arguments) << ": " << result.standard_error;
    return result.standard_output;
  }

  [[nodiscard]] json run_json(std::vector<std::string> arguments) const {
    arguments.emplace_back("--json");
    return json::parse(run_text(arguments));
  }

  /// Returns the first object whose `key` has `value`, or null.
  static json find_object(const json& objects, const std::string& key, const json& value) {
    for (const json& object : objects) {
      if (object.contains(key) && object.at(key) == value) return object;
    }
    return {};
  }

  [[nodiscard]] std::uint32_t get_metrics_port(std::uint32_t server) const {
    return cluster.get_base_port() + (3 * server) + 2;
  }

  /// Returns the body, followed by the status code.
  [[nodiscard]] std::string fetch_path(std::uint32_t server, const std::string& path,
                                       const std::string& method = "GET") const {
    return ChildProcess{{"/usr/bin/curl", "--silent", "--noproxy", "*", "--request", method, "--write-out",
                         "%{http_code}",
                         fmt::format("http://127.0.0.1:{}{}", get_metrics_port(server), path)}}
        .wait_for_exit()
        .standard_output;
  }

  /// Returns -1 if the series does not exist.
  [[nodiscard]] double read_metric(std::uint32_t server, const std::string& series) const {
    const std::string text = fetch_path(server, "/metrics");
    const std::size_t position = text.find("\n" + series + " ");
    return position == std::string::npos ? -1 : std::stod(text.substr(position + series.size() + 2));
  }

  void wait_for_metric(std::uint32_t server, const std::string& series, double value) const {
    EXPECT_TRUE(wait_until([&] { return read_metric(server, series) == value; }))
        << series << " is " << read_metric(server, series) << "; expected " << value;
  }
};

}  // namespace fieldlock
