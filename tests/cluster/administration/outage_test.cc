// What the administrative commands report and do while servers are dead, stalled or full.

#include <gmock/gmock.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include "cluster/support/scenario.h"
#include "common/net/address.h"

namespace fieldlock {
namespace {

using testing::HasSubstr;
using testing::Not;

std::string wait_for_status_text(const TestCluster& cluster, const std::string& expected_text) {
  std::string text;
  require_condition(expected_text, [&] {
    text = cluster.run_cli({"cluster", "status"}).standard_output;
    return text.contains(expected_text);
  });
  return text;
}

TEST(DeclareLostTest, IsNeitherRecommendedNorAcceptedWithoutAQuorum) {
  const TestCluster cluster;
  cluster.kill_servers({0, 2});
  EXPECT_THAT(wait_for_status_text(cluster, "waiting for these servers: 0 2"),
              Not(HasSubstr("declare-lost")));
  const CommandResult result = cluster.run_cli({"cluster", "declare-lost", "0", "2"});
  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("32 of 32 shards have no quorum"));
}

TEST(DeclareLostTest, FailsIfAMinorityHeldTheQuorumOfSomeShards) {
  const TestCluster cluster{{.server_count = 5, .failure_tolerance = 1}};
  cluster.kill_servers({0, 1});
  const CommandResult result = cluster.run_cli({"cluster", "declare-lost", "0", "1"});
  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("shards have no quorum"));
  EXPECT_TRUE(wait_until([&] {
    const ClusterStatus status = cluster.get_status();
    return status.get_serving_shard_count() + status.shard_count_without_quorum == status.shard_count;
  }));
}

TEST(DeclareLostTest, SucceedsOnlyOnceEveryAwaitedServerIsDeclared) {
  const TestCluster cluster{{.server_count = 5}};
  cluster.kill_servers({0, 1, 2, 3, 4});
  for (const std::uint32_t server : {2, 3, 4}) cluster.restart_server(server);
  wait_for_status_text(cluster, "declare-lost 0 1\n");
  EXPECT_THAT(cluster.run_cli({"cluster", "declare-lost", "0"}).standard_error,
              HasSubstr("still waits for these servers: 1"));
  EXPECT_EQ(cluster.run_cli({"cluster", "declare-lost", "1"}).exit_code, 0);
  EXPECT_TRUE(cluster.open_session().call(Create{"/file"}));
}

TEST(DeclareLostTest, IsNotRecommendedForAStalledServer) {
  const TestCluster cluster;
  cluster.pause_server(0);
  cluster.kill_servers({1, 2});
  for (const std::uint32_t server : {1, 2}) cluster.restart_server(server);
  const std::string text = wait_for_status_text(cluster, "waiting for these servers: 0\n");
  cluster.resume_server(0);
  EXPECT_THAT(text, HasSubstr("but do not answer): 0"));
  EXPECT_THAT(text, Not(HasSubstr("declare-lost")));
}

TEST(MembershipOutageTest, DrainOutlastsAnOutageThatClusterStartEnds) {
  const TestCluster cluster{{.server_count = 4}};
  cluster.kill_servers({0, 1, 2});
  ChildProcess drain{{get_executable_path("fieldlock"), "cluster", "drain", "3", "--directory",
                      cluster.get_cluster_directory()}};
  ASSERT_FALSE(drain.wait_for_error_output("fieldlock", 500ms));
  cluster.kill_server(3);
  ASSERT_FALSE(drain.wait_for_error_output("fieldlock", 1s));
  EXPECT_EQ(cluster.run_cli({"cluster", "start", "--directory", cluster.get_cluster_directory()}).exit_code,
            0);
  const CommandResult result = drain.wait_for_exit();
  EXPECT_EQ(result.exit_code, 0) << result.standard_error;
  EXPECT_EQ(cluster.get_status().servers.at(3).state, ServerState::drained);
}

TEST(DescriptorLimitTest, AFullServerIsUpAndRefusesOnlyNewSessions) {
  constexpr rlim_t descriptor_limit = 256;
  const TestCluster cluster{{.server_count = 1}};
  const rlimit limit{descriptor_limit, descriptor_limit};
  ASSERT_EQ(prlimit(cluster.get_server_pid(0), RLIMIT_NOFILE, &limit, nullptr), 0);
  const SocketAddress address = resolve_address({"127.0.0.1", cluster.get_base_port()}).value();
  std::vector<Descriptor> idle_sockets;
  while (idle_sockets.size() < descriptor_limit) {
    const Descriptor& idle_socket = idle_sockets.emplace_back(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    ASSERT_EQ(connect(idle_socket.get(), address.get(), address.length), 0);
  }
  EXPECT_THAT(wait_for_status_text(cluster, "descriptor limit (ulimit -Hn): 0"), HasSubstr(" up "));
  EXPECT_EQ(cluster.run_cli({"sessions"}).exit_code, 0);
  Client client = cluster.open_session();
  const Result<StatReply> refused = client.stat("/", Groups::all, {.timeout = 2s});
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, HasSubstr("descriptor limit"));
  idle_sockets.clear();
  EXPECT_TRUE(client.stat("/"));
}

TEST(EvictionTest, ACallFailsWithoutWaitingForItsTimeout) {
  const TestCluster cluster;
  Client client = cluster.open_session(0);
  take_value(client.call(Create{"/file"}));
  cluster.kill_server(2);
  const Cluster administration = cluster.open_cluster();
  const auto sessions = take_value(administration.list_sessions());
  for (const SessionReport& session : sessions.value)
    take_value(administration.evict_client(session.client.id, 1h));
  const Result<TotalsReply> result = client.call(Totals{"/"});
  ASSERT_EQ(get_result_status(result), Status::access_denied);
  EXPECT_THAT(result.error().message, HasSubstr("evicted"));
}

}  // namespace
}  // namespace fieldlock
