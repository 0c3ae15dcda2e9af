#include <gmock/gmock.h>

#include "cluster/support/test_cluster.h"
#include "common/config/client_config.h"
#include "common/config/server_config.h"
#include "common/net/connection.h"
#include "unit/net/loop_fixture.h"

namespace fieldlock {
namespace {

using ::testing::HasSubstr;

/// Sends bad input to server 0, and checks that the same process still serves unchanged data.
class WireTest : public LoopFixture {
 protected:
  void SetUp() override { ASSERT_TRUE(cluster.open_session(0).call(Chmod{"/", 0711})); }

  void TearDown() override {
    EXPECT_EQ(cluster.get_server_pid(0), server_pid);
    const CommandResult result =
        cluster.run_cli({"batch"}, R"({"op": "stat", "path": "/", "session_server": 0})");
    EXPECT_THAT(result.standard_output, ::testing::ContainsRegex(R"("mode": ?457)"));
  }

  /// Returns the frames that arrive until the connection closes, followed by the reason.
  std::string send_frames(const TlsCredentials& credentials, const Address& address,
                          const std::vector<std::string>& frames) {
    std::string transcript;
    bool is_closed = false;
    Connection connection =
        Connection::connect(loop, TlsContext::create(credentials).value(), address, {},
                            {.on_frame = [&](std::string_view frame) { transcript += frame; },
                             .on_close =
                                 [&](const CloseReason& reason) {
                                   transcript += reason.message;
                                   is_closed = true;
                                 }});
    for (const std::string& frame : frames) connection.send(frame);
    EXPECT_TRUE(run_until([&] { return is_closed; }));
    return transcript;
  }

  ServerConfig read_config(std::uint32_t server) const {
    return read_server_config(cluster.get_server_directory(server) / "server.toml").value();
  }

  bool wait_for_log(std::string_view text) const {
    return wait_until([&] { return cluster.read_server_log(0).contains(text); });
  }

  TestCluster cluster;
  pid_t server_pid = cluster.get_server_pid(0);
  ClientConfig client = read_client_config(cluster.get_client_config_path()).value();
};

TEST_F(WireTest, RejectsAMalformedClientFrame) {
  EXPECT_THAT(send_frames(client.credentials, client.servers[0], {std::string(64, '\xFF')}),
              HasSubstr("malformed"));
}

TEST_F(WireTest, RejectsAnOversizedClientFrame) {
  send_frames(client.credentials, client.servers[0], {std::string(max_client_frame_bytes + 1, 'x')});
  EXPECT_TRUE(wait_for_log("exceeds the limit of 8388608 bytes"));
}

TEST_F(WireTest, RejectsAMalformedServerFrame) {
  cluster.kill_server(2);
  const ServerConfig peer = read_config(2);
  const std::string hello = fmt::format("protocol_version {}, {}, lease_ms {}", protocol_version,
                                        describe_cluster(peer), default_lease_ms);
  send_frames(peer.credentials, peer.peer_addresses[0], {hello, std::string(64, '\xFF')});
  EXPECT_TRUE(wait_for_log("disconnected from server 2: malformed frame"));
}

TEST_F(WireTest, RejectsACertificateOfTheWrongRole) {
  send_frames(client.credentials, read_config(0).peer_listen_address, {"frame"});
  EXPECT_TRUE(wait_for_log(R"(refused a peer: its certificate names "admin")"));
  send_frames(read_config(1).credentials, client.servers[0], {"frame"});
  EXPECT_TRUE(wait_for_log(R"(the certificate "server-1" is not a client's)"));
}

TEST_F(WireTest, ReportsACertificateOfAnotherCluster) {
  const auto path = cluster.get_temporary_directory() / "other.toml";
  ASSERT_TRUE(write_client_config(path, {client.servers, authority.issue_admin_credentials()}));
  const CommandResult result = cluster.run_cli({"chmod", "--config", path, "700", "/"});
  EXPECT_NE(result.exit_code, 0);
  EXPECT_THAT(result.standard_error, HasSubstr("certificate"));
}

}  // namespace
}  // namespace fieldlock
