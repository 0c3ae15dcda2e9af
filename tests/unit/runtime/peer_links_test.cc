#include "server/runtime/peer_links.h"

#include <gmock/gmock.h>

#include "server/runtime/peer_hello.h"
#include "support/local_address.h"
#include "unit/net/loop_fixture.h"

namespace fieldlock {
namespace {

class PeerLinksTest : public LoopFixture {
 protected:
  PeerLinksTest() {
    for (Descriptor& socket : sockets) {
      socket = open_listening_socket({"127.0.0.1"}).value();
      config.peer_addresses.push_back(get_local_address(socket));
    }
  }

  void start_server(std::uint16_t server, Duration idle_timeout = 1h) {
    config.server = ServerId{server};
    links.at(server).emplace(
        loop, create_server_tls(server), config, Descriptor{dup(sockets.at(server).get())},
        [this, server](ServerId sender, std::string_view frame) {
          EXPECT_EQ(std::to_underlying(sender), 1 - server);
          last_frames.at(server) = frame;
          return true;
        },
        idle_timeout);
  }

  /// Resends `frame` in both directions until both servers have received it.
  bool exchange_frames(const std::string& frame) {
    return run_until([&] {
      links[0]->send_frame(ServerId{1}, frame);
      links[1]->send_frame(ServerId{0}, frame);
      return last_frames[0] == frame && last_frames[1] == frame;
    });
  }

  /// Connects to server 0 and sends `frames`. Returns whether server 0 then closes the connection.
  bool is_closed_after_sending(const TlsContext& tls, const std::vector<std::string>& frames) {
    bool is_closed = false;
    Connection connection = Connection::connect(loop, tls, config.peer_addresses[0], {},
                                                {.on_close = [&](const CloseReason&) { is_closed = true; }});
    for (const std::string& frame : frames) connection.send(frame);
    return run_until([&] { return is_closed; });
  }

  std::string get_peer_hello() const {
    return fmt::format("protocol_version {}, {}, lease_ms 1500", protocol_version, describe_cluster(config));
  }

  ServerConfig config{.cluster_id = "test", .cluster_map = {.server_count = 2}};
  std::array<Descriptor, 2> sockets;
  std::array<std::string, 2> last_frames;
  std::array<std::optional<PeerLinks>, 2> links;
};

TEST_F(PeerLinksTest, ReconnectsAfterEitherServerRestarts) {
  start_server(1);
  start_server(0);
  ASSERT_TRUE(exchange_frames("first"));
  start_server(0);
  ASSERT_TRUE(exchange_frames("second"));
  start_server(1);
  EXPECT_TRUE(exchange_frames("third"));
}

TEST_F(PeerLinksTest, TheFirstFrameOfEitherServerOpensAConnection) {
  for (const std::uint16_t sender : {0, 1}) {
    start_server(0);
    start_server(1);
    links.at(sender)->send_frame(static_cast<ServerId>(1 - sender), "first");
    EXPECT_TRUE(run_until([&] { return last_frames.at(1 - sender) == "first"; }));
  }
}

TEST_F(PeerLinksTest, SimultaneousConnectionsLoseNoFrame) {
  start_server(0);
  start_server(1);
  links[0]->send_frame(ServerId{1}, "from 0");
  links[1]->send_frame(ServerId{0}, "from 1");
  EXPECT_TRUE(run_until([&] { return last_frames[0] == "from 1" && last_frames[1] == "from 0"; }));
}

TEST_F(PeerLinksTest, ClosesAConnectionThatDoesNotAnswer) {
  start_server(0);
  bool is_closed = false;
  Connection connection = Connection::connect(loop, create_server_tls(1), config.peer_addresses[0], {},
                                              {.on_close = [&](const CloseReason&) { is_closed = true; }});
  for (const std::string& frame : {get_peer_hello(), std::string{"frame"}}) connection.send(frame);
  ASSERT_TRUE(run_until([&] { return last_frames[0] == "frame"; }));
  EXPECT_TRUE(run_until([&] {
    links[0]->send_frame(ServerId{1}, "request");
    return is_closed;
  }));
}

TEST_F(PeerLinksTest, ClosesAConnectionAfterTheIdleTimeout) {
  start_server(0, 1s);
  EXPECT_TRUE(is_closed_after_sending(create_server_tls(1), {get_peer_hello(), "frame"}));
  EXPECT_EQ(last_frames[0], "frame");
}

TEST_F(PeerLinksTest, KeepsAConnectionWithTrafficInOneDirection) {
  start_server(0);
  start_server(1);
  ASSERT_TRUE(exchange_frames("first"));
  // Without the listening socket, a closed connection could not be replaced.
  for (const Descriptor& socket : sockets) shutdown(socket.get(), SHUT_RDWR);
  ASSERT_FALSE(run_until(
      [&] {
        links[0]->send_frame(ServerId{1}, "unanswered");
        return false;
      },
      3s));
  EXPECT_TRUE(exchange_frames("second"));
}

TEST_F(PeerLinksTest, NamesTheEndThatMustBeUpgraded) {
  const auto check_version = [&](std::uint32_t version) {
    return check_peer_hello(fmt::format("protocol_version {}, a", version), "protocol_version 1, a");
  };
  EXPECT_TRUE(check_version(protocol_version + 1).has_value());
  EXPECT_TRUE(check_version(protocol_version + 2).error().ends_with("upgrade the server"));
  EXPECT_TRUE(check_version(previous_protocol_version - 1).error().ends_with("upgrade the other end"));
}

TEST_F(PeerLinksTest, RefusesOtherSettings) {
  start_server(0);
  config.cluster_map.name_hash_seed = 1;
  EXPECT_TRUE(is_closed_after_sending(create_server_tls(1), {get_peer_hello(), "frame"}));
  EXPECT_EQ(last_frames[0], "");
}

TEST_F(PeerLinksTest, RefusesACertificateThatIsNotOfAPeer) {
  start_server(0);
  for (const TlsContext& tls :
       {create_admin_tls(), create_server_tls(0), create_server_tls(max_server_count)}) {
    EXPECT_TRUE(is_closed_after_sending(tls, {get_peer_hello(), "frame"}));
  }
  EXPECT_EQ(last_frames[0], "");
}

}  // namespace
}  // namespace fieldlock
