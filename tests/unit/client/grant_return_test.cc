#include <gmock/gmock.h>

#include "common/protocol/returned_keys.h"
#include "unit/client/core_fixture.h"

namespace fieldlock::client {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class GrantReturnTest : public CoreFixture {
 protected:
  /// Returns the keys that precede the mutation of `request`.
  std::vector<GrantKey> list_returned_keys(AnyRequest request) {
    server.returned_keys.clear();
    EXPECT_EQ(run_for_status(std::move(request)), Status::ok);
    return server.returned_keys;
  }

  /// Answers `request` with grants on its target.
  void run_with_grants(AnyRequest request) {
    server.is_withholding_results = true;
    const Outcome outcome = start_call(std::move(request));
    deliver_frames();
    server.is_withholding_results = false;
    const Call call = server.calls.back();
    const ReadCall read{.target = std::get<Mutation>(call.body).target, .selection = {Groups::simple}};
    send_to_client(
        MutationGrants{call.call_id, std::get<ReadResult>(server.answer_call({.body = read}).body)});
    send_to_client(server.answer_call(call));
    EXPECT_TRUE(wait_for_result(outcome));
  }
};

TEST_F(GrantReturnTest, AMutationReturnsOnlyTheCachedKeysThatItWrites) {
  run_stat("/a/b/file");
  EXPECT_THAT(list_returned_keys(Chmod{file}), ElementsAre(GrantKey::for_group(file, Groups::ownership)));
  EXPECT_THAT(list_returned_keys(Chmod{file}), IsEmpty());
  EXPECT_THAT(list_returned_keys(Mkdir{"/a/b"}), IsEmpty());
  EXPECT_TRUE(run_stat("/a/b/file", Groups::size).is_cached);
  EXPECT_FALSE(run_stat(file, Groups::ownership).is_cached);
  EXPECT_THAT(list_returned_keys(Unlink{"/a/b/file"}), SizeIs(1 + simple_groups.size()));
}

TEST_F(GrantReturnTest, AReadThatPrecedesAReturnGetsNoGrantOnItsKey) {
  run_stat(file, Groups::ownership);
  server.is_withholding_results = true;
  const Outcome read = start_call(Stat{file, Groups::simple});
  deliver_frames();
  const CallResult early_result = server.answer_call(server.calls.back());
  server.is_withholding_results = false;
  ASSERT_THAT(list_returned_keys(Chmod{file}), SizeIs(1));
  send_to_client(early_result);
  ASSERT_TRUE(wait_for_result(read));
  EXPECT_TRUE(run_stat(file, Groups::size).is_cached);
  EXPECT_FALSE(run_stat(file, Groups::ownership).is_cached);
  EXPECT_TRUE(run_stat(file, Groups::ownership).is_cached);
}

TEST_F(GrantReturnTest, AMutationRegainsTheKeyThatItHasReturned) {
  run_stat(file);
  run_with_grants(Chmod{file});
  EXPECT_THAT(server.returned_keys, SizeIs(1));
  EXPECT_TRUE(run_stat(file).is_cached);
}

TEST_F(GrantReturnTest, TheGrantsOfACreateEndWithAMutationTwoSecondsLater) {
  run_stat("/a/b/file");
  server.add_inode(directory_b, "new", FileType::file);
  run_with_grants(Create{"/a/b/new"});
  EXPECT_TRUE(run_stat("/a/b/new").is_cached);
  EXPECT_THAT(list_returned_keys(Create{"/a/b/second"}), IsEmpty());
  advance_time(2s);
  EXPECT_THAT(list_returned_keys(Create{"/a/b/third"}), SizeIs(1 + simple_groups.size()));
  EXPECT_TRUE(run_stat("/a/b/file").is_cached);
}

TEST_F(GrantReturnTest, AnOptionalGroupIsReadOnlyWithAnother) {
  const Stat stat{.location = file, .groups = Groups::simple, .optional_groups = Groups::size};
  EXPECT_TRUE(std::get<StatReply>(run_call(stat).value()).attributes.size);
  ASSERT_THAT(list_returned_keys(SetSize{file, 1}), SizeIs(1));
  const auto reply = std::get<StatReply>(run_call(stat).value());
  EXPECT_TRUE(reply.is_cached);
  EXPECT_EQ(reply.attributes.get_groups(), Groups::simple - Groups::size);
}

TEST(ReturnedKeysTest, ARequestThatPrecedesTheRememberedReturnsGetsNoGrant) {
  const auto make_key = [](std::uint64_t number) { return GrantKey::for_name(root_inode, number); };
  ReturnedKeys keys{/*generation_size=*/2};
  std::vector<ReturnedKeys::Position> positions;
  for (std::uint64_t number = 0; number < 6; ++number) {
    positions.push_back(keys.get_position());
    keys.record_return(make_key(number));
  }
  positions.push_back(keys.get_position());
  for (std::uint64_t index = 0; index < positions.size(); ++index) {
    for (std::uint64_t number = 0; number < 7; ++number) {
      EXPECT_EQ(keys.permits_grant(make_key(number), positions[index]),
                index >= 2 && (number < index || number == 6))
          << "position " << index << ", key " << number;
    }
  }
  keys.forget_keys();
  EXPECT_FALSE(keys.permits_grant(make_key(5), positions[5]));
  EXPECT_TRUE(keys.permits_grant(make_key(5), positions[6]));
}

}  // namespace
}  // namespace fieldlock::client
