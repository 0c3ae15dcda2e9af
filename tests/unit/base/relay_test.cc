#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <map>

#include "server/mesh/mesh.h"
#include "server/mesh/relay_grid.h"

namespace fieldlock {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;

using Link = std::pair<std::size_t, std::size_t>;

/// Meshes whose messages are numbers, on a network with one latency for all links.
class RelayTest : public testing::Test {
 public:
  static constexpr Duration step_duration = 1ms;
  /// In a grid of 6 by 6, these are the relays between servers 0 and 7, in order of preference.
  static constexpr std::size_t first_relay = 1;
  static constexpr std::size_t second_relay = 6;
  static constexpr std::size_t destination = 7;

  struct Server final : Transport {
    Server(RelayTest& test, ServerId self)
        : test(test),
          routes(test.scheduler, counters, self, {}),
          mesh(test.scheduler, *this, {self, Incarnation{1}}, max_server_count, &routes) {}

    void send_to_server(ServerId server, std::string_view frame) override {
      const Link link{std::to_underlying(mesh.get_self().server), std::to_underlying(server)};
      ++test.frame_counts[link];
      if (!test.blocked_links.contains(link))
        test.frames.emplace(test.scheduler.get_time() + test.latency, std::pair{link, std::string{frame}});
    }
    void send_to_client(ConnectionId /*connection*/, std::string_view /*frame*/) override {}
    void close_client(ConnectionId /*connection*/) override {}

    bool receive(std::size_t sender, std::string_view frame) {
      return mesh.receive(static_cast<ServerId>(sender), frame, [&](Peer origin, Channel, Decoder& decoder) {
        return decoder.read(messages[std::to_underlying(origin.server)].emplace_back());
      });
    }

    RelayTest& test;
    Counters counters;
    RelayRoutes routes;
    Mesh mesh;
    std::map<std::size_t, std::vector<std::uint64_t>> messages;  ///< By origin.
  };

  void start_servers(std::uint32_t server_count = 36, const std::set<ServerId>& neighbors = {}) {
    for (std::uint32_t index = 0; index < server_count; ++index) {
      servers.emplace_back(*this, static_cast<ServerId>(index))
          .mesh.configure_relays({.server_count = server_count}, neighbors);
    }
  }

  /// Server 0 sends `count_per_step` messages to each of `destinations` in each step.
  void run_for(Duration duration, const std::vector<std::size_t>& destinations = {destination},
               int count_per_step = 2) {
    for (const TimePoint end = scheduler.get_time() + duration; scheduler.get_time() < end;) {
      scheduler.set_time(scheduler.get_time() + step_duration, 0);
      scheduler.run_ready();
      while (!frames.empty() && frames.begin()->first <= scheduler.get_time()) {
        const auto [link, frame] = frames.extract(frames.begin()).mapped();
        EXPECT_TRUE(servers[link.second].receive(link.first, frame));
      }
      for (const std::size_t index : destinations) {
        for (int count = 0; count < count_per_step; ++count)
          servers[0].mesh.send(static_cast<ServerId>(index), Channel::holder, ++sent_counts[index]);
      }
      for (Server& server : servers) server.mesh.flush();
    }
  }

  /// Runs until the routes have settled, and returns the servers from which frames then reach `destination`.
  std::vector<std::size_t> find_last_hops() {
    run_for(1s);
    frame_counts.clear();
    std::vector<std::uint64_t>& received = servers[destination].messages[0];
    const std::size_t previous_count = received.size();
    run_for(200ms);
    EXPECT_GT(received.size(), previous_count + 350);
    EXPECT_EQ(std::ranges::adjacent_find(received, std::greater_equal{}), received.end());
    std::vector<std::size_t> last_hops;
    for (const auto& [link, count] : frame_counts) {
      // Probes alone are fewer.
      if (link.second == destination && count > 10) last_hops.push_back(link.first);
    }
    return last_hops;
  }

  /// Returns a frame from server 0 that contains `message`.
  std::string make_frame(const RelayMessage& message) {
    servers[0].mesh.send(ServerId{first_relay}, Channel::relay, message);
    servers[0].mesh.flush();
    return frames.rbegin()->second.second;
  }

  Scheduler scheduler;
  Duration latency = 2ms;
  std::deque<Server> servers;
  std::multimap<TimePoint, std::pair<Link, std::string>> frames;
  std::map<Link, std::size_t> frame_counts;
  std::set<Link> blocked_links;
  std::map<std::size_t, std::uint64_t> sent_counts;
};

TEST(RelayGrid, EachRelayHasALinkToBothEndsAndIsTheSameInBothDirections) {
  for (const std::size_t server_count : {3, 33, 36, 50}) {
    for (std::size_t first = 0; first < server_count; ++first) {
      for (std::size_t second = 0; second < server_count; ++second) {
        const RelayIndexes relays = find_relay_indexes(server_count, first, second);
        EXPECT_EQ(relays, find_relay_indexes(server_count, second, first));
        for (const std::size_t relay : relays) {
          EXPECT_TRUE(relay < server_count && relay != first && relay != second);
          EXPECT_THAT(find_relay_indexes(server_count, first, relay), IsEmpty());
          EXPECT_THAT(find_relay_indexes(server_count, relay, second), IsEmpty());
        }
      }
    }
  }
}

TEST(RelayGrid, AllServersRelayForAboutAsManyPairs) {
  constexpr std::size_t server_count = 256;
  std::vector<std::size_t> pair_counts(server_count);
  for (std::size_t first = 0; first < server_count; ++first) {
    for (std::size_t second = 0; second < first; ++second) {
      const RelayIndexes relays = find_relay_indexes(server_count, first, second);
      if (!relays.empty()) ++pair_counts[relays.front()];
    }
  }
  EXPECT_THAT(pair_counts, Each(testing::AllOf(testing::Ge(104), testing::Le(121))));
}

TEST_F(RelayTest, ARelayingServerUsesOnlyItsRowItsColumnAndItsNeighborsAndLosesNothing) {
  start_servers(36, {ServerId{35}});
  std::vector<std::size_t> destinations;
  for (std::size_t index = 1; index < servers.size(); ++index) destinations.push_back(index);
  run_for(500ms, destinations, 1);
  frame_counts.clear();
  run_for(200ms, destinations, 1);
  run_for(50ms, {});
  std::vector<std::size_t> peers;
  for (const auto& [link, count] : frame_counts) {
    if (link.first == 0) peers.push_back(link.second);
  }
  EXPECT_THAT(peers, ElementsAre(1, 2, 3, 4, 5, 6, 12, 18, 24, 30, 35));
  for (const std::size_t index : destinations) EXPECT_EQ(servers[index].messages[0].size(), 700U) << index;
}

TEST_F(RelayTest, ASmallClusterSendsEachFrameDirectlyAndAtOnce) {
  start_servers(max_small_cluster_server_count);
  run_for(1s);
  EXPECT_THAT(frame_counts, ElementsAre(std::pair{Link{0, destination}, 1000}));
  EXPECT_EQ(servers[0].mesh.get_reply_allowance(), Duration{});
}

TEST_F(RelayTest, AServerWithLittleLoadReturnsToDirectFrames) {
  start_servers();
  EXPECT_THAT(find_last_hops(), ElementsAre(first_relay));
  run_for(500ms, {});
  frame_counts.clear();
  for (int count = 0; count < 100; ++count) {
    run_for(step_duration, {destination}, 1);
    run_for(9 * step_duration, {});
  }
  EXPECT_THAT(frame_counts, ElementsAre(std::pair{Link{0, destination}, 100}));
}

TEST_F(RelayTest, RoutesAvoidEachFailedLinkAndKeepTheOrder) {
  start_servers();
  for (const Link& link : {Link{0, first_relay}, Link{first_relay, 0}, Link{first_relay, destination}}) {
    blocked_links = {link};
    EXPECT_THAT(find_last_hops(), ElementsAre(second_relay));
    blocked_links.insert({second_relay, destination});
    EXPECT_THAT(find_last_hops(), ElementsAre(0));
    blocked_links.clear();
    EXPECT_THAT(find_last_hops(), ElementsAre(first_relay));
  }
}

TEST_F(RelayTest, ADirectFrameThatOvertakesRelayedOnesCausesALossAndNoReordering) {
  start_servers();
  latency = 20ms;
  run_for(1s);
  const std::uint64_t generation = servers[destination].mesh.get_loss_generation(ServerId{0});
  servers[0].mesh.configure_relays({.server_count = 36}, {ServerId{destination}});
  run_for(100ms);
  run_for(100ms, {});
  const std::vector<std::uint64_t>& received = servers[destination].messages[0];
  EXPECT_TRUE(std::ranges::is_sorted(received));
  EXPECT_EQ(received.back(), sent_counts[destination]);
  EXPECT_LT(received.size(), sent_counts[destination]);
  EXPECT_NE(servers[destination].mesh.get_loss_generation(ServerId{0}), generation);
}

TEST_F(RelayTest, TheIntervalOfRoundsFollowsTheRoundTripUpToALimit) {
  start_servers();
  for (const auto& [new_latency, expected_count] : {std::pair{6ms, 83}, std::pair{50ms, 50}}) {
    latency = new_latency;
    run_for(10s);
    frame_counts.clear();
    run_for(1s);
    EXPECT_NEAR(frame_counts[Link(0, first_relay)], expected_count, 15);
  }
}

TEST_F(RelayTest, OnlyARoundWithFewMessagesTakesLessThanTheInterval) {
  start_servers(16);
  latency = 3ms;
  const auto count_frames = [&](int message_count_per_step) {
    frame_counts.clear();
    for (int step = 0; step < 1200; ++step) {
      // Server 0 hears from all others, and measures their round trip.
      for (std::size_t index = 1; index < servers.size(); ++index)
        servers[index].mesh.send(ServerId{0}, Channel::holder, std::uint64_t{});
      run_for(step_duration, {1}, message_count_per_step);
    }
    return frame_counts[Link(0, 1)];
  };
  count_frames(1);
  ASSERT_EQ(servers[0].mesh.get_round_interval(), 4ms);
  EXPECT_EQ(count_frames(1), 1200U);
  EXPECT_NEAR(count_frames(15), 1200ms / 4ms, RoundClock::burst_round_count);
}

/// Server 1 answers each message of server 0.
class RoundTest : public RelayTest {
 public:
  RoundTest() { start_servers(2); }

  /// Returns the frames that server 0 sent.
  std::size_t run_calls(Duration duration, std::size_t max_in_flight_count) {
    frame_counts.clear();
    for (; duration > 0s; duration -= step_duration) {
      run_for(step_duration, {1},
              sent_counts[1] - servers[0].messages[1].size() < max_in_flight_count ? 1 : 0);
      for (const std::uint64_t message : std::exchange(servers[1].messages[0], {}))
        servers[1].mesh.send(ServerId{0}, Channel::holder, message);
      servers[1].mesh.flush();
    }
    return frame_counts[Link(0, 1)];
  }
};

TEST_F(RoundTest, ALoadedLinkSendsAtTwoThirdsOfItsRoundTripUpToALimit) {
  for (const auto& [new_latency, interval] : {std::pair{3ms, 4ms}, {30ms, 6ms}, {3ms, 4ms}}) {
    latency = new_latency;
    run_calls(2s, 1000);
    EXPECT_NEAR(run_calls(1200ms, 1000), 1200ms / interval, 1);
    EXPECT_NEAR(servers[0].mesh.get_round_interval() / 1us, interval / 1us, 1);
    run_calls(100ms, 0);
    EXPECT_EQ(servers[0].messages[1].size(), sent_counts[1]);
  }
}

TEST_F(RoundTest, OneCallInFlightWaitsForNoRound) {
  latency = 3ms;
  run_calls(1s, 1000);
  run_calls(100ms, 0);
  // A call starts one step after the previous reply.
  EXPECT_EQ(run_calls(100 * (2 * latency + step_duration), 1), 100U);
}

TEST(RoundClock, AllowsABurstAndThenWakesItsLoopAtTheNextRound) {
  Scheduler scheduler;
  RoundClock clock{scheduler};
  int round_count = 0;
  for (; clock.is_round_due(); ++round_count) clock.record_round(2ms);
  EXPECT_EQ(round_count, RoundClock::burst_round_count);
  clock.request_round(scheduler.get_time() + 10ms);
  EXPECT_EQ(scheduler.get_next_deadline(), scheduler.get_time() + 10ms);
  clock.request_round();
  EXPECT_EQ(scheduler.get_next_deadline(), scheduler.get_time() + 2ms);
}

TEST(RoundClock, APartialRoundTakesItsShareAndKeepsTheBurst) {
  Scheduler scheduler;
  RoundClock clock{scheduler};
  for (int index = 0; index < 4; ++index) clock.record_round(2ms, 0.25);
  int round_count = 0;
  for (; clock.is_round_due(); ++round_count) clock.record_round(2ms);
  EXPECT_EQ(round_count, RoundClock::burst_round_count - 1);
}

TEST_F(RelayTest, RejectsAFalseOriginAnUnknownDestinationAndNesting) {
  start_servers();
  Server& relay = servers[first_relay];
  EXPECT_TRUE(relay.receive(0, make_frame(RelayedFrame{ServerId{0}, ServerId{destination}, "frame"})));
  EXPECT_FALSE(relay.receive(0, make_frame(RelayedFrame{ServerId{2}, ServerId{destination}, "frame"})));
  EXPECT_FALSE(relay.receive(0, make_frame(RelayedFrame{ServerId{0}, ServerId{max_server_count}, "frame"})));
  const std::string probe = make_frame(LinkProbe{});
  EXPECT_FALSE(relay.receive(0, make_frame(RelayedFrame{ServerId{2}, ServerId{first_relay}, probe})));
}

}  // namespace
}  // namespace fieldlock
