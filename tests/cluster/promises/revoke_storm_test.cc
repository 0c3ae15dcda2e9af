// S1: one chmod of a directory whose ownership many healthy, paused, cut-off and unresponsive clients cache.

#include <csignal>

#include "cluster/promises/holders.h"
#include "fieldlock/acl.h"

namespace fieldlock {
namespace {

constexpr std::uint32_t authority = 1;
constexpr std::uint32_t new_mode = 0751;

class RevokeStormTest : public ScenarioTest {
 protected:
  RevokeStormTest() {
    const Cluster direct =
        take_value(Cluster::open(cluster.get_client_config_path(), {.io_thread_count = 4}));
    for (std::size_t index = 0; index < select_size(40U, 4800U); ++index) {
      healthy_holders.push_back(take_value(direct.open_session()));
    }
    const Cluster relayed = take_value(Cluster::open(cluster.write_relayed_client_config(server_count)));
    for (std::size_t index = 0; index < stuck_count; ++index) {
      cut_off_holders.push_back(take_value(relayed.open_session()));
    }
  }

  void acquire_grants() {
    // Connecting one session after another would take longer than an idle session renews its lease.
    for (Client& client : healthy_holders) client.call_async(Stat{path, Groups::ownership}, {}, [](auto) {});
    for (Client& client : healthy_holders) cache_ownership(client, path);
    for (Client& client : cut_off_holders) cache_ownership(client, path);
    for (std::size_t session = 0; session < stuck_count; ++session) {
      call_until_cached(paused_holders, make_ownership_request(path, session));
    }
    remote_holder.acquire_grant(inode);
    local_holder.acquire_grant(inode);
  }

  void disable_holders() {
    pause_process(paused_holders);
    for (std::uint32_t server = 0; server < server_count; ++server) {
      cluster.get_relay().block_direction({server_count, server});
      cluster.get_relay().block_direction({server, server_count});
    }
  }

  /// Creates files in the directory until `chmod` ends, and returns the longest latency.
  Duration run_bystander(const std::future<TimePoint>& chmod) {
    Duration longest_latency{};
    for (int index = 0; is_pending(chmod); ++index) {
      const TimePoint start_time = BootClock::now();
      take_value(bystander.call(Create{{inode, std::to_string(index)}}));
      longest_latency = std::max(longest_latency, BootClock::now() - start_time);
    }
    return longest_latency;
  }

  void expect_no_stale_holder(TimePoint chmod_end_time) {
    for (Client& client : cut_off_holders) {
      EXPECT_EQ(get_result_status(client.stat(path, Groups::ownership, {.timeout = 1ms})), Status::retry);
    }
    paused_holders.send_signal(SIGCONT);
    for (std::size_t session = 0; session < stuck_count; ++session) {
      EXPECT_EQ(paused_holders.call(make_ownership_request(path, session)).at("mode"), new_mode);
    }
    for (Client& client : healthy_holders) ASSERT_EQ(read_mode(client, path), new_mode);
    const TimePoint grant_end_time =
        std::max(remote_holder.get_grant_end_time(), local_holder.get_grant_end_time());
    EXPECT_GE(chmod_end_time - grant_end_time, 0s);
    print_duration("chmod after the last unresponsive holder's expiry", chmod_end_time - grant_end_time);
    EXPECT_EQ(remote_holder.acquire_grant(inode), new_mode);
  }

  void run_storm(const std::function<void()>& during_chmod) {
    acquire_grants();
    disable_holders();
    const TimePoint start_time = BootClock::now();
    std::future<TimePoint> chmod = start_call(writer, change);
    during_chmod();
    print_duration("longest create in the directory meanwhile", run_bystander(chmod));
    const TimePoint end_time = chmod.get();
    print_duration("chmod", end_time - start_time);
    expect_no_stale_holder(end_time);
  }

  std::uint64_t count_revoked_grants() const {
    return read_counter("session.revoked_directory_ownership_grants");
  }

  const std::size_t stuck_count = select_size(5, 100);
  const std::string path = create_directory_on(authority);
  const InodeId inode = take_value(admin.stat(path, Groups::link)).attributes.inode;
  AnyRequest change = Chmod{inode, new_mode};
  Client writer = cluster.open_session(0);
  Client bystander = cluster.open_session(0);
  std::vector<Client> healthy_holders;
  std::vector<Client> cut_off_holders;
  BatchProcess paused_holders{cluster.get_client_config_path()};
  UnresponsiveHolder remote_holder{cluster.get_client_config_path(), authority + 1};
  UnresponsiveHolder local_holder{cluster.get_client_config_path(), authority};
};

TEST_F(RevokeStormTest, ChmodEndsAfterEveryGrant) {
  run_storm([] {});
  const std::uint64_t revoked_count = count_revoked_grants();
  fmt::print("measured: revoked grants: {}\n", revoked_count);
  EXPECT_GT(revoked_count, 0U);
}

TEST_F(RevokeStormTest, AnAclThatWithdrawsAccessEndsAfterEveryGrant) {
  change = SetAcl{inode, parse_acl("u::rwx,u:7:-,g::rx,o::x").value()};
  run_storm([] {});
  for (Client& client : healthy_holders)
    ASSERT_EQ(get_result_status(client.call(Access{path, 1}, {.credentials = {7, 7}})),
              Status::access_denied);
}

TEST_F(RevokeStormTest, ChmodEndsAfterEveryGrantDespiteACrashOfTheAuthority) {
  run_storm([&] {
    require_condition("the recall has begun", [&] { return count_revoked_grants() > 0; });
    cluster.kill_server(authority);
  });
}

TEST_F(RevokeStormTest, ChmodEndsAfterEveryGrantDespiteARestartOfTheAuthority) {
  run_storm([&] {
    require_condition("the recall has begun", [&] { return count_revoked_grants() > 0; });
    cluster.kill_server(authority);
    cluster.restart_server(authority);
  });
}

TEST_F(RevokeStormTest, ChmodEndsAfterEveryGrantWhileASessionWithManyGrantsExpires) {
  const std::size_t file_count = select_size(500, 50'000);
  const InodeId directory = take_value(admin.call(Mkdir{"/many", 0755, 64})).inode;
  const auto get_file = [&](std::size_t index) { return Location{directory, std::to_string(index)}; };
  call_concurrently(admin, file_count, [&](std::size_t index) { return Create{get_file(index)}; });
  // Each file gives a grant on its name and on four groups.
  Client large_holder =
      take_value(take_value(Cluster::open(cluster.write_relayed_client_config(server_count)))
                     .open_session({.max_cached_grant_count = 10 * file_count}));
  call_concurrently(large_holder, file_count, [&](std::size_t index) { return Stat{get_file(index)}; });
  cache_ownership(large_holder, path);
  std::uint64_t election_count = 0;
  run_storm([&] { election_count = read_counter("raft.election_started"); });
  fmt::print("measured: elections since the chmod began: {}\n",
             read_counter("raft.election_started") - election_count);
  EXPECT_EQ(get_result_status(large_holder.stat(path, Groups::ownership, {.timeout = 1ms})), Status::retry);
}

}  // namespace
}  // namespace fieldlock
