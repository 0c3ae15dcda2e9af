#include "cluster/monitoring/monitoring_fixture.h"
#include "common/config/authority_config.h"
#include "common/config/client_config.h"
#include "common/net/certificate_authority.h"

namespace fieldlock {
namespace {

class SessionsTest : public MonitoringTest {
 protected:
  [[nodiscard]] json find_session(pid_t pid) const {
    return find_object(run_json({"sessions"}).at("sessions"), "pid", pid);
  }
};

TEST_F(SessionsTest, EvictionNeverEndsAGrantEarly) {
  const InodeId inode = take_value(admin.call(Create{"/file"})).inode;
  UnresponsiveHolder holder{cluster.get_client_config_path(), 1};
  holder.acquire_grant(inode);
  // This holder does not describe its process.
  const json evicted = run_json({"sessions", "--evict", find_session(0).at("client")}).at("sessions").at(0);
  EXPECT_EQ(evicted.at("is_connected"), false);
  ASSERT_GT(evicted.at("lease_remaining_ms"), 0);

  take_value(admin.call(Chmod{inode, 0600}));
  EXPECT_GE(BootClock::now(), holder.get_grant_end_time());
  require_condition("the session ends with its lease", [&] { return find_session(0).is_null(); });
  wait_for_metric(1, "fieldlock_evictions_total", 1);
}

TEST_F(SessionsTest, AllServersRejectAnEvictedClientUntilTheBlockEnds) {
  BatchProcess client{cluster.get_client_config_path()};
  ASSERT_EQ(client.call({{"op", "create"}, {"path", "/a"}, {"session_server", 2}}).at("status"), "ok");
  const json session = find_session(client.get_pid());
  EXPECT_EQ(session.at("server"), 2);
  EXPECT_EQ(session.at("is_connected"), true);
  const std::string id = session.at("client");
  EXPECT_THAT(run_text({"sessions"}), HasSubstr(id));

  EXPECT_THAT(run_text({"sessions", "--evict", id}), HasSubstr("3600 s"));
  const json reply = client.call({{"op", "create"}, {"path", "/b"}, {"timeout_ms", 2000}});
  EXPECT_NE(reply.at("status"), "ok");
  EXPECT_THAT(reply.dump(), HasSubstr("evicted"));
  EXPECT_EQ(get_result_status(admin.stat("/b")), Status::not_found);

  std::ignore = run_text({"sessions", "--evict", id, "--block-seconds", "0"});
  EXPECT_EQ(client.call({{"op", "create"}, {"path", "/c"}}).at("status"), "ok");
}

TEST_F(SessionsTest, ARestartedServerStillRejectsAnEvictedClient) {
  BatchProcess client{cluster.get_client_config_path()};
  ASSERT_EQ(client.call({{"op", "create"}, {"path", "/a"}, {"session_server", 2}}).at("status"), "ok");
  std::ignore = run_text({"sessions", "--evict", find_session(client.get_pid()).at("client")});
  cluster.kill_server(2);
  cluster.restart_server(2);
  const json reply = client.call({{"op", "create"}, {"path", "/b"}, {"timeout_ms", 4000}});
  EXPECT_THAT(reply.dump(), HasSubstr("evicted"));
}

TEST_F(SessionsTest, AHostIsEvictedWithItsLaterClientsAndAdmittedAgain) {
  BatchProcess client{cluster.get_client_config_path()};
  ASSERT_EQ(client.call({{"op", "create"}, {"path", "/a"}}).at("status"), "ok");
  const std::string host = find_session(client.get_pid()).at("host");
  std::ignore = run_text({"sessions", "--evict-host", "another-host"});
  EXPECT_EQ(client.call({{"op", "create"}, {"path", "/b"}}).at("status"), "ok");

  std::ignore = run_text({"sessions", "--evict-host", host});
  BatchProcess later_client{cluster.get_client_config_path()};
  for (BatchProcess* process : {&client, &later_client})
    EXPECT_THAT(process->call({{"op", "create"}, {"path", "/c"}}).dump(), HasSubstr("evicted"));
  std::ignore = run_text({"sessions", "--evict-host", host, "--block-seconds", "0"});
  EXPECT_EQ(client.call({{"op", "create"}, {"path", "/c"}}).at("status"), "ok");
}

TEST_F(SessionsTest, GroupsTheSessionsOfAProcess) {
  Client other = take_value(take_value(Cluster::open(cluster.get_client_config_path())).open_session());
  for (Client* client : {&admin, &other}) take_value(client->stat("/"));
  const json processes = run_json({"sessions", "--by-process"}).at("processes");
  EXPECT_EQ(find_object(processes, "pid", ::getpid()).at("session_count"), 2);
}

TEST_F(SessionsTest, EvictionFailsIfAServerMissedIt) {
  EXPECT_THAT(cluster.run_cli({"sessions", "--evict", "12ab"}).standard_error,
              HasSubstr("16 hexadecimal digits"));
  cluster.kill_server(2);
  const CommandResult result = cluster.run_cli({"sessions", "--evict", "00000000000012ab"});
  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("did not answer: 2"));
}

TEST_F(SessionsTest, EveryMonitoringCommandNeedsAnAdminCertificate) {
  const auto authority = CertificateAuthority::load_authority(
      read_authority_config(cluster.get_cluster_directory() / "authority.toml").value().credentials);
  ClientConfig config = read_client_config(cluster.get_client_config_path()).value();
  config.credentials = authority.value()->issue_credentials({.role = Role::compute_node, .name = "worker"});
  const std::string config_path = cluster.get_temporary_directory() / "worker.toml";
  ASSERT_TRUE(write_client_config(config_path, config));
  for (std::vector<std::string> arguments : {std::vector<std::string>{"top"},
                                             {"locks", "/"},
                                             {"sessions"},
                                             {"sessions", "--evict", "00000000000012ab"},
                                             {"slow-operations"}}) {
    arguments.insert(arguments.end(), {"--config", config_path});
    const CommandResult result = cluster.run_cli(arguments);
    EXPECT_EQ(result.exit_code, 1) << arguments.front();
    EXPECT_THAT(result.standard_error, HasSubstr("needs an admin certificate")) << arguments.front();
  }
}

}  // namespace
}  // namespace fieldlock
