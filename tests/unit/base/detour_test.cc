#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <set>

#include "server/mesh/mesh.h"

namespace fieldlock {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

using Link = std::pair<std::size_t, std::size_t>;

/// Meshes that exchange numbered requests and replies, and check that none is duplicated or reordered.
class DetourTest : public testing::Test {
 public:
  static constexpr Duration link_latency = 5ms;
  static constexpr int steps_per_request = 20;

  struct Server final : Transport {
    Server(DetourTest& test, ServerId self)
        : test(test),
          index(std::to_underlying(self)),
          detours(test.scheduler, *this, counters, self, {}),
          mesh(test.scheduler, *this, {self, Incarnation{1}}, max_server_count, nullptr, &detours) {}

    void send_to_server(ServerId server, std::string_view frame) override {
      const Link link{index, std::to_underlying(server)};
      if (Detours::is_detour_frame(frame)) ++test.detour_frame_count;
      if (!test.blocked_links.contains(link)) test.frames.emplace_back(link, frame);
    }
    void send_to_client(ConnectionId /*connection*/, std::string_view /*frame*/) override {}
    void close_client(ConnectionId /*connection*/) override {}

    bool receive_frame(std::size_t sender, std::string_view frame) {
      const auto handle_message = [&](Peer origin, Channel channel, Decoder& decoder) {
        std::uint64_t number = 0;
        if (!decoder.read(number)) return false;
        EXPECT_LT(std::exchange(last_numbers[{origin.server, channel}], number), number);
        if (channel == Channel::shard_request) {
          mesh.send(origin.server, Channel::shard_reply, number);
        } else {
          ++test.reply_counts[{index, std::to_underlying(origin.server)}];
        }
        return true;
      };
      return mesh.receive(static_cast<ServerId>(sender), frame, handle_message);
    }

    DetourTest& test;
    std::size_t index;
    Counters counters;
    Detours detours;
    Mesh mesh;
    std::map<std::pair<ServerId, Channel>, std::uint64_t> last_numbers;
  };

  /// Servers with adjacent ids send requests to each other, as the replicator's status messages do.
  void start_servers(std::uint32_t server_count) {
    for (std::uint32_t index = 0; index < server_count; ++index) {
      servers.emplace_back(*this, static_cast<ServerId>(index))
          .mesh.configure_relays({.server_count = server_count}, {});
      flows.insert({{index, (index + 1) % server_count}, {(index + 1) % server_count, index}});
    }
  }

  void cut_link(std::size_t first, std::size_t second) {
    blocked_links.insert({{first, second}, {second, first}});
  }

  void run_for(Duration duration) {
    for (const TimePoint end = scheduler.get_time() + duration; scheduler.get_time() < end;) {
      scheduler.set_time(scheduler.get_time() + link_latency, 0);
      scheduler.run_ready();
      for (const auto& [link, frame] : std::exchange(frames, {}))
        EXPECT_TRUE(servers[link.second].receive_frame(link.first, frame));
      if (++step_count % steps_per_request == 0) {
        for (const auto& [origin, destination] : flows)
          servers[origin].mesh.send(static_cast<ServerId>(destination), Channel::shard_request, step_count);
      }
      for (Server& server : servers) server.mesh.flush();
    }
  }

  /// Checks that every flow gets a reply to each request for two seconds.
  void expect_all_replies() {
    reply_counts.clear();
    run_for(2s);
    for (const Link& flow : flows)
      EXPECT_EQ(reply_counts[flow], 2s / link_latency / steps_per_request)
          << flow.first << " to " << flow.second;
  }

  Scheduler scheduler;
  std::deque<Server> servers;
  std::vector<std::pair<Link, std::string>> frames;
  std::set<Link> flows;
  std::set<Link> blocked_links;
  std::map<Link, std::int64_t> reply_counts;
  std::uint64_t step_count = 0;
  std::size_t detour_frame_count = 0;
};

TEST_F(DetourTest, HealthyLinksCarryNoExtraFrameEvenAfterAnIdlePeriod) {
  start_servers(5);
  run_for(1s);
  expect_all_replies();
  for (const Link& flow : {Link{0, 2}, Link{2, 0}}) {
    flows.clear();
    run_for(5s);
    flows = {flow};
    run_for(1s);
  }
  EXPECT_EQ(detour_frame_count, 0U);
}

TEST_F(DetourTest, BothEndsAvoidAndReportAFailedLinkUntilItRecovers) {
  start_servers(3);
  for (const std::set<Link>& links : {std::set{Link{0, 1}}, {Link{1, 0}}, {Link{0, 1}, Link{1, 0}}}) {
    blocked_links = links;
    run_for(1200ms);
    expect_all_replies();
    EXPECT_THAT(servers[0].detours.list_detoured_servers(), ElementsAre(ServerId{1}));
    EXPECT_THAT(servers[1].detours.list_detoured_servers(), ElementsAre(ServerId{0}));
    EXPECT_THAT(servers[2].detours.list_detoured_servers(), IsEmpty());
    blocked_links.clear();
    run_for(2s);
    detour_frame_count = 0;
    expect_all_replies();
    EXPECT_EQ(detour_frame_count, 0U);
    EXPECT_THAT(servers[0].detours.list_detoured_servers(), IsEmpty());
  }
}

TEST_F(DetourTest, AnIntermittentLinkStaysOutOfUse) {
  start_servers(3);
  cut_link(0, 1);
  run_for(2s);
  blocked_links.clear();
  run_for(500ms);
  cut_link(0, 1);
  expect_all_replies();
}

TEST_F(DetourTest, AFailedDetourIsReplaced) {
  start_servers(4);
  for (const std::size_t unusable_relay : {2, 3, 2}) {
    blocked_links.clear();
    cut_link(0, 1);
    cut_link(unusable_relay, 1);
    run_for(1500ms);
    expect_all_replies();
  }
}

TEST_F(DetourTest, AllPairsCommunicateWhenTheRemainingLinksFormALine) {
  const std::vector<std::size_t> line{3, 0, 7, 5, 1, 8, 4, 6, 2};
  start_servers(static_cast<std::uint32_t>(line.size()));
  for (std::size_t first = 0; first < line.size(); ++first) {
    for (std::size_t second = first + 1; second < line.size(); ++second) {
      flows.insert({line[first], line[second]});
      if (second > first + 1) cut_link(line[first], line[second]);
    }
  }
  run_for(5s);
  expect_all_replies();
}

TEST_F(DetourTest, AllFlowsRecoverWhenLinksBesideATreeFailInOneDirection) {
  constexpr std::size_t server_count = 5;
  for (std::uint64_t seed = 1; seed <= 500; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random{seed};
    servers.clear();
    frames.clear();
    flows.clear();
    blocked_links.clear();
    start_servers(server_count);
    std::array<std::size_t, server_count> order{0, 1, 2, 3, 4};
    std::ranges::shuffle(order, random);
    for (std::size_t index = 1; index < server_count; ++index) {
      const std::size_t parent_index = random() % index;
      for (std::size_t other_index = 0; other_index < index; ++other_index) {
        const Link link{order.at(index), order.at(other_index)};
        const Link reverse_link{link.second, link.first};
        if (random() % 2 == 0) flows.insert(link);
        if (other_index == parent_index) continue;
        const std::uint64_t direction = random() % 3;
        if (direction != 0) blocked_links.insert(link);
        if (direction != 1) blocked_links.insert(reverse_link);
      }
    }
    run_for(25s);
    expect_all_replies();
  }
}

TEST_F(DetourTest, AServerOfALargeClusterIsReachedThroughItsOnlyLink) {
  start_servers(100);
  flows.insert({10, 50});
  for (std::size_t index = 0; index < servers.size(); ++index) {
    if (index != 49) cut_link(50, index);
  }
  run_for(2s);
  expect_all_replies();
}

TEST_F(DetourTest, AServerThatIsDownIsNoFailedLinkAndTheSearchForItEnds) {
  start_servers(16);
  for (std::size_t index = 0; index < servers.size(); ++index) cut_link(1, index);
  run_for(5s);
  for (const Server& server : servers) EXPECT_THAT(server.detours.list_detoured_servers(), IsEmpty());
  std::erase_if(flows, [](const Link& flow) { return flow.first == 1 || flow.second == 1; });
  run_for(4s);
  EXPECT_GT(std::exchange(detour_frame_count, 0), 0U);
  expect_all_replies();
  EXPECT_EQ(detour_frame_count, 0U);
}

TEST_F(DetourTest, RejectsAMalformedPath) {
  start_servers(3);
  const auto is_accepted = [&](std::initializer_list<std::uint32_t> indexes) {
    DetourFrame frame{.kind = DetourFrame::Kind::search};
    for (const std::uint32_t index : indexes) frame.path.push_back(static_cast<ServerId>(index));
    return servers[1].receive_frame(0, encode(frame));
  };
  EXPECT_TRUE(is_accepted({0, 1, 2}));
  EXPECT_FALSE(is_accepted({}));
  EXPECT_FALSE(is_accepted({1, 0}));
  EXPECT_FALSE(is_accepted({0, 2}));
  EXPECT_FALSE(is_accepted({0, 2, 1}));
  EXPECT_FALSE(is_accepted({0, 1, 0}));
  EXPECT_FALSE(is_accepted({0, 1, max_server_count}));
}

}  // namespace
}  // namespace fieldlock
