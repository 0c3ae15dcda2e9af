// Restricted clients beside an admin. See the script guessed_handle_bypasses_ancestors.

#include <gtest/gtest.h>

#include "client/handle_signatures.h"
#include "client/message_codec.h"
#include "simulation/directed_cluster.h"

namespace fieldlock::simulation {
namespace {

const Credentials user_credentials{1000, 1000};

/// Servers 0 and 1 see the admin's certificate, and the others a restricted one.
class SignedHandleTest : public testing::TestWithParam<Role>, public DirectedCluster {
 protected:
  void SetUp() override {
    options.cluster_map = {5, 5, 2};
    ASSERT_TRUE(start_servers());
    set_serial(5);
    admin = &add_client();
    for (Network::Host host = 2; host < servers.size(); ++host) network.block(admin->get_host(), host);
    user = &add_user(ServerId{2});
    create_inode(Mkdir{"/private", 0700});
    create_inode(Mkdir{"/private/inner", 0777});
    hidden = create_inode(Create{"/private/inner/file", 0666});
    create_inode(Mkdir{"/top", 0777});
    file = create_inode(Create{"/top/file", 0666});
  }

  void set_serial(std::uint64_t serial) {
    for (std::size_t index = 2; index < servers.size(); ++index)
      servers[index].set_client_principal({GetParam(), "user", CertificateSerial{serial}, user_credentials});
  }

  /// All users share their signatures, as the sessions of a Cluster do.
  ClientProcess& add_user(ServerId server) {
    ClientProcess& client =
        clients.emplace_back(world, network, history, random.draw_seed(),
                             SessionCoreOptions{.server_count = 5,
                                                .first_server = server,
                                                .is_pinned = true,
                                                .is_single_user = GetParam() == Role::single_user,
                                                .handle_signatures = signatures});
    for (Network::Host host = 0; host < 2; ++host) network.block(client.get_host(), host);
    client.start();
    return client;
  }

  InodeId create_inode(const AnyRequest& request) {
    return std::get<InodeReply>(execute(*admin, request).result.value()).inode;
  }

  Result<AnyReply> execute_as_user(const AnyRequest& request) {
    std::optional<Result<AnyReply>> result;
    user->run_after(0s, [&] {
      user->execute(request, {user_credentials, 60s},
                    [&](const HistoryRecord& record) { result = record.result; });
    });
    while (!result) world.run_for(1ms);
    return *result;
  }

  Status get_status(const AnyRequest& request) {
    const Result<AnyReply> result = execute_as_user(request);
    return result ? Status::ok : result.error().status;
  }

  /// Sends `mutation` without the library, and returns its result.
  CallResult send_mutation(Target target, Operation operation) {
    struct : ClientEndpoint {
      void receive(ServerId /*server*/, ConnectionId /*connection*/,
                   std::optional<std::string> frame) override {
        const std::string bytes = frame.value_or("");
        Decoder decoder{bytes};
        for (ServerMessage message; decoder.read(message);) {
          if (const auto* call_result = std::get_if<CallResult>(&message)) result = *call_result;
        }
      }
      std::optional<CallResult> result;
    } static endpoint;
    endpoint.result.reset();
    std::string frame;
    client::append_message(frame, Hello{protocol_version, ClientId{77}});
    client::append_message(frame, Call{.call_id = 1,
                                       .timeout_ms = 5000,
                                       .body = Mutation{.client = ClientId{77},
                                                        .sequence = 1,
                                                        .epoch = servers[2].get_max_request_epoch(),
                                                        .credentials = user_credentials,
                                                        .target = std::move(target),
                                                        .operation = std::move(operation)}});
    network.send_to_server(network.connect(network.add_client(), endpoint, ServerId{2}), std::move(frame));
    EXPECT_TRUE(world.run_until([&] { return endpoint.result.has_value(); }, 10s));
    return endpoint.result.value_or(CallResult{});
  }

  std::shared_ptr<client::HandleSignatures> signatures = std::make_shared<client::HandleSignatures>();
  ClientProcess* admin = nullptr;
  ClientProcess* user = nullptr;
  InodeId hidden{};
  InodeId file{};
};

TEST_P(SignedHandleTest, AGuessedHandleReachesOnlyWhatAPathWould) {
  EXPECT_EQ(get_status(Stat{file}), Status::ok);
  ASSERT_TRUE(execute(*admin, Link{hidden, "/private/second"}).result);
  signatures->record_handles({{hidden, 6, 12345}});
  signatures->retain_handle(hidden);
  for (const AnyRequest& request : std::vector<AnyRequest>{
           Stat{hidden}, SetSize{hidden, 1}, ListXattr{hidden}, Link{hidden, "/top/stolen"}, Locate{hidden}})
    EXPECT_EQ(get_status(request), Status::access_denied) << request.index();
}

TEST_P(SignedHandleTest, AFileIsReachedThroughAnyOfItsLinks) {
  ASSERT_TRUE(execute(*admin, Link{hidden, "/top/link"}).result);
  EXPECT_EQ(get_status(SetSize{"/top/link", 1}), Status::ok);
  EXPECT_EQ(get_status(Stat{"/top/link"}), Status::ok);
  EXPECT_EQ(get_status(SetSize{hidden, 2}), Status::ok);
}

TEST_P(SignedHandleTest, AnOpenFileOutlivesAChmodAClosedAncestorAndEveryServer) {
  ASSERT_EQ(get_status(Stat{"/top/file"}), Status::ok);
  ASSERT_TRUE(execute(*admin, Chmod{file, 0600}).result);
  ASSERT_TRUE(execute(*admin, Chmod{"/top", 0700}).result);
  const SetSize write{.location = file, .size = 1, .is_open_for_writing = true};
  EXPECT_EQ(get_status(write), Status::access_denied);
  signatures->retain_handle(file);
  EXPECT_EQ(get_status(write), Status::ok);
  EXPECT_EQ(get_status(SetSize{file, 2}), Status::access_denied);

  for (ServerProcess& server : servers) server.crash(true);
  for (ServerProcess& server : servers) server.start();
  ASSERT_TRUE(wait_until_up());
  for (const std::size_t index : {0, 2}) servers[index].crash(true);
  EXPECT_EQ(get_status(write), Status::ok);
  EXPECT_NE(user->get_server(), ServerId{2});

  set_serial(6);
  user = &add_user(ServerId{3});
  EXPECT_EQ(get_status(write), Status::access_denied);
}

TEST_P(SignedHandleTest, AnOpenFileGainsNoAccessThatItNeverHad) {
  ASSERT_TRUE(execute(*admin, Chmod{file, 0644}).result);
  ASSERT_EQ(get_status(Stat{"/top/file"}), Status::ok);
  signatures->retain_handle(file);
  EXPECT_EQ(get_status(SetSize{.location = file, .size = 1, .is_open_for_writing = true}),
            Status::access_denied);
}

TEST_P(SignedHandleTest, TheStoredResultOfAnUnlockYieldsNoSignature) {
  // A name of this directory is on the shard that stores the result.
  const InodeId directory = create_inode(Mkdir{"/spread", 0777, 8, 5});
  ASSERT_EQ(get_status(Stat{directory}), Status::ok);
  send_mutation({hidden}, UnlockOperation{Groups::size});
  for (int index = 0; index < 64; ++index) {
    for (const SignedHandle& handle :
         send_mutation({directory, std::to_string(index)}, CreateOperation{}).handles)
      EXPECT_NE(handle.inode, hidden);
  }
}

class ComputeNodeTest : public SignedHandleTest {};

TEST_P(ComputeNodeTest, ASignedHandleNeedsNoCheckOfItsAncestors) {
  const std::uint64_t check_count = world.get_counters().get("session.ancestor_checks");
  const InodeId directory = std::get<InodeReply>(execute_as_user(Mkdir{"/top/own"}).value()).inode;
  const InodeId created = std::get<InodeReply>(execute_as_user(Create{{directory, "new"}}).value()).inode;
  ASSERT_TRUE(execute(*admin, Chmod{"/", 0700}).result);
  for (const AnyRequest& request :
       std::vector<AnyRequest>{SetSize{created, 1}, List{directory}, List{{directory, ".."}}})
    EXPECT_EQ(get_status(request), Status::ok) << request.index();
  EXPECT_EQ(world.get_counters().get("session.ancestor_checks"), check_count);
  EXPECT_EQ(get_status(Stat{"/top/own"}), Status::access_denied);
}

INSTANTIATE_TEST_SUITE_P(Roles, SignedHandleTest, testing::Values(Role::single_user, Role::compute_node));
INSTANTIATE_TEST_SUITE_P(Roles, ComputeNodeTest, testing::Values(Role::compute_node));

}  // namespace
}  // namespace fieldlock::simulation
