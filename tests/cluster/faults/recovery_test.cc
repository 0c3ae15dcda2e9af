// P1: recovery when the servers that could prove a disk current are missing.

#include <gmock/gmock.h>

#include "cluster/support/scenario.h"

namespace fieldlock {
namespace {

using ::testing::AnyOf;
using Servers = std::vector<std::uint32_t>;

class RecoveryTest : public ScenarioTest {
 protected:
  RecoveryTest() : ScenarioTest({.is_relayed = true}) { take_value(admin.call(Mkdir{"/data", 0755, 64})); }

  static std::string get_path(std::size_t index) { return fmt::format("/data/{}", index); }

  void create_files() {
    call_concurrently(admin, file_count, [](std::size_t index) { return Create{get_path(index)}; });
  }

  void change_links(const Servers& left, const Servers& right, void (Relay::*change)(Relay::Direction)) {
    for (const std::uint32_t first : left) {
      for (const std::uint32_t second : right) {
        (cluster.get_relay().*change)({first, second});
        (cluster.get_relay().*change)({second, first});
      }
    }
  }

  /// Returns when `isolated` have closed their connections, so the relay can deliver nothing of them later.
  void isolate_servers(const Servers& isolated, const Servers& others) {
    std::vector<std::size_t> log_offsets;
    for (const std::uint32_t server : isolated) log_offsets.push_back(cluster.read_server_log(server).size());
    change_links(isolated, others, &Relay::block_direction);
    for (std::size_t index = 0; index < isolated.size(); ++index) {
      for (const std::uint32_t other : others) {
        require_condition("a silent connection closes", [&] {
          return cluster.read_server_log(isolated[index])
              .substr(log_offsets[index])
              .contains(fmt::format("disconnected from server {}:", other));
        });
      }
    }
  }

  const std::size_t file_count = select_size(100, 10'000);
};

TEST_F(RecoveryTest, StatusNamesAServerThatNeverReturnsAndDeclareLostRestoresService) {
  constexpr std::uint32_t lost_server = 0;
  create_files();
  cluster.kill_servers(list_servers(0, server_count));
  for (const std::uint32_t server : list_servers(1, server_count)) cluster.restart_server(server);
  require_condition("status names only the lost server", [&] {
    return cluster.run_cli({"cluster", "status"})
        .standard_output.contains("fieldlock cluster declare-lost 0\n");
  });
  EXPECT_EQ(get_result_status(cluster.open_session(1).stat("/data", Groups::all, {.timeout = 2s})),
            Status::retry);

  const TimePoint start_time = BootClock::now();
  const CommandResult result = cluster.run_cli({"cluster", "declare-lost", std::to_string(lost_server)});
  ASSERT_EQ(result.exit_code, 0) << result.standard_error;
  take_value(admin.stat("/data"));
  print_duration("from declare-lost until service", BootClock::now() - start_time);
  take_value(admin.call(Create{get_path(file_count)}));
  EXPECT_EQ(recount_directory("/data"), file_count + 1);

  cluster.wipe_server(lost_server);
  cluster.start_all_servers();
  EXPECT_EQ(recount_directory("/data"), file_count + 1);
}

TEST_F(RecoveryTest, OldDisksLoseNothingWhileTheOnlyCurrentCopiesAreUnreachable) {
  const Servers lagging = list_servers(0, failure_tolerance);
  const Servers rolled_back = list_servers(failure_tolerance, 2 * failure_tolerance);
  const Servers current = list_servers(2 * failure_tolerance, server_count);
  cluster.kill_servers(rolled_back);
  for (const std::uint32_t server : rolled_back) cluster.save_data_copy(server);
  cluster.start_all_servers();
  isolate_servers(lagging, list_servers(failure_tolerance, server_count));
  create_files();

  // The lagging and the rolled-back servers now form a majority in which nobody has the files.
  cluster.kill_servers(rolled_back);
  change_links(rolled_back, current, &Relay::block_direction);
  change_links(lagging, rolled_back, &Relay::unblock_direction);
  for (const std::uint32_t server : rolled_back) {
    cluster.restore_data_copy(server);
    cluster.restart_server(server);
  }
  Client client = cluster.open_session(lagging.front());
  EXPECT_THAT(get_result_status(client.stat(get_path(0), Groups::all, {.timeout = 4s})),
              AnyOf(Status::retry, Status::ok));
  EXPECT_THAT(get_result_status(client.call(Create{get_path(1)}, {.timeout = 2s})),
              AnyOf(Status::retry, Status::unknown, Status::exists));
  const ClusterStatus status = cluster.get_status();
  for (const std::uint32_t server : rolled_back) EXPECT_NE(status.servers[server].state, ServerState::up);

  change_links(list_servers(0, 2 * failure_tolerance), current, &Relay::unblock_direction);
  const TimePoint start_time = BootClock::now();
  require_condition("all servers are up", [&] { return cluster.is_healthy(); });
  print_duration("from the end of the partition until all servers are up", BootClock::now() - start_time);
  EXPECT_EQ(recount_directory("/data"), file_count);
}

TEST_F(RecoveryTest, AServerThatSendsButCannotReceiveLosesItsShards) {
  const std::uint32_t authority = locate_authority("/data");
  for (std::uint32_t server = 0; server < server_count; ++server)
    cluster.get_relay().block_direction({server, authority});
  const TimePoint start_time = BootClock::now();
  take_value(admin.call(Create{get_path(0)}));
  take_value(admin.call(SetXattr{"/data", "user.key", "value"}));
  print_duration("create and set_xattr", BootClock::now() - start_time);
  EXPECT_EQ(take_value(cluster.open_session(authority).call(GetXattr{"/data", "user.key"})).value, "value");
  EXPECT_EQ(recount_directory("/data"), 1U);
}

}  // namespace
}  // namespace fieldlock
