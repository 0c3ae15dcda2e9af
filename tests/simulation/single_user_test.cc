// A single-user client beside an admin. The reproductions are named at each test.

#include <gtest/gtest.h>

#include "client/message_codec.h"
#include "simulation/directed_cluster.h"

namespace fieldlock::simulation {
namespace {

constexpr ServerId user_server{2};
constexpr CertificateSerial user_serial{5};

Status get_status(const HistoryRecord& record) {
  return record.result ? Status::ok : record.result.error().status;
}

bool has_stored_revocation(const ServerProcess& server, CertificateSerial serial) {
  return server.get_cluster_map().membership.is_revoked(serial);
}

class SingleUserTest : public testing::Test, public DirectedCluster {
 protected:
  void SetUp() override {
    options.cluster_map = {3, 6, 1};
    ASSERT_TRUE(start_servers());
    servers.back().set_client_principal({Role::single_user, "user", user_serial, credentials});
    admin = &add_client();
    user = &clients.emplace_back(
        world, network, history, random.draw_seed(),
        SessionCoreOptions{
            .server_count = 3, .first_server = user_server, .is_pinned = true, .is_single_user = true});
    user->start();
    create_inode(Mkdir{"/private", 0700});
    create_inode(Mkdir{"/top", 0777});
    directory = create_inode(Mkdir{"/top/inner", 0777, 4});
    file = create_inode(Create{"/top/inner/file", 0666});
  }

  InodeId create_inode(const AnyRequest& request) {
    return std::get<InodeReply>(execute(*admin, request).result.value()).inode;
  }

  void start_user_call(const AnyRequest& request, std::vector<HistoryRecord>& records,
                       std::chrono::milliseconds timeout = 30s) {
    user->run_after(0s, [=, this, &records] {
      user->execute(request, {credentials, timeout},
                    [&](const HistoryRecord& record) { records.push_back(record); });
    });
  }

  HistoryRecord execute_as_user(const AnyRequest& request, std::chrono::milliseconds timeout = 30s) {
    std::vector<HistoryRecord> records;
    start_user_call(request, records, timeout);
    while (records.empty()) world.run_for(1ms);
    return records.front();
  }

  /// Runs `request` while its reply, or with `is_delivered` unset the request, is lost.
  HistoryRecord execute_until_unknown(const AnyRequest& request, bool is_delivered) {
    // The first call replaces a reset connection, and the second fills the cache.
    for (int count = 0; count < 2; ++count) EXPECT_TRUE(execute_as_user(List{"/top/inner"}).result);
    const Network::Host server = std::to_underlying(user->get_server().value_or(ServerId{}));
    is_delivered ? network.block(server, user->get_host()) : network.block(user->get_host(), server);
    const HistoryRecord record = execute_as_user(request, 100ms);
    network.reset_client_connections(user->get_host());
    network.heal();
    EXPECT_EQ(get_status(record), Status::unknown);
    return record;
  }

  HistoryRecord resend(const HistoryRecord& unknown) {
    std::vector<HistoryRecord> records;
    user->run_after(0s, [&] {
      user->resend(unknown, 30s, [&](const HistoryRecord& record) { records.push_back(record); });
    });
    while (records.empty()) world.run_for(1ms);
    return records.front();
  }

  /// Sends a chmod of `inode` without the library, which avoids a server that lacks a revocation.
  void send_raw_chmod(ClientId client_id, InodeId inode, std::uint16_t mode) {
    std::string frame;
    client::append_message(frame, Hello{protocol_version, client_id});
    client::append_message(frame, Call{.call_id = 1,
                                       .timeout_ms = 2000,
                                       .body = Mutation{.client = client_id,
                                                        .sequence = 1,
                                                        .epoch = servers.back().get_max_request_epoch(),
                                                        .credentials = credentials,
                                                        .target = {inode},
                                                        .operation = ChmodOperation{mode}}});
    network.send_to_server(network.connect(network.add_client(), raw_client, user_server), std::move(frame));
    world.run_for(3s);
  }

  /// Runs until server 0 has stored the revocation of `serial`.
  void revoke_certificate(CertificateSerial serial) {
    while (!has_stored_revocation(servers.front(), serial)) {
      const std::uint64_t version = servers.front().get_cluster_map().membership.version;
      for (ServerProcess& server : servers)
        server.request_membership_change({.base_version = version, .revoked_certificates = {serial}});
      world.run_for(1s);
    }
  }

  struct : ClientEndpoint {
    void receive(ServerId /*server*/, ConnectionId /*connection*/,
                 std::optional<std::string> /*frame*/) override {}
  } raw_client;
  const Credentials credentials{1000, 1000};
  ClientProcess* admin = nullptr;
  ClientProcess* user = nullptr;
  InodeId directory{};
  InodeId file{};
};

// cached_handle_after_closed_ancestor
TEST_F(SingleUserTest, ACachedHandleWorksOnlyWhileItsAncestorsAreSearchable) {
  const std::vector<std::pair<AnyRequest, AnyRequest>> changes{
      {Chmod{"/top", 0700}, Chmod{"/top", 0777}},
      {Chmod{"/", 0700}, Chmod{"/", 0755}},
      {Rename{"/top", "/private/top"}, Rename{"/private/top", "/top"}}};
  const std::vector<AnyRequest> reads{Stat{file, Groups::size}, Stat{{directory, "file"}, Groups::size},
                                      Stat{{directory, "absent"}}, ListXattr{file}};
  for (const auto& [closure, reversal] : changes) {
    for (int count = 0; count < 50; ++count, world.run_for(100ms)) {
      for (const AnyRequest& read : reads)
        EXPECT_NE(get_status(execute_as_user(read)), Status::access_denied);
    }
    EXPECT_TRUE(std::get<StatReply>(execute_as_user(reads.front()).result.value()).is_cached);
    ASSERT_TRUE(execute(*admin, closure).result);
    for (int count = 0; count < 3; ++count) {
      for (const AnyRequest& read : reads)
        EXPECT_EQ(get_status(execute_as_user(read)), Status::access_denied);
    }
    ASSERT_TRUE(execute(*admin, reversal).result);
  }
}

// single_user_spurious_eacces
TEST_F(SingleUserTest, APathIsResolvedAgainAfterItsInodeMovedOutOfReach) {
  std::vector<HistoryRecord> records;
  std::size_t call_count = 0;
  for (int round = 0; round < 40; ++round) {
    const std::vector<AnyRequest> requests{Stat{"/top/inner/file", Groups::size},
                                           Stat{"/top/inner"},
                                           SetSize{"/top/inner/file", 1},
                                           List{"/top/inner"},
                                           Create{fmt::format("/top/inner/{}", round)},
                                           Link{"/top/inner/file", "/top/absent/link"}};
    admin->run_after(
        3ms, [this] { admin->execute(Rename{"/top/inner", "/private/inner"}, {}, [](const auto&) {}); });
    for (int step = 0; step < 20; ++step, world.run_for(1ms)) {
      for (const AnyRequest& request : requests) start_user_call(request, records);
      call_count += requests.size();
    }
    ASSERT_TRUE(world.run_until([&] { return records.size() == call_count; }, 30s));
    world.run_for(2s);
    ASSERT_TRUE(execute(*admin, Rename{"/private/inner", "/top/inner"}).result);
  }
  for (const HistoryRecord& record : records) {
    const Status status = get_status(record);
    ASSERT_TRUE(status == Status::ok || status == Status::not_found || status == Status::exists)
        << get_status_name(status) << " of request " << record.request.index();
  }
}

// single_user_resend_denied
TEST_F(SingleUserTest, AResendBeneathAClosedAncestorReportsWhatHappened) {
  const HistoryRecord applied = execute_until_unknown(Create{"/top/inner/applied"}, true);
  const HistoryRecord lost = execute_until_unknown(Create{"/top/inner/lost"}, false);
  const HistoryRecord lost_by_handle = execute_until_unknown(SetSize{file, 1}, false);
  ASSERT_TRUE(execute(*admin, Chmod{"/top", 0700}).result);
  EXPECT_EQ(std::get<InodeReply>(resend(applied).result.value()).inode,
            std::get<StatReply>(execute(*admin, Stat{"/top/inner/applied"}).result.value()).attributes.inode);
  EXPECT_EQ(get_status(resend(lost)), Status::access_denied);
  EXPECT_EQ(get_status(resend(lost_by_handle)), Status::access_denied);
  EXPECT_EQ(get_status(execute(*admin, Stat{"/top/inner/lost"})), Status::not_found);
}

// link_disables_ancestor_check
TEST_F(SingleUserTest, HardLinksAreProtected) {
  create_inode(Create{"/top/readable", 0644});
  create_inode(Create{"/top/setuid", 04666});
  ASSERT_TRUE(execute_as_user(Create{"/top/own", 0}).result);
  EXPECT_EQ(get_status(execute_as_user(Link{"/top/readable", "/top/link"})), Status::not_permitted);
  EXPECT_EQ(get_status(execute_as_user(Link{"/top/setuid", "/top/link"})), Status::not_permitted);
  EXPECT_EQ(get_status(execute_as_user(Link{"/top/readable", "/top/own"})), Status::exists);
  EXPECT_EQ(get_status(execute_as_user(Link{"/top/own", "/link"})), Status::access_denied);
  EXPECT_EQ(get_status(execute_as_user(Link{"/top/own", "/top/first"})), Status::ok);
  EXPECT_EQ(get_status(execute_as_user(Link{file, "/top/second"})), Status::ok);
}

// revoked_writes_through_resumed_server
TEST_F(SingleUserTest, AServerThatMissedARevocationServesItsHolderNothing) {
  ASSERT_TRUE(execute_as_user(List{"/top/inner"}).result);
  const InodeId own_file = std::get<InodeReply>(execute_as_user(Create{"/top/own"}).result.value()).inode;
  const auto get_mode = [&] {
    return std::get<StatReply>(execute(*admin, Stat{own_file}).result.value()).attributes.ownership->mode;
  };
  send_raw_chmod(ClientId{77}, own_file, 0600);
  ASSERT_EQ(get_mode(), 0600);
  servers.back().stall_membership_writes(1h);
  // The server fetches no further membership while it writes this one.
  revoke_certificate(CertificateSerial{6});
  for (Network::Host host = 0; host < 2; ++host) network.block(std::to_underlying(user_server), host);
  revoke_certificate(user_serial);
  world.run_for(10s);
  network.heal();
  world.run_for(5s);
  ASSERT_FALSE(has_stored_revocation(servers.back(), user_serial));
  ASSERT_EQ(servers.back().get_led_shard_count(), 0);
  // Only this server knows the holder's certificate.
  for (Network::Host host = 0; host < 2; ++host) network.block(user->get_host(), host);
  for (const AnyRequest& request :
       std::vector<AnyRequest>{List{"/top/inner"}, List{directory}, Stat{file}, Totals{directory},
                               Create{{directory, "revoked"}}, Create{"/top/inner/revoked"}}) {
    EXPECT_FALSE(execute_as_user(request, 2s).result) << request.index();
  }
  EXPECT_EQ(get_status(execute(*admin, Stat{"/top/inner/revoked"})), Status::not_found);
  send_raw_chmod(ClientId{78}, own_file, 0666);
  EXPECT_EQ(get_mode(), 0600);
}

// revocation_stalls_slow_cluster
TEST_F(SingleUserTest, AServerThatStillWritesARevocationServesOtherCertificates) {
  for (Network::Host host = 0; host < 2; ++host) network.block(user->get_host(), host);
  servers.back().stall_membership_writes(1h);
  revoke_certificate(CertificateSerial{6});
  ASSERT_FALSE(has_stored_revocation(servers.back(), CertificateSerial{6}));
  EXPECT_TRUE(execute_as_user(List{"/top/inner"}, 2s).result);
}

TEST_F(SingleUserTest, AServerThatStillWritesARevocationServesItsHolderNothing) {
  for (Network::Host host = 0; host < 2; ++host) network.block(user->get_host(), host);
  ASSERT_TRUE(execute_as_user(List{"/top/inner"}).result);
  servers.back().stall_membership_writes(1h);
  revoke_certificate(user_serial);
  ASSERT_FALSE(has_stored_revocation(servers.back(), user_serial));
  EXPECT_FALSE(execute_as_user(List{"/top/inner"}, 2s).result);
  // The closed session and the new connection are both rejected.
  const std::uint64_t rejection_count = world.get_counters().get("session.revoked_certificate");
  EXPECT_GT(rejection_count, 0U);
  send_raw_chmod(ClientId{77}, file, 0600);
  EXPECT_GT(world.get_counters().get("session.revoked_certificate"), rejection_count);
}

}  // namespace
}  // namespace fieldlock::simulation
