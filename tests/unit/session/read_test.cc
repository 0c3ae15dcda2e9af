#include "unit/session/session_fixture.h"

namespace fieldlock {
namespace {

class ReadTest : public SessionFixture {
 public:
  static constexpr InodeId subdirectory = make_inode_id(first_shard, first_shard, 4);

  void SetUp() override {
    connect(client);
    connect(other_client);
  }

  void start_lookup(ConnectionId connection, Groups groups = Groups::all) {
    start_call(connection, ReadCall{{2, 2}, {directory, "name"}, {groups}, true});
  }
  void start_path_lookup() {
    start_call(client, ReadCall{.credentials = {2, 2},
                                .target = {directory, "subdirectory"},
                                .selection = {Groups::ownership},
                                .further_steps = {{"name", {Groups::simple}}}});
  }
  void answer_subdirectory_lookup(std::uint16_t mode) {
    const ReceivedRequest request = take_request();
    ShardReadResult result = make_read_result(request, subdirectory, mode);
    result.binding->type = result.value->attributes.type = FileType::directory;
    send_reply(request, result);
    settle();
  }
  ReadResult get_read_result(ConnectionId connection = client) {
    return clients[connection].get_last_result<ReadResult>();
  }
  std::uint16_t get_last_mode(ConnectionId connection) {
    return get_last_value(connection).attributes.ownership.value_or(OwnershipGroup{}).mode;
  }
  static DirectoryEntry make_entry(std::string name, InodeId inode, Groups groups = Groups::none) {
    return {std::move(name), make_value(inode, groups).attributes};
  }
};

TEST_F(ReadTest, LooksANameUpInOneRoundTripAndThenFromCachedValues) {
  read_ownership(client, directory);
  start_lookup(client);
  answer_read(file);
  start_lookup(other_client);
  EXPECT_TRUE(requests.empty());
  for (const ConnectionId connection : {client, other_client}) {
    EXPECT_TRUE(get_read_result(connection).is_name_granted);
    EXPECT_EQ(get_read_result(connection).directory.value_or(InodeValue{}).granted, Groups::ownership);
    EXPECT_EQ(get_last_value(connection).attributes.get_groups(), Groups::simple);
    EXPECT_EQ(get_last_value(connection).granted, Groups::simple);
  }
}

TEST_F(ReadTest, ChecksSearchPermissionAtEveryStepOfAPath) {
  read_ownership(client, directory);
  start_path_lookup();
  answer_subdirectory_lookup(0750);
  EXPECT_TRUE(requests.empty());
  EXPECT_EQ(get_read_result().status, Status::ok);
  EXPECT_EQ(get_read_result().get_last_status(), Status::access_denied);
}

TEST_F(ReadTest, DoesNotGrantAnAncestorThatWasRecalledDuringThePathLookup) {
  read_ownership(client, directory);
  start_path_lookup();
  answer_subdirectory_lookup(0755);
  EXPECT_TRUE(completion_times.contains(recall(subdirectory)));
  answer_read(file);
  EXPECT_EQ(get_last_value(client).granted, Groups::none);
  const PathStepResult last = get_read_result().further_results.at(0);
  EXPECT_TRUE(last.is_name_granted);
  EXPECT_EQ(last.value.value_or(InodeValue{}).granted, Groups::simple);
}

TEST_F(ReadTest, RejectsInvalidPathSteps) {
  const Target target{directory, "name"};
  for (const ReadCall& read : {
           ReadCall{.target = target, .further_steps = {{".."}}},
           ReadCall{.target = target, .further_steps = {{""}}},
           ReadCall{.target = {directory}, .further_steps = {{"name"}}},
           ReadCall{.target = target, .selection = {Groups::xattr, true}, .further_steps = {{"name"}}},
           ReadCall{.target = target, .reserves_name = true, .further_steps = {{"name"}}},
           ReadCall{.target = target,
                    .further_steps = std::vector(max_path_step_count + 1, PathStep{"name"})},
       }) {
    start_call(client, read);
    ASSERT_TRUE(requests.empty());
    EXPECT_EQ(get_read_result().status, Status::invalid_argument);
  }
}

TEST_F(ReadTest, FetchesOnlyTheMissingGroups) {
  read_ownership(client, file);
  start_call(client, ReadCall{{}, {file}, {Groups::all}});
  EXPECT_EQ(std::get<ShardRead>(requests.at(0).message.body).selection.groups,
            Groups::simple - Groups::ownership);
  answer_read(file);
  EXPECT_EQ(get_last_value(client).granted, Groups::simple);
}

TEST_F(ReadTest, GrantsAnAbsentName) {
  read_ownership(client, directory);
  start_lookup(client);
  const ReceivedRequest request = take_request();
  send_reply(request, ShardReadResult{.status = Status::not_found,
                                      .is_name_granted = true,
                                      .lease = make_read_result(request, file).lease});
  settle();
  start_lookup(other_client);
  EXPECT_EQ(get_read_result(other_client).status, Status::not_found);
  EXPECT_TRUE(get_read_result(other_client).is_name_granted);
}

TEST_F(ReadTest, ChecksTheDirectoryBeforeTheName) {
  start_lookup(client);
  answer_read(directory, 0750);
  EXPECT_EQ(get_read_result().status, Status::access_denied);
  start_call(client, ReadCall{{}, {file, "name"}});
  answer_read(file);
  EXPECT_EQ(get_read_result().status, Status::not_directory);
  EXPECT_TRUE(requests.empty());
}

TEST_F(ReadTest, LooksTheNameUpAgainWhenARenameReplacedItsInode) {
  read_ownership(client, directory);
  start_lookup(client);
  ShardReadResult old_binding{.binding = Binding{remote_file}};
  answer_request(old_binding);
  answer_request(ShardReadResult{Status::stale});
  answer_read(file);
  EXPECT_EQ(get_last_value(client).attributes.inode, file);
}

TEST_F(ReadTest, DoesNotGrantAValueWhoseCachedValueWasReplacedDuringTheCall) {
  read_ownership(client, file);
  start_call(other_client, ReadCall{{}, {file}, {Groups::ownership | Groups::size}});
  const ReceivedRequest size_request = take_request();
  recall(file);
  acknowledge_revokes(client);
  start_call(client, ReadCall{{}, {file}, {Groups::ownership}});
  answer_read(file, 0600);
  send_reply(size_request, make_read_result(size_request, file));
  settle();
  EXPECT_EQ(get_last_mode(other_client), 0755);
  EXPECT_EQ(get_last_value(other_client).granted, Groups::size);
}

TEST_F(ReadTest, HandlesAGrantAndItsRecallInOneFrameInOrder) {
  start_call(client, ReadCall{{}, {file}, {Groups::ownership}});
  const ReceivedRequest request = take_request();
  send_reply(request, make_read_result(request, file));
  EXPECT_TRUE(completion_times.contains(recall(file)));
  EXPECT_EQ(get_last_value(client).granted, Groups::none);
  EXPECT_FALSE(server->get_ownership_cache().find_ownership(file));
}

TEST_F(ReadTest, NeverAnswersAReadFromARequestThatBeganBeforeIt) {
  start_call(client, ReadCall{{}, {file}, {Groups::ownership}});
  start_call(other_client, ReadCall{{}, {file}, {Groups::ownership}});
  answer_request(ShardReadResult{.value = make_value(file, Groups::ownership, 0644)});
  answer_request(ShardReadResult{.value = make_value(file, Groups::ownership, 0600)});
  EXPECT_EQ(get_last_mode(client), 0644);
  EXPECT_EQ(get_last_mode(other_client), 0600);
}

TEST_F(ReadTest, SharesTheNextDirstatRequest) {
  const ReadCall call{{}, {directory}, {Groups::dirstat}};
  for (int index = 0; index < 8; ++index) start_call(client, call);
  for (int index = 0; index < 10; ++index) start_call(other_client, call);
  ASSERT_EQ(requests.size(), 8U);
  for (int index = 0; index < 8; ++index) answer_read(directory);
  EXPECT_EQ(get_last_value(client).attributes.get_groups(), Groups::dirstat);
  EXPECT_TRUE(clients[other_client].get_all<CallResult>().empty());
  answer_read(directory);
  EXPECT_EQ(clients[other_client].get_all<CallResult>().size(), 10U);
  EXPECT_TRUE(requests.empty());
}

TEST_F(ReadTest, AnswersASharedTotalsReadAfterItsFirstCallerTimedOut) {
  for (int index = 0; index < 8; ++index) start_call(client, TotalsCall{directory}, 10);
  start_call(other_client, TotalsCall{directory});
  const ReceivedRequest first = take_request();
  advance_time(200ms);
  requests.clear();
  send_reply(first, TotalsResult{Status::ok, {1}});
  answer_request(TotalsResult{Status::ok, {2}});
  EXPECT_TRUE(clients[client].get_all<CallResult>().empty());
  EXPECT_EQ(clients[other_client].get_last_result<TotalsResult>().totals.file_count, 2U);
}

TEST_F(ReadTest, SharesOneFetchOfOwnershipAmongAuthorities) {
  TaskScope scope;
  for (int index = 0; index < 3; ++index)
    scope.spawn(server->get_ownership_cache().fetch_ownership(directory));
  answer_read(directory);
  EXPECT_EQ(scope.get_task_count(), 0U);
  EXPECT_TRUE(requests.empty());
  EXPECT_TRUE(server->get_ownership_cache().find_ownership(directory));
}

TEST_F(ReadTest, FillsAPageAcrossFragmentsAndSkipsOnlyNamesThatAreGone) {
  read_ownership(client, directory);
  start_call(client, ListCall{{}, directory, {{}}, 3, Groups::size});
  answer_request(ListPage{Status::ok, {make_entry("remote", remote_file)}, {{10}}});
  answer_request(ListPage{
      Status::ok, {make_entry("replaced", remote_file), make_entry("removed", remote_file)}, {{20}}});
  ASSERT_EQ(requests.size(), 2U);
  answer_request(ShardAttributesResult{{make_entry("remote", remote_file, Groups::size).attributes}});
  answer_request(ShardAttributesResult{{std::nullopt, std::nullopt}});
  ASSERT_EQ(requests.size(), 2U);
  answer_request(ShardReadResult{Status::stale});
  answer_request(ShardReadResult{Status::stale});
  answer_read(file);
  answer_request(ShardReadResult{Status::not_found});
  answer_request(ListPage{Status::ok, {make_entry("local", file)}});
  answer_request(ShardAttributesResult{{make_entry("local", file, Groups::size).attributes}});
  const auto page = clients[client].get_last_result<ListPage>();
  std::vector<std::pair<std::string, InodeId>> entries;
  for (const DirectoryEntry& entry : page.entries) {
    EXPECT_EQ(entry.attributes.get_groups(), Groups::size);
    entries.emplace_back(entry.name, entry.attributes.inode);
  }
  using testing::Pair;
  EXPECT_THAT(entries,
              testing::ElementsAre(Pair("remote", remote_file), Pair("replaced", file), Pair("local", file)));
  EXPECT_TRUE(page.next.empty());
}

TEST_F(ReadTest, NeedsSearchPermissionOnlyToListAttributes) {
  start_call(client, ListCall{{2, 2}, directory, {{}}, 10, Groups::size});
  answer_read(directory, 0744);
  EXPECT_EQ(clients[client].get_last_result<ListPage>().status, Status::access_denied);
  start_call(client, ListCall{{2, 2}, directory, {{}}, 10});
  answer_request(ListPage{});
  EXPECT_EQ(clients[client].get_last_result<ListPage>().status, Status::ok);
}

TEST_F(ReadTest, LocatesFilesAndFragments) {
  elect_leader(second_shard);
  start_call(client, LocateCall{remote_file});
  answer_request(ShardLayoutResult{Status::not_directory});
  EXPECT_EQ(clients[client].get_last_result<LocateResult>().status, Status::ok);
  EXPECT_EQ(clients[client].get_last_result<LocateResult>().server, ServerId{2});
  start_call(client, LocateCall{directory});
  answer_request(ShardLayoutResult{Status::ok, {{{{0, 1}, first_shard}, {{1, 1}, second_shard}}}});
  EXPECT_THAT(clients[client].get_last_result<LocateResult>().fragment_servers,
              testing::ElementsAre(ServerId{1}, ServerId{2}));
}

}  // namespace
}  // namespace fieldlock
