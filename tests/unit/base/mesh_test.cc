#include "server/mesh/mesh.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace fieldlock {
namespace {

using testing::ElementsAre;

/// A mesh whose messages are strings, and whose frames a test delivers by hand.
class TestServer final : public Transport {
 public:
  TestServer(Scheduler& scheduler, Peer self) : mesh(scheduler, *this, self, 2) {}

  void send_to_server(ServerId /*server*/, std::string_view frame) override { frames.emplace_back(frame); }
  void send_to_client(ConnectionId /*connection*/, std::string_view /*frame*/) override {}
  void close_client(ConnectionId /*connection*/) override {}

  [[nodiscard]] ServerId get_peer() const {
    return mesh.get_self().server == ServerId{0} ? ServerId{1} : ServerId{0};
  }
  [[nodiscard]] std::uint64_t get_loss_generation() const { return mesh.get_loss_generation(get_peer()); }

  std::string make_frame(const std::string& message) {
    mesh.send(get_peer(), Channel::holder, message);
    mesh.flush();
    return frames.back();
  }

  Mesh::Handler make_handler() {
    return [this](Peer /*sender*/, Channel /*channel*/, Decoder& decoder) {
      return decoder.read(messages.emplace_back());
    };
  }

  void receive(std::string_view frame) { EXPECT_TRUE(mesh.receive(get_peer(), frame, make_handler())); }

  Mesh mesh;
  std::vector<std::string> frames;
  std::vector<std::string> messages;
};

class MeshTest : public testing::Test {
 public:
  void advance_time(Duration duration) {
    scheduler.set_time(scheduler.get_time() + duration, 0);
    scheduler.run_ready();
    sender.mesh.flush();
  }

  Scheduler scheduler;
  TestServer sender{scheduler, {ServerId{0}, Incarnation{1}}};
  TestServer receiver{scheduler, {ServerId{1}, Incarnation{2}}};
};

TEST_F(MeshTest, SendsADeferredMessageWithTheNextFrame) {
  sender.mesh.send(ServerId{1}, Channel::holder, std::string{"a"}, Urgency::deferred);
  sender.mesh.flush();
  EXPECT_TRUE(sender.frames.empty());
  receiver.receive(sender.make_frame("b"));
  EXPECT_THAT(receiver.messages, ElementsAre("a", "b"));
}

TEST_F(MeshTest, SendsADeferredMessageAloneAfterTheMaximumDeferral) {
  sender.mesh.send(ServerId{1}, Channel::holder, std::string{"a"}, Urgency::deferred);
  sender.mesh.flush();
  EXPECT_EQ(scheduler.get_next_deadline(), scheduler.get_time() + Mesh::max_deferral);
  advance_time(Mesh::max_deferral);
  EXPECT_EQ(sender.frames.size(), 1U);
}

TEST_F(MeshTest, DropsDuplicatedAndReorderedFrames) {
  for (const char* message : {"a", "b", "c"}) sender.make_frame(message);
  for (const std::size_t index : {0, 0, 2, 1, 2}) receiver.receive(sender.frames.at(index));
  EXPECT_THAT(receiver.messages, ElementsAre("a", "c"));
}

TEST_F(MeshTest, ReportsALossToBothSidesAndNothingOtherwise) {
  const auto exchange_frames = [&] {
    receiver.receive(sender.make_frame("request"));
    sender.receive(receiver.make_frame("reply"));
    return std::pair{sender.get_loss_generation(), receiver.get_loss_generation()};
  };
  exchange_frames();
  const auto before = exchange_frames();
  EXPECT_EQ(exchange_frames(), before);
  sender.make_frame("lost");
  const auto after = exchange_frames();
  EXPECT_NE(after.first, before.first);
  EXPECT_NE(after.second, before.second);
}

TEST_F(MeshTest, TreatsARestartAsALossAndStillDropsTheOldIncarnationsDuplicates) {
  const std::string old_frame = sender.make_frame("old");
  receiver.receive(old_frame);
  const std::uint64_t generation = receiver.get_loss_generation();
  TestServer restarted{scheduler, {ServerId{0}, Incarnation{3}}};
  receiver.receive(restarted.make_frame("new"));
  receiver.receive(old_frame);
  EXPECT_NE(receiver.get_loss_generation(), generation);
  EXPECT_THAT(receiver.messages, ElementsAre("old", "new"));
}

TEST_F(MeshTest, DeliversLocalMessagesWithoutAFrame) {
  sender.mesh.send(ServerId{0}, Channel::holder, std::string{"a"});
  sender.mesh.flush();
  EXPECT_TRUE(sender.mesh.deliver_local(sender.make_handler()));
  EXPECT_FALSE(sender.mesh.deliver_local(sender.make_handler()));
  EXPECT_THAT(sender.messages, ElementsAre("a"));
  EXPECT_TRUE(sender.frames.empty());
}

TEST_F(MeshTest, SplitsALargeBatchIntoFramesWithoutALoss) {
  const std::string message(std::size_t{600} << 10U, 'x');
  for (int index = 0; index < 5; ++index) sender.mesh.send(ServerId{1}, Channel::holder, message);
  sender.mesh.flush();
  EXPECT_EQ(sender.frames.size(), 3U);
  for (const std::string& frame : sender.frames) receiver.receive(frame);
  EXPECT_EQ(receiver.messages.size(), 5U);
}

TEST_F(MeshTest, RejectsMalformedFramesAndUnknownSenders) {
  const std::string frame = sender.make_frame("message");
  const Mesh::Handler handler = receiver.make_handler();
  EXPECT_FALSE(receiver.mesh.receive(ServerId{0}, "", handler));
  EXPECT_FALSE(receiver.mesh.receive(ServerId{1}, frame, handler));
  EXPECT_FALSE(receiver.mesh.receive(ServerId{2}, frame, handler));
  EXPECT_FALSE(receiver.mesh.receive(ServerId{0}, frame.substr(0, frame.size() - 1), handler));
}

TEST_F(MeshTest, SpreadsTheHighestRequestEpochAndAdvancesIt) {
  sender.mesh.raise_request_epoch(9);
  receiver.receive(sender.make_frame("a"));
  EXPECT_EQ(receiver.mesh.get_request_epoch(), 9U);
  receiver.mesh.confirm_request_epoch();
  advance_time(2s);
  EXPECT_EQ(receiver.mesh.get_request_epoch(), 10U);
  EXPECT_EQ(receiver.mesh.get_recent_request_epoch(), 10U);
}

TEST_F(MeshTest, AnUnconfirmedRequestEpochStopsAndIsWithheld) {
  EXPECT_EQ(receiver.mesh.get_recent_request_epoch(), 0U);
  sender.mesh.raise_request_epoch(9);
  receiver.receive(sender.make_frame("a"));
  EXPECT_EQ(receiver.mesh.get_recent_request_epoch(), 9U);
  advance_time(61s);
  EXPECT_EQ(receiver.mesh.get_request_epoch(), 9U);
  EXPECT_EQ(receiver.mesh.get_recent_request_epoch(), 0U);
}

TEST_F(MeshTest, AFrameThatWaitedDuringAPauseMakesNoRequestEpochRecent) {
  sender.mesh.raise_request_epoch(9);
  const std::string stale_frame = sender.make_frame("a");
  scheduler.set_time(scheduler.get_time() + 20min, 0);
  receiver.receive(stale_frame);
  EXPECT_EQ(receiver.mesh.get_recent_request_epoch(), 0U);
  advance_time(1s);
  sender.mesh.raise_request_epoch(1200);
  receiver.receive(sender.make_frame("b"));
  EXPECT_EQ(receiver.mesh.get_recent_request_epoch(), 1200U);
}

}  // namespace
}  // namespace fieldlock
