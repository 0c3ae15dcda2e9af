#include "common/net/connection.h"

#include <gmock/gmock.h>
#include <openssl/ssl.h>
#include <sys/resource.h>

#include <deque>

#include "common/net/listener.h"
#include "common/net/local_socket.h"
#include "support/local_address.h"
#include "unit/net/loop_fixture.h"

namespace fieldlock {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

/// One end of a connection, with everything that its callbacks reported.
struct Endpoint {
  ConnectionCallbacks make_callbacks() {
    return {.on_frame =
                [this](std::string_view frame) {
                  frames.emplace_back(frame);
                  if (on_frame) on_frame();
                },
            .on_close = [this](const CloseReason& reason) { close_reason = reason; }};
  }

  Connection connection;
  std::vector<std::string> frames;
  std::optional<CloseReason> close_reason;
  std::function<void()> on_frame;
  bool is_local = false;  ///< Of an accepted connection.
};

class ConnectionTest : public LoopFixture {
 protected:
  ConnectionTest() { start_listener(/*uses_unix_socket=*/false); }

  void start_listener(bool uses_unix_socket) {
    ListeningSocket socket = open_listening_socket({"127.0.0.1"}).value();
    address = get_local_address(socket.tcp);
    if (uses_unix_socket) socket.local = open_local_listening_socket(address).value();
    listener.emplace(loop, std::move(socket), [this](OrError<Descriptor> accepted, const SocketAddress&) {
      if (!accepted) {
        accept_error = accepted.error();
        return;
      }
      Endpoint& server = servers.emplace_back();
      server.is_local = is_local_socket(*accepted);
      server.connection =
          Connection::accept(loop, server_tls, std::move(*accepted), server_options, server.make_callbacks());
    });
  }

  Endpoint& connect_client() {
    Endpoint& client = clients.emplace_back();
    client.connection =
        Connection::connect(loop, client_tls, address, client_options, client.make_callbacks());
    return client;
  }

  std::pair<Endpoint&, Endpoint&> open_pair() {
    Endpoint& client = connect_client();
    EXPECT_TRUE(
        run_until([&] { return client.connection.is_open() && servers.back().connection.is_open(); }));
    return {client, servers.back()};
  }

  CloseReason wait_for_close(const Endpoint& endpoint) {
    EXPECT_TRUE(run_until([&] { return endpoint.close_reason.has_value(); }));
    return endpoint.close_reason.value();
  }

  Descriptor connect_plain_socket() const {
    Descriptor plain{socket(AF_INET, SOCK_STREAM, 0)};
    const SocketAddress target = resolve_address(address).value();
    EXPECT_EQ(connect(plain.get(), target.get(), target.length), 0);
    return plain;
  }

  TlsContext server_tls = create_server_tls(3);
  TlsContext client_tls = create_admin_tls();
  ConnectionOptions server_options{.peer_name = "admin"};
  ConnectionOptions client_options{.peer_name = "server-3"};
  Address address;
  std::string accept_error;
  std::deque<Endpoint> clients;
  std::deque<Endpoint> servers;
  std::optional<Listener> listener;
};

/// The parameter tells whether the listener has a Unix socket too.
class TransportTest : public ConnectionTest, public testing::WithParamInterface<bool> {
 protected:
  TransportTest() { start_listener(GetParam()); }
};
INSTANTIATE_TEST_SUITE_P(Sockets, TransportTest, testing::Bool());

TEST_P(TransportTest, AClientPrefersTheUnixSocket) { EXPECT_EQ(open_pair().second.is_local, GetParam()); }

TEST(LocalSocket, OnlyALoopbackAddressHasOneAndOnlyOnce) {
  EXPECT_FALSE(open_local_listening_socket({"0.0.0.0", 1}).value().is_open());
  const Descriptor tcp = open_listening_socket({"127.0.0.1"}).value();
  const Descriptor local = open_local_listening_socket(get_local_address(tcp)).value();
  EXPECT_THAT(open_local_listening_socket(get_local_address(tcp)).error(), HasSubstr("already in use"));
}

TEST_F(ConnectionTest, AClientIgnoresTheUnixSocketOfAnotherUser) {
  if (geteuid() != 0) GTEST_SKIP() << "changing the effective uid needs root";
  ASSERT_EQ(seteuid(1234), 0);
  const OrError<Descriptor> foreign_socket = open_local_listening_socket(address);
  ASSERT_EQ(seteuid(0), 0);
  ASSERT_TRUE(foreign_socket.value().is_open());
  EXPECT_FALSE(open_pair().second.is_local);
}

TEST_F(ConnectionTest, ClosesAPeerThatSendsNoFirstFrame) {
  server_options.first_frame_timeout = 50ms;
  Endpoint& client = connect_client();
  client.connection.send("");
  wait_for_close(client);
  EXPECT_THAT(wait_for_close(servers.back()).message, HasSubstr("the first frame timed out"));
}

TEST_P(TransportTest, DeliversFramesQueuedBeforeTheHandshakeToAHostName) {
  address.host = "localhost";
  Endpoint& client = connect_client();
  for (const char* frame : {"first", "", "third"}) client.connection.send(frame);
  ASSERT_TRUE(run_until([&] { return !servers.empty() && servers[0].frames.size() == 3; }));
  EXPECT_THAT(servers[0].frames, ElementsAre("first", "", "third"));
  EXPECT_EQ(servers[0].connection.get_peer_name(), "admin");
}

TEST_P(TransportTest, DeliversMoreThanTheSocketBuffersHoldInBothDirections) {
  auto [client, server] = open_pair();
  server.on_frame = [&] { server.connection.send(server.frames.back()); };
  std::vector<std::string> frames;
  for (std::size_t size = client_options.max_frame_bytes; size > 0; size = size * 3 / 4) {
    std::string& frame = frames.emplace_back(size, '\0');
    for (std::size_t index = 0; index < size; index += 7) frame[index] = static_cast<char>(index % 251);
    client.connection.send(frame);
  }
  ASSERT_TRUE(run_until([&] { return client.frames.size() == frames.size(); }));
  EXPECT_TRUE(client.frames == frames);
  EXPECT_EQ(client.connection.get_queued_byte_count(), 0U);
}

TEST_P(TransportTest, CloseSendsTheQueuedFramesDespiteUnreadInput) {
  auto [client, server] = open_pair();
  const std::string large_frame(client_options.max_frame_bytes, 'x');
  client.connection.send(large_frame);
  server.connection.send(large_frame);
  server.connection.close();
  EXPECT_EQ(wait_for_close(client).cause, CloseCause::closed);
  EXPECT_EQ(client.frames.size(), 1U);
  wait_for_close(server);
  EXPECT_TRUE(server.frames.empty());
}

TEST_P(TransportTest, ACallbackMayDestroyItsConnection) {
  auto [client, server] = open_pair();
  server.on_frame = [&] {
    server.connection.send("reply");
    server.connection = {};
  };
  client.connection.send("first");
  client.connection.send("second");
  EXPECT_EQ(wait_for_close(client).cause, CloseCause::closed);
  EXPECT_THAT(client.frames, ElementsAre("reply"));
  EXPECT_THAT(server.frames, ElementsAre("first"));
  EXPECT_FALSE(server.close_reason);
}

TEST_F(ConnectionTest, ClosesOnAnOversizedFrame) {
  server_options.max_frame_bytes = 10;
  auto [client, server] = open_pair();
  client.connection.send("0123456789");
  client.connection.send("0123456789a");
  EXPECT_EQ(wait_for_close(server).cause, CloseCause::protocol);
  EXPECT_THAT(server.frames, ElementsAre("0123456789"));
}

TEST_F(ConnectionTest, ClosesWhenTheOutputLimitIsExceeded) {
  client_options.max_output_bytes = 1000;
  auto [client, server] = open_pair();
  for (int index = 0; index < 3; ++index) client.connection.send(std::string(400, 'x'));
  EXPECT_FALSE(client.close_reason) << "on_close must not run inside send";
  EXPECT_EQ(wait_for_close(client).cause, CloseCause::protocol);
}

TEST_F(ConnectionTest, ReportsARefusedConnection) {
  listener.reset();
  EXPECT_EQ(wait_for_close(connect_client()).cause, CloseCause::network);
}

TEST_F(ConnectionTest, ClientRejectsAnotherServerOfTheCluster) {
  server_tls = create_server_tls(4);
  Endpoint& client = connect_client();
  client.connection.send("secret");
  EXPECT_THAT(wait_for_close(client).message, HasSubstr(R"(names "server-4", expected "server-3")"));
  wait_for_close(servers.at(0));
  EXPECT_TRUE(servers[0].frames.empty());
}

TEST_F(ConnectionTest, ClientRejectsAServerOfAnotherCluster) {
  server_tls =
      TlsContext::create(CertificateAuthority{"other"}.issue_server_credentials(ServerId{3})).value();
  EXPECT_EQ(wait_for_close(connect_client()).cause, CloseCause::authentication);
}

TEST_F(ConnectionTest, AnAdminCertificateCannotAcceptConnections) {
  server_tls = create_admin_tls();
  client_options.peer_name.clear();
  EXPECT_THAT(wait_for_close(connect_client()).message, HasSubstr("purpose"));
}

TEST_F(ConnectionTest, ServerRejectsACertificateOfAnotherClusterThatTrustsIt) {
  // The client trusts both authorities, so that only the server's check can fail.
  const TlsContext trusted = client_tls;
  client_tls = TlsContext::create(CertificateAuthority{"other"}.issue_admin_credentials()).value();
  SSL_CTX_set1_cert_store(client_tls.get_handle().get(), SSL_CTX_get_cert_store(trusted.get_handle().get()));
  Endpoint& client = connect_client();
  client.connection.send("request");
  EXPECT_THAT(wait_for_close(client).message, HasSubstr("rejected our certificate"));
  EXPECT_EQ(wait_for_close(servers.at(0)).cause, CloseCause::authentication);
  EXPECT_TRUE(servers[0].frames.empty());
}

TEST_F(ConnectionTest, ClosesOnPlaintext) {
  const Descriptor plain = connect_plain_socket();
  const std::string_view request = "GET / HTTP/1.1\r\n\r\n";
  ASSERT_EQ(write(plain.get(), request.data(), request.size()), std::ssize(request));
  ASSERT_TRUE(run_until([&] { return !servers.empty(); }));
  EXPECT_EQ(wait_for_close(servers[0]).cause, CloseCause::protocol);
  EXPECT_THAT(wait_for_close(servers[0]).message, HasSubstr("does not use TLS"));
}

TEST_F(ConnectionTest, ClosesASilentHandshake) {
  server_options.handshake_timeout = 20ms;
  const Descriptor plain = connect_plain_socket();
  ASSERT_TRUE(run_until([&] { return !servers.empty(); }));
  EXPECT_THAT(wait_for_close(servers[0]).message, HasSubstr("handshake timed out"));
}

TEST_F(ConnectionTest, AcceptsAgainAfterRunningOutOfDescriptors) {
  // UBSan opens a pipe when it first checks an object's type, so the same paths run once beforehand.
  open_pair();
  const std::string expected_error = describe_errno(EMFILE);
  const Descriptor plain = connect_plain_socket();
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = plain.get();
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  const bool has_failed = run_until([&] { return !accept_error.empty(); });
  raise_descriptor_limit();
  ASSERT_TRUE(has_failed);
  EXPECT_THAT(accept_error, HasSubstr(expected_error));
  EXPECT_TRUE(run_until([&] { return servers.size() == 2; }));
}

TEST_F(ConnectionTest, ServesMoreConnectionsThanOneIterationPolls) {
  constexpr std::size_t connection_count = 400;
  for (std::size_t index = 0; index < connection_count; ++index) connect_client().connection.send("first");
  const auto have_frames = [&](std::size_t frame_count) {
    return servers.size() == connection_count && std::ranges::all_of(servers, [&](const Endpoint& server) {
             return server.frames.size() == frame_count;
           });
  };
  ASSERT_TRUE(run_until([&] { return have_frames(1); }));
  for (Endpoint& client : clients) client.connection.send("second");
  EXPECT_TRUE(run_until([&] { return have_frames(2); }));
}

TEST_F(ConnectionTest, RejectsInconsistentCredentials) {
  const TlsCredentials valid = authority.issue_admin_credentials();
  const TlsCredentials other = CertificateAuthority{"other"}.issue_admin_credentials();
  const auto get_error = [](const TlsCredentials& credentials) {
    const auto context = TlsContext::create(credentials);
    return context ? "" : context.error();
  };
  EXPECT_THAT(get_error({valid.authority_certificate, "text", valid.private_key}), HasSubstr("not a PEM"));
  EXPECT_THAT(get_error({valid.authority_certificate, valid.certificate, other.private_key}),
              HasSubstr("private_key"));
  EXPECT_THAT(get_error({other.authority_certificate, valid.certificate, valid.private_key}),
              HasSubstr("not valid under authority_certificate"));
}

}  // namespace
}  // namespace fieldlock
