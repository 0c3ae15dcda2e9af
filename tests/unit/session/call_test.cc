#include "fieldlock/limits.h"
#include "unit/session/session_fixture.h"

namespace fieldlock {
namespace {

class CallTest : public SessionFixture {
 public:
  static constexpr InodeId homeless_inode = make_inode_id(ShardId{server_count}, first_shard, 1);

  void SetUp() override { connect(client); }

  static Mutation make_mutation(Operation operation = CreateOperation{},
                                Target target = {directory, "name"}) {
    return {
        .client = ClientId{1}, .sequence = 1, .target = std::move(target), .operation = std::move(operation)};
  }

  template <class Result>
  Status get_immediate_status(CallBody body) {
    clients[client].messages.clear();
    start_call(client, std::move(body));
    EXPECT_TRUE(requests.empty());
    return clients[client].get_last_result<Result>().status;
  }

  void expect_rejection(ConnectionId connection, std::string_view reason) {
    EXPECT_THAT(clients[connection].get_last<Rejection>().reason, testing::HasSubstr(reason));
    EXPECT_TRUE(clients[connection].is_closed);
  }
};

TEST_F(CallTest, ForwardsAMutationAndItsResult) {
  start_call(client, make_mutation());
  EXPECT_EQ(requests.at(0).message.shard, first_shard);
  answer_request(MutationResult{.inode = file});
  EXPECT_EQ(clients[client].get_last_result<MutationResult>().inode, file);
}

TEST_F(CallTest, AnswersStaleForInodesWithoutAHomeShard) {
  EXPECT_EQ(get_immediate_status<ReadResult>(ReadCall{{}, {homeless_inode}}), Status::stale);
  EXPECT_EQ(get_immediate_status<ListPage>(ListCall{{}, homeless_inode, {{}}, 1}), Status::stale);
  EXPECT_EQ(get_immediate_status<TotalsResult>(TotalsCall{homeless_inode}), Status::stale);
  EXPECT_EQ(get_immediate_status<LocateResult>(LocateCall{homeless_inode}), Status::stale);
  for (const Mutation& mutation :
       {make_mutation(ChmodOperation{}, {homeless_inode}), make_mutation(LinkOperation{homeless_inode}),
        make_mutation(RenameOperation{{homeless_inode, "name"}})}) {
    EXPECT_EQ(get_immediate_status<MutationResult>(mutation), Status::stale);
  }
}

TEST_F(CallTest, RefusesInvalidArguments) {
  Mutation foreign = make_mutation();
  foreign.client = ClientId{2};
  EXPECT_EQ(get_immediate_status<MutationResult>(foreign), Status::invalid_argument);
  EXPECT_EQ(get_immediate_status<ReadResult>(ReadCall{{}, {directory, "a/b"}}), Status::invalid_argument);
  EXPECT_EQ(get_immediate_status<ReadResult>(ReadCall{{}, {directory, std::string(max_name_bytes + 1, 'a')}}),
            Status::name_too_long);
  for (const ListCall& call :
       {ListCall{{}, directory, {{}}, 0}, ListCall{{}, directory, {{}}, max_list_entry_count + 1},
        ListCall{{}, directory, {{name_hash_end}}, 1}, ListCall{{}, directory, {}, 1},
        ListCall{{}, directory, {{0, "", 5}, {4}}, 1}}) {
    EXPECT_EQ(get_immediate_status<ListPage>(call), Status::invalid_argument);
  }
}

TEST_F(CallTest, RefusesCallsAboveTheSessionLimitUntilOneTimesOut) {
  restart_server({.max_calls_per_session = 1});
  connect(client);
  start_call(client, make_mutation(), 50);
  const ReceivedRequest request = take_request();
  start_call(client, make_mutation());
  EXPECT_EQ(clients[client].get_last_result<MutationResult>().outcome, MutationOutcome::refused);
  EXPECT_EQ(get_immediate_status<ReadResult>(ReadCall{{}, {file}}), Status::retry);
  advance_time(200ms);
  requests.clear();
  send_reply(request, MutationResult{});
  settle();
  EXPECT_EQ(clients[client].get_all<CallResult>().size(), 1U);
  EXPECT_EQ(read_ownership(client, file), Groups::ownership);
}

TEST_F(CallTest, StopsResendingTheCallsOfADisconnectedClient) {
  start_call(client, make_mutation());
  start_call(client, ReadCall{{}, {file}});
  start_call(client, TotalsCall{directory});
  server->handle_client_disconnect(client);
  advance_time(200ms);
  requests.clear();
  elect_leader(first_shard);
  EXPECT_TRUE(requests.empty());
}

TEST_F(CallTest, RejectsProtocolViolations) {
  for (const ConnectionId connection : {ConnectionId{2}, ConnectionId{3}})
    server->handle_client_connect(connection, {Role::admin});
  send(ConnectionId{2}, Hello{protocol_version + 1, ClientId{2}});
  expect_rejection(ConnectionId{2}, "protocol version");
  renew(ConnectionId{3});
  expect_rejection(ConnectionId{3}, "Hello");
  connect(ConnectionId{4});
  send(ConnectionId{4}, RevokeAcknowledgement{1});
  expect_rejection(ConnectionId{4}, "revoke_sequence");
}

TEST_F(CallTest, RejectsEveryTruncationOfACall) {
  const std::string frame = encode(ClientMessage{Call{1, 1000, make_mutation()}});
  for (std::size_t size = 1; size < frame.size(); ++size) {
    const ConnectionId connection{100 + size};
    connect(connection);
    server->receive_from_client(connection, frame.substr(0, size));
    expect_rejection(connection, "malformed");
  }
}

TEST_F(CallTest, IgnoresFramesThatFollowARejection) {
  const ConnectionId connection{2};
  connect(connection);
  send(connection, RevokeAcknowledgement{1});
  expect_rejection(connection, "revoke_sequence");
  const std::size_t frame_count = clients[connection].frame_count;
  send(connection, Hello{protocol_version, ClientId{2}});
  start_call(connection, make_mutation());
  EXPECT_EQ(clients[connection].frame_count, frame_count);
  EXPECT_EQ(counters.get("session.calls"), 0U);
}

TEST_F(CallTest, KeepsTheGrantsOfARejectedSession) {
  read_ownership(client, file);
  server->receive_from_client(client, "\x7f");
  expect_rejection(client, "malformed");
  EXPECT_FALSE(completion_times.contains(recall(file)));
}

TEST_F(CallTest, DeclaresOnlyExistingServersLost) {
  start_call(client, DeclareLostCall{{ServerId{2}}});
  EXPECT_TRUE(clients[client].get_last_result<StatusResult>().is_up);
  start_call(client, DeclareLostCall{{ServerId{server_count}}});
  expect_rejection(client, "server ids");
  EXPECT_EQ(counters.get("test.declared_lost"), 1U);
}

TEST_F(CallTest, TellsClientsWhenTheServerIsIsolated) {
  read_ownership(client, file);
  renew(client);
  EXPECT_TRUE(clients[client].get_last<LeaseUpdate>().is_connected);
  unreachable_receivers = {ServerId{0}};
  advance_time(lease_duration);
  renew(client);
  EXPECT_FALSE(clients[client].get_last<LeaseUpdate>().is_connected);
}

}  // namespace
}  // namespace fieldlock
