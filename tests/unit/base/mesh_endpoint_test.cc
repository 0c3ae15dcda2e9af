#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

#include "server/mesh/mesh.h"

namespace fieldlock {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

struct ShardText {
  ShardId shard{};
  std::string text;
};

/// A server with three loops, whose shard 1 belongs to loop 2.
class ThreeLoopServer final : public Transport {
 public:
  ThreeLoopServer(Scheduler& scheduler, ServerId server)
      : mesh_(scheduler, *this, {server, Incarnation{1}}, 2) {
    mesh_.configure_loops({.loop_count = 3, .shard_loops = {peer_loop, LoopId{2}}},
                          [this](LoopId /*loop*/, Action action) {
                            ++wakeup_count;
                            action();
                          });
    for (const LoopId loop : {LoopId{1}, LoopId{2}}) endpoints_.emplace_back(scheduler, mesh_, loop);
  }

  void send_to_server(ServerId /*server*/, std::string_view frame) override { frames.emplace_back(frame); }
  void send_to_client(ConnectionId /*connection*/, std::string_view /*frame*/) override {}
  void close_client(ConnectionId /*connection*/) override {}

  MeshEndpoint& get_endpoint(std::uint8_t loop) { return mesh_.get_sibling(LoopId{loop}); }

  void run_loops() {
    for (std::uint8_t loop = 0; loop < 3; ++loop) get_endpoint(loop).flush_to_loops();
    for (std::uint8_t loop = 0; loop < 3; ++loop) get_endpoint(loop).deliver_local(make_handler(loop));
    mesh_.flush();
  }

  [[nodiscard]] bool receive(std::string_view frame) {
    const bool is_valid = mesh_.receive(ServerId{0}, frame, make_handler(0));
    run_loops();
    return is_valid;
  }

  std::vector<std::string> frames;
  std::vector<std::string> deliveries;  ///< Each is "SOURCE_LOOP>DESTINATION_LOOP TEXT".
  std::size_t wakeup_count = 0;

 private:
  Mesh::Handler make_handler(std::uint8_t loop) {
    return [this, loop](Peer sender, Channel /*channel*/, Decoder& decoder) {
      ShardText message;
      if (!decoder.read(message)) return false;
      deliveries.push_back(fmt::format("{}>{} {}", std::to_underlying(sender.loop), loop, message.text));
      return true;
    };
  }

  Mesh mesh_;
  std::deque<MeshEndpoint> endpoints_;
};

class MeshEndpointTest : public testing::Test {
 protected:
  void deliver_one_frame() {
    sender.run_loops();
    ASSERT_EQ(sender.frames.size(), 1U);
    EXPECT_TRUE(receiver.receive(sender.frames.front()));
  }

  Scheduler scheduler;
  ThreeLoopServer sender{scheduler, ServerId{0}};
  ThreeLoopServer receiver{scheduler, ServerId{1}};
};

TEST_F(MeshEndpointTest, AllLoopsShareAFrameWhoseMessagesReachTheirLoops) {
  sender.get_endpoint(0).send({ServerId{1}, LoopId{1}}, Channel::holder, ShardText{ShardId{1}, "a"});
  sender.get_endpoint(1).send(ServerId{1}, Channel::shard_request, ShardText{ShardId{1}, "b"});
  sender.get_endpoint(2).send(ServerId{1}, Channel::issuer, ShardText{ShardId{0}, "c"});
  deliver_one_frame();
  EXPECT_THAT(receiver.deliveries, UnorderedElementsAre("0>1 a", "1>2 b", "2>0 c"));
}

TEST_F(MeshEndpointTest, EachLoopReceivesOneCopyOfABroadcast) {
  for (const ServerId server : {ServerId{0}, ServerId{1}})
    sender.get_endpoint(1).send({server, all_loops}, Channel::holder, ShardText{.text = "a"});
  deliver_one_frame();
  EXPECT_THAT(sender.deliveries, UnorderedElementsAre("1>0 a", "1>1 a", "1>2 a"));
  EXPECT_THAT(receiver.deliveries, UnorderedElementsAre("1>0 a", "1>1 a", "1>2 a"));
}

TEST_F(MeshEndpointTest, DropsAMessageToALoopThatDoesNotExist) {
  sender.get_endpoint(1).send({ServerId{1}, LoopId{3}}, Channel::shard_reply, ShardText{.text = "a"});
  sender.get_endpoint(1).send({ServerId{1}, LoopId{2}}, Channel::shard_reply, ShardText{.text = "b"});
  deliver_one_frame();
  EXPECT_THAT(receiver.deliveries, ElementsAre("1>2 b"));
}

TEST_F(MeshEndpointTest, ActionsAndMessagesArriveInOrderWithOneWakeup) {
  MeshEndpoint& endpoint = sender.get_endpoint(1);
  endpoint.send(ServerId{0}, Channel::shard_request, ShardText{ShardId{1}, "a"});
  endpoint.post(LoopId{2}, [&] { sender.deliveries.emplace_back("action"); });
  endpoint.send({ServerId{0}, LoopId{2}}, Channel::holder, ShardText{.text = "b"});
  sender.run_loops();
  EXPECT_THAT(sender.deliveries, ElementsAre("1>2 a", "action", "1>2 b"));
  EXPECT_EQ(sender.wakeup_count, 1U);
  EXPECT_THAT(sender.frames, IsEmpty());
}

}  // namespace
}  // namespace fieldlock
