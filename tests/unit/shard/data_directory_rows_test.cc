// The rows of a cluster whose data directory is not yet a content store.

#include <gtest/gtest.h>

#include "server/shard/identity_service.h"
#include "unit/shard/planning_cluster.h"

namespace fieldlock {
namespace {

class DataDirectoryRowsTest : public testing::Test {
 protected:
  void set_contents(std::uint64_t written_size, const ContentState& content) {
    set_size(written_size);
    InodeRow row = read_row();
    row.size.written_size = written_size;
    row.content = content;
    row.recovery = {};
    Workspace workspace{space};
    workspace.put_inode(file, row);
    workspace.commit();
  }
  InodeRow read_row() { return Workspace{space}.read_inode(file).value_or(InodeRow{}); }
  Status set_size(std::uint64_t size, std::optional<std::int64_t> recovered_mtime_ns = {}) {
    return cluster.execute({file}, SetSizeOperation{.size = size, .recovered_mtime_ns = recovered_mtime_ns})
        .result.status;
  }
  bool has_removal(std::uint64_t generation) {
    return Workspace{space}.read_bytes(make_removal_key({file, generation})).has_value();
  }

  PlanningCluster cluster;
  InodeId file = cluster.execute({root_inode, "file"}, CreateOperation{0644}).result.inode;
  ShardNamespace& space = cluster.get_namespace(get_home_shard(file));
};

TEST_F(DataDirectoryRowsTest, WritesAreRecoveredOnlyFromTheValidTailOfADeadWriter) {
  for (const ContentState& content :
       {ContentState{.writer = WriterId{1}}, ContentState{.is_tail_valid = true}}) {
    set_contents(3, content);
    EXPECT_EQ(set_size(5, 7), Status::lock_lost);
    EXPECT_EQ(read_row().size.size, 3);
  }
  set_contents(3, {.writer = WriterId{1}, .is_tail_valid = true});
  EXPECT_EQ(set_size(5, 7), Status::ok);
  const InodeRow::Size size = read_row().size;
  EXPECT_EQ(std::tuple(size.size, size.written_size, size.mtime_ns), std::tuple(5, 5, 7));
}

TEST_F(DataDirectoryRowsTest, TruncationsLimitTheTailOfADeadWriterAndKeepTheirMtime) {
  set_contents(0, {.writer = WriterId{1}, .is_tail_valid = true});
  for (const std::uint64_t size : {10, 5, 20}) ASSERT_EQ(set_size(size), Status::ok);
  const std::int64_t mtime_ns = read_row().size.mtime_ns;
  EXPECT_EQ(set_size(30, 7), Status::ok);
  const InodeRow::Size size = read_row().size;
  EXPECT_EQ(std::tuple(size.size, size.written_size, size.mtime_ns), std::tuple(20, 5, mtime_ns));
}

TEST_F(DataDirectoryRowsTest, ATruncationToZeroRecordsTheRemovalOfEachGeneration) {
  set_contents(3, {.generation = 2, .last_generation = 3, .is_tail_valid = true, .is_abandoned = true});
  ASSERT_EQ(set_size(0), Status::ok);
  EXPECT_TRUE(has_removal(2) && has_removal(3));
  EXPECT_FALSE(has_removal(read_row().content.generation));
  EXPECT_EQ(read_row().size.written_size, 0);
  EXPECT_EQ(set_size(5, 7), Status::lock_lost);
}

TEST_F(DataDirectoryRowsTest, AnUnlinkRecordsTheRemovalOfTheLatestReservedGenerations) {
  set_contents(3, {.generation = 2, .last_generation = 1000});
  cluster.execute({root_inode, "file"}, UnlinkOperation{});
  EXPECT_TRUE(has_removal(2) && has_removal(1000 - max_reserved_generation_count) && has_removal(1000));
  // Its own reservation has recorded that of this one.
  EXPECT_FALSE(has_removal(3));
}

TEST(IdentityCall, KeepsTheFirstDataDirectoryOfItsEpoch) {
  constexpr NamespaceEpoch epoch{7};
  ManualScheduler scheduler;
  const ClusterMap cluster_map{.server_count = 1, .shard_count = 1};
  TestShard shard{scheduler, cluster_map, ShardId{0}};
  Workspace workspace{shard.space};
  workspace.put(make_identity_key(), NamespaceIdentity{.epoch = epoch});
  workspace.commit();
  const auto bind_directory = [&](NamespaceEpoch binding_epoch, std::uint64_t id) {
    std::optional<IdentityResult> result;
    const auto run_call = [&]() -> Task<> {
      result = co_await handle_identity_call(shard.space, {binding_epoch, DataDirectoryId{id}});
    };
    TaskScope tasks;
    for (tasks.spawn(run_call()); !result; scheduler.advance(1ms)) shard.commit();
    return std::to_underlying(result->identity.data_directory);
  };
  EXPECT_EQ(bind_directory(NamespaceEpoch{8}, 1), 0);
  EXPECT_EQ(bind_directory(epoch, 2), 2);
  EXPECT_EQ(bind_directory(epoch, 3), 2);
}

}  // namespace
}  // namespace fieldlock
