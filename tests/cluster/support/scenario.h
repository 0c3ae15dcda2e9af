#pragma once

#include <gtest/gtest.h>

#include <future>

#include "cluster/support/take_value.h"
#include "cluster/support/test_cluster.h"

namespace fieldlock {

/// Returns whether FIELDLOCK_FULL_SIZE is set, which selects 16 servers, default settings and full loads.
[[nodiscard]] bool is_full_size();

template <class Value>
[[nodiscard]] Value select_size(Value small, Value full) {
  return is_full_size() ? full : small;
}

/// Tests assert order and lower bounds. They print durations, which depend on the machine.
void print_duration(std::string_view description, Duration duration);

/// Throws std::runtime_error if `condition` is still false after wait_until's timeout.
void require_condition(std::string_view description, const std::function<bool()>& condition);

template <class Value>
[[nodiscard]] Status get_result_status(const Result<Value>& result) {
  return result ? Status::ok : result.error().status;
}

/// Calls `client` on another thread. The future holds the end time, or throws if the call failed.
[[nodiscard]] std::future<TimePoint> start_call(Client& client, AnyRequest request);
[[nodiscard]] bool is_pending(const std::future<TimePoint>& call);

/// Sends make_request(0) to make_request(count - 1), many at a time. Throws if one fails.
void call_concurrently(Client& client, std::size_t count,
                       const std::function<AnyRequest(std::size_t)>& make_request);

[[nodiscard]] std::uint32_t read_mode(Client& client, const Location& location);

/// A cluster of 3 servers, or 16 at full size, for tests of the promises.
class ScenarioTest : public ::testing::Test {
 protected:
  /// A lease that even a slow machine does not exhaust while a test checks what happens within one lease.
  static constexpr std::uint32_t long_lease_ms = 6000;

  explicit ScenarioTest(TestClusterOptions options = {});

  /// Creates a directory under "/" whose authority is `server`, and returns its path.
  std::string create_directory_on(std::uint32_t server);
  [[nodiscard]] std::uint32_t locate_authority(const Location& location);
  [[nodiscard]] static std::vector<std::uint32_t> list_servers(std::uint32_t begin, std::uint32_t end);

  /// Returns the sum of a counter over the running servers, or its value on `server`.
  [[nodiscard]] std::uint64_t read_counter(std::string_view name,
                                           std::optional<std::uint32_t> server = {}) const;

  /// Checks the statistics and totals of `directory`, which holds only files, against a listing. Returns the
  /// number of files.
  std::uint64_t recount_directory(const Location& directory);

  TestCluster cluster;
  const std::uint32_t server_count = cluster.get_server_count();
  const std::uint32_t failure_tolerance = cluster.get_status().failure_tolerance;
  const Duration lease = cluster.get_status().lease_ms * 1ms;
  Client admin = cluster.open_session();

 private:
  std::uint32_t directory_count_ = 0;
};

}  // namespace fieldlock
