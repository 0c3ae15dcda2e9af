#include "server/maintenance/inspection/wait_diagnosis.h"

#include <gmock/gmock.h>

#include "server/maintenance/inspection/cluster_queries.h"
#include "unit/locking/test_server.h"

namespace fieldlock {
namespace {

using testing::HasSubstr;

/// One server, which gives `answer` to every query.
class BroadcastTest : public testing::Test {
 protected:
  template <class Value>
  Value run_task(Task<Value> task) {
    const StartedTask<Value> started{std::move(task)};
    while (!started.is_finished()) {
      for (const InspectionMessage& message : server.take_messages<InspectionMessage>()) {
        answer.id = std::get<PeerQuery>(message).id;
        if (++query_count > lost_query_count) table.receive(ServerId{0}, answer);
      }
      server.scheduler.advance(1ms);
    }
    return started.get_result();
  }

  void expect_diagnosis(WaitReason reason, const std::string& detail) {
    const WaitDiagnosis diagnosis = run_task(diagnose_wait(broadcast, {ClientId{7}, key, ShardId{1}}));
    EXPECT_EQ(diagnosis.reason, reason);
    EXPECT_THAT(diagnosis.detail, HasSubstr(detail));
  }

  TestServer server{ClusterMap{}};
  BroadcastTable table{server.context};
  PeerBroadcast broadcast{table, 200ms};
  GrantKey key = GrantKey::for_name(root_inode, 5);
  PeerAnswer answer{.shards = {{ShardId{1}}}};
  std::size_t query_count = 0;
  std::size_t lost_query_count = 0;
};

TEST_F(BroadcastTest, TellsAStalledCommitFromAStalledDisk) {
  answer.shards.front().commit_age = 400ms;
  answer.sync_age = 2ms;
  expect_diagnosis(WaitReason::commit, "shard 1 on server 0 has had an uncommitted entry for 400 ms");
  answer.sync_age = 390ms;
  expect_diagnosis(WaitReason::disk, "server 0 has been syncing its journal for 390 ms");
}

TEST_F(BroadcastTest, BlamesNoOrdinaryCommit) {
  answer.shards.front().commit_age = 3ms;
  expect_diagnosis(WaitReason::other, "reports no wait");
  answer.shards.front().is_reading_store = true;
  expect_diagnosis(WaitReason::disk, "is reading its store");
}

TEST_F(BroadcastTest, NamesTheOwnerOfATransactionLockAfterLostQueries) {
  lost_query_count = 2;
  const LockHolder holder{.kind = HolderKind::transaction, .client = {9}, .is_exclusive = true};
  answer.waits = {{key, 600}};
  answer.locks = {{.waiters = {{{7}, WaitReason::transaction_lock, 600, {holder}}}}};
  answer.clients = {{9, ClientProcess{"host\n", 42, "ana", "mv"}}};
  expect_diagnosis(WaitReason::transaction_lock, R"(("mv", pid 42 on "host\n", user "ana"))");
  expect_diagnosis(WaitReason::transaction_lock, R"(the lock of a name in "/" is held by)");
}

TEST_F(BroadcastTest, APathEndsAtACycleOrAtAnUnknownInode) {
  answer.parents = {
      {InodeId{2}, InodeId{3}, "a"}, {InodeId{3}, InodeId{2}, "b"}, {InodeId{4}, InodeId{5}, "c"}};
  EXPECT_THAT(run_task(query_paths(broadcast, {InodeId{2}, InodeId{4}, root_inode}, PathKind::directory)),
              testing::ElementsAre(testing::StartsWith("inode:2/b/a/b"), "inode:5/c", "/"));
}

}  // namespace
}  // namespace fieldlock
