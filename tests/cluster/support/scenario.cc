#include "cluster/support/scenario.h"

#include <algorithm>
#include <cstdlib>
#include <numeric>

namespace fieldlock {
namespace {

TestClusterOptions apply_size(TestClusterOptions options) {
  return is_full_size()
             ? TestClusterOptions{.server_count = default_server_count, .is_relayed = options.is_relayed}
             : options;
}

}  // namespace

bool is_full_size() { return std::getenv("FIELDLOCK_FULL_SIZE") != nullptr; }

void print_duration(std::string_view description, Duration duration) {
  fmt::print("measured: {}: {:.1f} ms\n", description,
             std::chrono::duration<double, std::milli>{duration}.count());
}

void require_condition(std::string_view description, const std::function<bool()>& condition) {
  if (!wait_until(condition)) throw std::runtime_error(fmt::format("timeout waiting until {}", description));
}

std::future<TimePoint> start_call(Client& client, AnyRequest request) {
  return std::async(std::launch::async, [&client, request = std::move(request)] {
    take_value(client.execute(request, {.timeout = 90s}));
    return BootClock::now();
  });
}

bool is_pending(const std::future<TimePoint>& call) {
  return call.wait_for(0s) == std::future_status::timeout;
}

void call_concurrently(Client& client, std::size_t count,
                       const std::function<AnyRequest(std::size_t)>& make_request) {
  constexpr std::size_t batch_size = 500;
  for (std::size_t begin = 0; begin < count; begin += batch_size) {
    std::vector<std::future<Result<AnyReply>>> results;
    for (std::size_t index = begin; index < std::min(count, begin + batch_size); ++index) {
      std::promise<Result<AnyReply>> promise;
      results.push_back(promise.get_future());
      client.execute_async(make_request(index), {},
                           [promise = std::move(promise)](Result<AnyReply> result) mutable {
                             promise.set_value(std::move(result));
                           });
    }
    for (auto& result : results) take_value(result.get());
  }
}

std::uint32_t read_mode(Client& client, const Location& location) {
  return take_value(client.stat(location, Groups::ownership)).attributes.ownership->mode;
}

ScenarioTest::ScenarioTest(TestClusterOptions options) : cluster(apply_size(options)) {
  // This also waits out the lease that a new server assumes its predecessor to have issued.
  take_value(admin.call(Chmod{"/", 0777}));
}

std::string ScenarioTest::create_directory_on(std::uint32_t server) {
  std::string path;
  require_condition("a new directory is on the requested server", [&] {
    path = fmt::format("/directory-{}", directory_count_++);
    return locate_authority(take_value(admin.call(Mkdir{path, 0777})).inode) == server;
  });
  return path;
}

std::uint32_t ScenarioTest::locate_authority(const Location& location) {
  return take_value(admin.call(Locate{location})).server;
}

std::vector<std::uint32_t> ScenarioTest::list_servers(std::uint32_t begin, std::uint32_t end) {
  std::vector<std::uint32_t> servers(end - begin);
  std::iota(servers.begin(), servers.end(), begin);
  return servers;
}

std::uint64_t ScenarioTest::read_counter(std::string_view name, std::optional<std::uint32_t> server) const {
  // A server with a stalled loop drops the request, and its counters would then count as 0.
  std::vector<ServerReport> reports;
  require_condition("each running server reports its counters", [&] {
    reports = take_value(cluster.open_cluster().get_status(30s)).servers;
    return std::ranges::none_of(reports, [&](const ServerReport& report) {
      return server.value_or(report.id) == report.id && report.build_version.empty() &&
             cluster.is_running(report.id);
    });
  });
  std::uint64_t sum = 0;
  for (const ServerReport& report : reports) {
    for (const auto& [counter_name, value] : report.counters) {
      if (counter_name == name && server.value_or(report.id) == report.id) sum += value;
    }
  }
  return sum;
}

std::uint64_t ScenarioTest::recount_directory(const Location& directory) {
  RecursiveTotals expected;
  for (std::optional<std::string> cursor = ""; cursor;) {
    const ListReply page = take_value(admin.call(List{directory, *cursor, 1000, Groups::size}));
    expected.file_count += page.entries.size();
    for (const DirectoryEntry& entry : page.entries) expected.byte_count += entry.attributes.size->size;
    cursor = page.cursor;
  }
  const DirstatGroup statistics = *take_value(admin.stat(directory, Groups::dirstat)).attributes.dirstat;
  EXPECT_EQ(statistics.file_count, expected.file_count);
  EXPECT_EQ(statistics.byte_count, expected.byte_count);
  EXPECT_TRUE(wait_until([&] { return take_value(admin.call(Totals{directory})).totals == expected; }));
  return expected.file_count;
}

}  // namespace fieldlock
