#include "unit/session/session_fixture.h"

namespace fieldlock {
namespace {

class FrameIntervalTest : public SessionFixture {
 protected:
  void SetUp() override { connect_with_latency(1500us); }

  /// Frames take `latency` each way until the server has measured the round trip.
  void connect_with_latency(Duration latency) {
    while (get_context().mesh.get_round_interval() == 0s) {
      for (const ServerId sender : {ServerId{0}, ServerId{1}}) {
        const ServerId receiver = sender == ServerId{0} ? ServerId{1} : ServerId{0};
        get_mesh(sender).send(receiver, Channel::shard_reply, ShardReply{});
        get_mesh(sender).flush();
        scheduler.set_time(get_time() + latency, 0);
        settle();
      }
    }
    connect(client);
    advance_time(interval);
  }

  std::size_t count_results() { return clients[client].get_all<CallResult>().size(); }

  void start_chmods(std::uint64_t count) {
    for (std::uint64_t sequence = 1; sequence <= count; ++sequence) {
      start_call(client, Mutation{.client = ClientId{1},
                                  .sequence = sequence,
                                  .epoch = 1,
                                  .target = {file},
                                  .operation = ChmodOperation{0600}});
    }
    // No frame between the servers may wait for a round.
    advance_time(2 * RoundClock::burst_round_count * interval);
  }

  static constexpr Duration interval = 2ms;
};

TEST_F(FrameIntervalTest, ASessionWithFewCallsGetsEachResultAtOnce) {
  start_chmods(4);
  for (std::size_t count = 1; count <= 4; ++count) {
    answer_request(MutationResult{});
    EXPECT_EQ(count_results(), count);
  }
}

TEST_F(FrameIntervalTest, ASessionWithManyCallsGetsOneFramePerInterval) {
  start_chmods(7);
  const std::size_t frame_count = clients[client].frame_count;
  for (int count = 0; count < 3; ++count) answer_request(MutationResult{});
  advance_time(interval - 1us);
  EXPECT_EQ(count_results(), 1U);
  advance_time(1us);
  EXPECT_EQ(count_results(), 3U);
  EXPECT_EQ(clients[client].frame_count, frame_count + 2);
}

class CongestedFrameIntervalTest : public FrameIntervalTest {
 protected:
  void SetUp() override { connect_with_latency(3ms); }
};

TEST_F(CongestedFrameIntervalTest, ASessionWithTwoFurtherCallsGetsOneFramePerRoundTrip) {
  start_chmods(4);
  for (int count = 0; count < 2; ++count) answer_request(MutationResult{});
  advance_time(6ms - 1us);
  EXPECT_EQ(count_results(), 1U);
  advance_time(1us);
  EXPECT_EQ(count_results(), 2U);
  answer_request(MutationResult{});
  EXPECT_EQ(count_results(), 3U);
}

}  // namespace
}  // namespace fieldlock
