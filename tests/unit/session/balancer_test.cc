#include "unit/session/session_fixture.h"

namespace fieldlock {
namespace {

class BalancerTest : public SessionFixture {
 protected:
  void SetUp() override { connect(client); }

  /// Only server 1 sends frames, and so reports a delay. Returns the redirects of the client.
  std::vector<Redirect> run_calls(Duration own_delay, Duration peer_delay, Duration duration) {
    get_context().mesh.set_own_delays(own_delay, own_delay);
    get_mesh(ServerId{1}).set_own_delays(peer_delay, peer_delay);
    for (const TimePoint end_time = get_time() + duration; get_time() < end_time; advance_time(10ms)) {
      queue_holder_message(first_shard, Announcement{});
      read_ownership(client, file);
    }
    return clients[client].get_all<Redirect>();
  }
};

TEST_F(BalancerTest, HotLeaderRedirectsOnceToAResponsiveServer) {
  hot_leaders = {ServerId{0}};
  const std::vector<Redirect> redirects = run_calls(4ms, 100us, 900ms);
  ASSERT_EQ(redirects.size(), 1U);
  EXPECT_EQ(redirects[0].server, ServerId{1});
}

TEST_F(BalancerTest, ADelayAloneMovesNoSession) { EXPECT_TRUE(run_calls(8ms, 10us, 1s).empty()); }

TEST_F(BalancerTest, MovesNoSessionToAnOverloadedServer) {
  hot_leaders = {ServerId{0}};
  get_context().mesh.set_own_round_trip(20ms);
  get_mesh(ServerId{1}).set_own_round_trip(5ms);
  EXPECT_TRUE(run_calls(9ms, 6ms, 1s).empty());
}

TEST_F(BalancerTest, HotLeaderRedirectsAtShortDelayUnlessPeerIsOneToo) {
  hot_leaders = {ServerId{0}, ServerId{1}};
  EXPECT_TRUE(run_calls(500us, 400us, 1s).empty());
  hot_leaders = {ServerId{0}};
  EXPECT_EQ(run_calls(500us, 400us, 500ms).size(), 1U);
}

TEST_F(BalancerTest, RedirectsOnlyToAMuchShorterRoundTrip) {
  get_context().mesh.set_own_round_trip(10ms);
  get_mesh(ServerId{1}).set_own_round_trip(8800us);
  EXPECT_TRUE(run_calls(100us, 100us, 1s).empty());
  get_mesh(ServerId{1}).set_own_round_trip(7ms);
  EXPECT_EQ(run_calls(100us, 100us, 900ms).size(), 1U);
}

TEST_F(BalancerTest, KeepsSessionsIfTheRoundTripsDifferByLessThanTheMinimum) {
  get_context().mesh.set_own_round_trip(800us);
  get_mesh(ServerId{1}).set_own_round_trip(100us);
  EXPECT_TRUE(run_calls(100us, 100us, 2s).empty());
}

TEST_F(BalancerTest, HotLeaderKeepsSessionsIfThePeersRoundTripOutweighsTheDelay) {
  hot_leaders = {ServerId{0}};
  get_context().mesh.set_own_round_trip(4ms);
  get_mesh(ServerId{1}).set_own_round_trip(8ms);
  EXPECT_TRUE(run_calls(500us, 100us, 1s).empty());
}

TEST_F(BalancerTest, KeepsNewSession) {
  hot_leaders = {ServerId{0}};
  EXPECT_TRUE(run_calls(20ms, 100us, 90ms).empty());
}

}  // namespace
}  // namespace fieldlock
