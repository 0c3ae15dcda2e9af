#include <gtest/gtest.h>

#include <utility>
#include <variant>

#include "server/locking/holder/grant_holder.h"
#include "unit/locking/test_server.h"

namespace fieldlock {
namespace {

class HolderWithoutClientsTest : public testing::Test {
 protected:
  /// Plays the authority: answers the probe for the leader, and then the read with a grant.
  HolderWithoutClientsTest() {
    ShardReadResult result;
    result.value = InodeValue{{root_inode, FileType::directory}};
    result.value->attributes.ownership.emplace().mode = 0755;
    result.value->granted = Groups::ownership;
    result.lease =
        ServerLease{term, 1, false, server.scheduler.get_time(), server.cluster_map.lease_duration};
    const auto pending = holder.fetch({root_inode}, {Groups::ownership});
    for (int round = 0; round < 2; ++round) {
      for (const ShardRequest& request : server.take_messages<ShardRequest>()) {
        ShardReplyBody reply = NotLeader{self.server, term};
        if (std::holds_alternative<ShardRead>(request.body)) reply = result;
        router.receive(self, {request.request_id, self.incarnation, std::move(reply)});
      }
      server.scheduler.advance();
    }
  }

  const Term term{1};
  const GrantKey key = GrantKey::for_group(root_inode, Groups::ownership);
  TestServer server{{}};
  const Peer self = server.mesh.get_self();
  Router router{server.context};
  GrantHolder holder{server.context, router, {}};
};

TEST_F(HolderWithoutClientsTest, CompletesARecallAtOnceAndKeepsTheLowerBound) {
  ASSERT_NE(holder.get_cache().find(key), nullptr);
  holder.receive(self, {get_home_shard(root_inode), term, self.incarnation, Recall{7, key, false, 0750}});
  const auto messages = server.take_messages<IssuerMessage>();
  ASSERT_EQ(messages.size(), 1);
  const auto& acknowledgement = std::get<RecallAcknowledgement>(messages[0].body);
  EXPECT_EQ(acknowledgement.recall_id, 7);
  EXPECT_TRUE(acknowledgement.is_complete);
  EXPECT_EQ(holder.get_cache().find(key), nullptr);
  EXPECT_EQ(holder.get_cache().find_lower_bound(root_inode).value().mode, 0750);
}

TEST_F(HolderWithoutClientsTest, DropsItsValuesWhenTheLeaseExpires) {
  server.scheduler.advance(server.cluster_map.lease_duration / 2);
  EXPECT_NE(holder.get_cache().find(key), nullptr);
  server.scheduler.advance(server.cluster_map.lease_duration / 2);
  EXPECT_EQ(holder.get_cache().find(key), nullptr);
}

}  // namespace
}  // namespace fieldlock
