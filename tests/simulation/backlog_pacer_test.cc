#include "server/runtime/node/backlog_pacer.h"

#include <gtest/gtest.h>

#include <numeric>
#include <vector>

namespace fieldlock {
namespace {

class BacklogPacerTest : public testing::Test, private Transport {
 protected:
  void receive_mutation(std::uint64_t request_id, std::uint32_t timeout_ms = 0) {
    ShardMutation mutation;
    mutation.timeout_ms = timeout_ms;
    pacer.receive({}, {request_id, ShardId{}, Term{1}, mutation});
  }

  void run_iteration(Duration elapsed = 1ms) {
    scheduler.set_time(scheduler.get_time() + elapsed, 0);
    scheduler.run_ready();
  }

  ClusterMap cluster_map;
  Scheduler scheduler;
  Mesh mesh{scheduler, *this, {ServerId{}, Incarnation{1}}, 1};
  Counters counters;
  std::mt19937_64 random;
  std::vector<ShardRequest> requests;
  BacklogPacer pacer{
      {cluster_map, scheduler, mesh, counters, random}, 4, [this](Peer /*sender*/, ShardRequest request) {
        requests.push_back(std::move(request));
      }};

 private:
  void send_to_server(ServerId /*server*/, std::string_view /*frame*/) override {}
  void send_to_client(ConnectionId /*connection*/, std::string_view /*frame*/) override {}
  void close_client(ConnectionId /*connection*/) override {}
};

TEST_F(BacklogPacerTest, PassesGrowingBatchesInOrder) {
  for (std::uint64_t id = 0; id < 14; ++id) receive_mutation(id);
  EXPECT_EQ(requests.size(), 4);
  run_iteration(2s);
  receive_mutation(14);
  EXPECT_EQ(requests.size(), 9);
  EXPECT_FALSE(pacer.is_finished());
  run_iteration();
  ASSERT_EQ(requests.size(), 15);
  for (std::size_t index = 0; index < requests.size(); ++index) EXPECT_EQ(requests[index].request_id, index);
  EXPECT_TRUE(pacer.is_finished());
}

TEST_F(BacklogPacerTest, TimeInTheQueueCountsAgainstAMutationsTimeout) {
  for (std::uint64_t id = 0; id < 4; ++id) receive_mutation(id);
  receive_mutation(4, 10);
  receive_mutation(5, 30);
  run_iteration(10ms);
  ASSERT_EQ(requests.size(), 5);
  EXPECT_EQ(requests.back().request_id, 5);
  EXPECT_EQ(std::get<ShardMutation>(requests.back().body).timeout_ms, 20);
}

}  // namespace
}  // namespace fieldlock
