#include "unit/client/core_fixture.h"

namespace fieldlock::client {
namespace {

class RedirectTest : public CoreFixture {
 protected:
  static constexpr ServerId origin{0};
  static constexpr ServerId target{5};

  void SetUp() override { run_stat("/a/b/file"); }

  void redirect_to(ServerId id) {
    send_to_client(Redirect{id});
    deliver_frames();
  }
};

TEST_F(RedirectTest, MovesAndDropsGrants) {
  ASSERT_EQ(count_calls(Stat{"/a/b/file", Groups::simple}), 0U);
  redirect_to(target);
  EXPECT_EQ(core->get_server(), target);
  EXPECT_EQ(open_servers, std::set{target});
  EXPECT_EQ(server.goodbye_count, 1U);
  EXPECT_GT(count_calls(Stat{"/a/b/file", Groups::simple}), 0U);
}

TEST_F(RedirectTest, SessionWithLargeCacheAndFewCallsStays) {
  // Each file has two entries: its name and its inode.
  for (int index = 0; index < 600; ++index) {
    server.add_inode(root_inode, std::to_string(index), FileType::file);
    run_stat("/" + std::to_string(index));
  }
  advance_time(5s);
  redirect_to(target);
  EXPECT_EQ(core->get_server(), origin);
  EXPECT_EQ(count_calls(Stat{"/0", Groups::simple}), 0U);

  for (int index = 0; index < 600; ++index) ASSERT_EQ(run_for_status(Chmod{"/0", 0644}), Status::ok);
  redirect_to(target);
  EXPECT_EQ(core->get_server(), target);
}

TEST_F(RedirectTest, ResendsMutationInFlight) {
  server.is_withholding_results = true;
  const Outcome outcome = start_call(Create{"/new"});
  deliver_frames();
  server.is_withholding_results = false;
  redirect_to(target);
  EXPECT_EQ(get_status(wait_for_result(outcome)), Status::ok);
  const std::vector<Mutation> mutations = server.get_mutations();
  ASSERT_EQ(mutations.size(), 2U);
  EXPECT_EQ(mutations[1].sequence, mutations[0].sequence);
  EXPECT_TRUE(mutations[1].is_resent);
}

TEST_F(RedirectTest, KeepsServerAndGrantsIfTargetFails) {
  for (const auto behavior : {ServerBehavior::refusing, ServerBehavior::silent, ServerBehavior::isolated}) {
    behaviors[target] = behavior;
    const std::size_t initial_connect_count = connect_count;
    redirect_to(target);
    EXPECT_EQ(run_for_status(Create{"/new"}), Status::ok);
    advance_time(5s);
    EXPECT_EQ(connect_count, initial_connect_count + 1);
    EXPECT_EQ(open_servers, std::set{origin});
    EXPECT_EQ(count_calls(Stat{"/a/b/file", Groups::simple}), 0U);
  }
}

TEST_F(RedirectTest, FailsOverDuringMove) {
  behaviors[target] = ServerBehavior::silent;
  redirect_to(target);
  behaviors[origin] = ServerBehavior::refusing;
  disconnect_server();
  EXPECT_EQ(run_for_status(Create{"/new"}), Status::ok);
  EXPECT_EQ(open_servers.size(), 1U);
}

TEST_F(RedirectTest, LimitsRateOfMoves) {
  redirect_to(target);
  redirect_to(origin);
  EXPECT_EQ(core->get_server(), target);
  advance_time(3s);
  redirect_to(origin);
  EXPECT_EQ(core->get_server(), origin);
}

TEST_F(RedirectTest, StaysLongerAfterDroppingMoreGrants) {
  // With two entries for each file, the move drops 10 s worth of entries.
  for (int index = 0; index < 500; ++index) {
    server.add_inode(root_inode, std::to_string(index), FileType::file);
    run_stat("/" + std::to_string(index));
  }
  redirect_to(target);
  advance_time(9s);
  redirect_to(origin);
  EXPECT_EQ(core->get_server(), target);
  advance_time(2s);
  redirect_to(origin);
  EXPECT_EQ(core->get_server(), origin);
}

TEST_F(RedirectTest, IgnoresCurrentAndUnknownServer) {
  redirect_to(origin);
  redirect_to(ServerId{server_count});
  EXPECT_EQ(connect_count, 1U);
}

TEST_F(RedirectTest, PinnedSessionStays) {
  restart_core({.first_server = origin, .is_pinned = true});
  run_stat("/a/b/file");
  redirect_to(target);
  EXPECT_EQ(core->get_server(), origin);
}

}  // namespace
}  // namespace fieldlock::client
