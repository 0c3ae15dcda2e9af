#include <gmock/gmock.h>
#include <sys/stat.h>

#include <csignal>
#include <fstream>

#include "cli/cluster/certificates.h"
#include "cli/cluster/cluster_files.h"
#include "cluster/support/scenario.h"
#include "common/config/files.h"

namespace fieldlock {
namespace {

using ::testing::HasSubstr;

class IdentityTest : public ::testing::Test {
 protected:
  IdentityTest() { take_value(admin.call(Mkdir{"/shared", 0777})); }

  CommandResult run_command(std::vector<std::string> arguments) const {
    arguments.insert(arguments.begin(), "certificate");
    arguments.insert(arguments.end(), {"--directory", cluster.get_cluster_directory().string()});
    return cluster.run_cli(std::move(arguments));
  }

  [[nodiscard]] std::filesystem::path get_config_path(const std::string& name) const {
    return cluster.get_temporary_directory() / (name + ".toml");
  }

  CommandResult issue_certificate(const std::string& name, std::vector<std::string> arguments) const {
    arguments.insert(arguments.begin(),
                     {"issue", "--name", name, "--output", get_config_path(name), "--role"});
    return run_command(std::move(arguments));
  }

  Cluster open_as(const std::string& name, std::vector<std::string> role_arguments) const {
    EXPECT_EQ(issue_certificate(name, std::move(role_arguments)).standard_error, "");
    return take_value(Cluster::open(get_config_path(name)));
  }

  /// `name` must have one certificate.
  [[nodiscard]] std::string find_serial(const std::string& name) const {
    for (const CertificateRecord& record : take_value(list_certificates(cluster.get_cluster_directory()))) {
      if (record.principal.name == name) return format_serial(record.principal.serial);
    }
    throw std::runtime_error{"no certificate is named " + name};
  }

  std::pair<std::uint32_t, std::uint32_t> read_owner(const Location& location) {
    const OwnershipGroup ownership = take_value(admin.stat(location)).attributes.ownership.value();
    return {ownership.uid, ownership.gid};
  }

  void wait_for_log(std::uint32_t server, const std::string& text) const {
    require_condition(text, [&] { return cluster.read_server_log(server).contains(text); });
  }

  TestCluster cluster;
  Client admin = cluster.open_session();
};

TEST_F(IdentityTest, ComputeNodeAssertsEveryUserButRoot) {
  Client node = take_value(open_as("node", {"compute-node"}).open_session());
  take_value(node.call(Create{"/shared/user"}, {{1000, 100}}));
  take_value(node.call(Create{"/shared/root"}));
  EXPECT_EQ(read_owner("/shared/user"), std::pair(1000U, 100U));
  EXPECT_EQ(read_owner("/shared/root"), std::pair(anonymous_id, anonymous_id));

  take_value(admin.call(Mkdir{"/wheel", 0770}));
  const InodeId secret = take_value(admin.call(Create{"/wheel/secret", 0600})).inode;
  for (const Credentials& credentials : {Credentials{0, 0}, Credentials{7, 0}, Credentials{7, 7, {0}}}) {
    EXPECT_EQ(get_result_status(node.call(Create{"/wheel/new"}, {credentials})), Status::access_denied);
    EXPECT_EQ(get_result_status(node.call(Access{"/wheel", 4}, {credentials})), Status::access_denied);
  }
  EXPECT_EQ(get_result_status(node.call(SetSize{secret, 1, true})), Status::access_denied);

  Client trusted = take_value(open_as("backup", {"compute-node", "--no-root-squash"}).open_session());
  take_value(trusted.call(Create{"/wheel/new"}));
  EXPECT_EQ(read_owner("/wheel/new"), std::pair(0U, 0U));
}

TEST_F(IdentityTest, SingleUserGainsNothingFromHandlesOrOtherCredentials) {
  Client user = take_value(
      open_as("ada", {"single-user", "--uid", "1000", "--gid", "100", "--supplementary-gids", "5,6"})
          .open_session());
  const InodeId own = take_value(user.call(Create{"/shared/own", 0444}, {{2000, 200}})).inode;
  EXPECT_EQ(read_owner(own), std::pair(1000U, 100U));
  take_value(user.call(Chown{own, {}, 6}));
  EXPECT_EQ(get_result_status(user.call(Chown{own, {}, 7}, {{1000, 7}})), Status::not_permitted);
  take_value(user.call(SetSize{own, 1, true}));
  const InodeId foreign = take_value(admin.call(Create{"/shared/foreign"}, {{2000, 200}})).inode;
  EXPECT_EQ(get_result_status(user.call(SetSize{foreign, 1, true})), Status::access_denied);

  take_value(admin.call(Mkdir{"/private", 0700}));
  const InodeId inner = take_value(admin.call(Mkdir{"/private/inner", 0777})).inode;
  const InodeId file = take_value(admin.call(Create{"/private/inner/file", 0666})).inode;
  const std::vector<AnyRequest> requests{Stat{file},
                                         List{inner},
                                         Totals{inner},
                                         Create{{inner, "new"}},
                                         Link{file, "/shared/link"},
                                         Rename{"/shared/own", {inner, "moved"}}};
  for (const AnyRequest& request : requests)
    EXPECT_EQ(get_result_status(user.execute(request)), Status::access_denied) << request.index();
  take_value(admin.call(Chmod{"/private", 0711}));
  for (const AnyRequest& request : requests)
    EXPECT_EQ(get_result_status(user.execute(request)), Status::ok) << request.index();
}

TEST_F(IdentityTest, HiddenXattrAppearsAfterAChmod) {
  Client node = take_value(open_as("node", {"compute-node"}).open_session());
  take_value(admin.call(Create{"/file", 0600}));
  take_value(admin.call(SetXattr{"/file", "user.key", "value"}));
  for (int index = 0; index < 3; ++index) {
    EXPECT_THAT(take_value(node.call(ListXattr{"/file"})).names, testing::ElementsAre("user.key"));
    EXPECT_EQ(get_result_status(node.call(GetXattr{"/file", "user.key"})), Status::access_denied);
  }
  take_value(admin.call(Chmod{"/file", 0644}));
  EXPECT_EQ(take_value(node.call(GetXattr{"/file", "user.key"})).value, "value");
}

TEST_F(IdentityTest, OnlyAdminsAdministrate) {
  const Cluster node = open_as("node", {"compute-node", "--no-root-squash"});
  EXPECT_THAT(node.get_status(30s).error().message, HasSubstr("needs an admin certificate"));
  EXPECT_TRUE(open_as("operator", {"admin"}).get_status(30s).has_value());
}

TEST_F(IdentityTest, RevocationClosesSessionsAndReachesAStoppedServer) {
  const Cluster node = open_as("node", {"compute-node"});
  Client session = take_value(node.open_session({.session_server = 0}));
  take_value(session.call(Create{"/shared/before"}));
  cluster.kill_server(2);
  const std::string serial = find_serial("node");
  EXPECT_THAT(run_command({"revoke", serial}).standard_output, HasSubstr("when they rejoin: 2"));
  EXPECT_FALSE(session.call(Create{"/shared/after"}).has_value());
  EXPECT_EQ(get_result_status(admin.stat("/shared/after")), Status::not_found);
  EXPECT_THAT(run_command({"list"}).standard_output, HasSubstr(serial + "  revoked"));
  EXPECT_EQ(run_command({"revoke", serial}).exit_code, 0);

  cluster.start_all_servers();
  cluster.kill_servers({0, 1, 2});
  cluster.restart_server(2);
  require_condition("server 2 refuses the certificate", [&] {
    const auto result =
        take_value(node.open_session({.session_server = 2})).stat("/", Groups::all, {.timeout = 2s});
    return result.error().status == Status::access_denied &&
           result.error().message.contains(serial + " is revoked") && !result.error().message.contains("TLS");
  });
}

TEST_F(IdentityTest, ServerChangesItsCertificateWithoutARestart) {
  const std::string old_serial = find_serial("server-1");
  const std::filesystem::path config_path = get_server_config_path(cluster.get_server_directory(1));
  const std::string old_config = take_value(read_file(config_path));
  const pid_t pid = cluster.get_server_pid(1);
  EXPECT_THAT(run_command({"revoke", old_serial}).standard_error, HasSubstr("renew it"));
  EXPECT_EQ(run_command({"renew", "1"}).exit_code, 0);
  wait_for_log(1, "reloaded the credentials");
  EXPECT_EQ(run_command({"revoke", old_serial}).exit_code, 0);

  take_value(replace_file(config_path, "not a configuration", private_file_mode));
  kill(pid, SIGHUP);
  wait_for_log(1, "kept the old certificate");
  // Server 1 is now needed for a quorum.
  cluster.kill_server(2);
  take_value(cluster.open_session(1).call(Create{"/renewed"}, {.timeout = 120s}));
  EXPECT_EQ(cluster.get_server_pid(1), pid);

  cluster.kill_server(1);
  take_value(replace_file(config_path, old_config, private_file_mode));
  cluster.restart_server(1);
  wait_for_log(0, old_serial + " is revoked");
}

TEST_F(IdentityTest, AuthorityIsReplacedAsTheManualSays) {
  const std::filesystem::path directory = cluster.get_cluster_directory();
  const std::filesystem::path other = cluster.get_temporary_directory() / "other";
  const std::string old_serial = find_serial("admin");
  cluster.kill_servers({0, 1, 2});
  ASSERT_EQ(cluster.run_cli({"cluster", "init", "--directory", other, "--hosts", "127.0.0.1"}).exit_code, 0);
  std::filesystem::rename(get_authority_config_path(other), get_authority_config_path(directory));
  ASSERT_EQ(run_command({"renew", "0", "1", "2"}).exit_code, 0);
  cluster.replace_client_certificate({Role::admin, "second"});
  cluster.start_all_servers();
  EXPECT_EQ(take_value(list_certificates(directory)).size(), 4);
  EXPECT_FALSE(run_command({"list"}).standard_output.contains(old_serial));
  EXPECT_EQ(cluster.run_cli({"stat", "/shared"}).exit_code, 0);
}

TEST_F(IdentityTest, ServerAnswersWhileItsReloadIsBlocked) {
  const std::filesystem::path config_path = get_server_config_path(cluster.get_server_directory(1));
  std::filesystem::remove(config_path);
  ASSERT_EQ(mkfifo(config_path.c_str(), private_file_mode), 0);
  kill(cluster.get_server_pid(1), SIGHUP);
  {
    // This returns once the server has opened the FIFO, and the server's read lasts until it is closed.
    const std::ofstream writer{config_path};
    EXPECT_TRUE(wait_until([&] { return cluster.get_status().servers.at(1).state == ServerState::up; }));
  }
  wait_for_log(1, "kept the old certificate");
}

TEST_F(IdentityTest, ComputeNodeHandleWorksLikeAnOpenDescriptor) {
  Client node = take_value(open_as("node", {"compute-node"}).open_session());
  const CallOptions user{{1000, 100}};
  take_value(admin.call(Mkdir{"/closing", 0755}));
  const InodeId inner = take_value(admin.call(Mkdir{"/closing/inner", 0777})).inode;
  const InodeId unseen = take_value(admin.call(Mkdir{"/closing/unseen", 0777})).inode;
  take_value(node.call(Stat{"/closing/inner"}, user));
  take_value(admin.call(Chmod{"/closing", 0700}));
  EXPECT_EQ(get_result_status(node.call(Create{{unseen, "file"}}, user)), Status::access_denied);
  EXPECT_EQ(get_result_status(node.call(Create{"/closing/inner/file"}, user)), Status::access_denied);
  EXPECT_TRUE(node.call(Create{{inner, "file"}}, user));
  EXPECT_EQ(get_result_status(node.call(Stat{{inner, "../inner"}}, user)), Status::access_denied);
  take_value(admin.call(Chmod{inner, 0700}));
  EXPECT_EQ(get_result_status(node.call(Stat{{inner, "file"}}, user)), Status::access_denied);
}

TEST_F(IdentityTest, BadInputIssuesAndRevokesNothing) {
  const std::string listing = run_command({"list"}).standard_output;
  EXPECT_THAT(issue_certificate("a", {"server"}).standard_error, HasSubstr("expected compute-node"));
  EXPECT_THAT(issue_certificate("a", {"single-user", "--uid", "1"}).standard_error, HasSubstr("--gid"));
  EXPECT_THAT(issue_certificate("a", {"admin", "--uid", "1"}).standard_error, HasSubstr("only single-user"));
  EXPECT_THAT(issue_certificate(std::string(65, 'a'), {"admin"}).standard_error, HasSubstr("1 to 64"));
  EXPECT_THAT(issue_certificate("cluster/client", {"admin"}).standard_error, HasSubstr("already exists"));
  EXPECT_THAT(run_command({"revoke", "xyz"}).standard_error, HasSubstr("hexadecimal"));
  EXPECT_THAT(run_command({"revoke", "1234"}).standard_error, HasSubstr("16 hexadecimal digits"));
  EXPECT_THAT(run_command({"revoke", "0000000000001234"}).standard_error, HasSubstr("was not issued"));
  EXPECT_THAT(run_command({"revoke", find_serial("admin")}).standard_error, HasSubstr("client.toml"));
  EXPECT_EQ(run_command({"list"}).standard_output, listing);
}

}  // namespace
}  // namespace fieldlock
