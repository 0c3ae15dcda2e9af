#include <gtest/gtest.h>

#include "contents/format/pieces.h"
#include "server/namespace/lease_planning.h"
#include "unit/shard/planning_cluster.h"

namespace fieldlock {
namespace {

class ExtentRowsTest : public testing::Test {
 protected:
  ExtentRowsTest() {
    space.has_store = true;
    cluster.staged_publication = &staged;
    file =
        cluster
            .execute({root_inode, "f"}, CreateOperation{.mode = 0644, .file_creation = FileCreation::leased})
            .result.inode;
  }

  Status publish(Publication publication) {
    publication.generation = read_map().generation;
    publication.number = read_map().get_next_publication_number();
    return cluster.execute({file}, ContentOperation{std::move(publication)}).result.status;
  }

  template <class Row>
  std::optional<Row> read_row(const std::string& key) {
    return Workspace{space}.read<Row>(key);
  }
  InodeRow read_inode() { return read_row<InodeRow>(make_key(RowKind::inode, file)).value(); }
  MapState read_map() { return get_map_state(read_inode()); }
  ObjectRow read_object(const ObjectKey& key) { return read_row<ObjectRow>(make_object_key(key)).value(); }
  bool has_work(WorkKind kind, const auto& subject) {
    return Workspace{space}.read_bytes(make_work_key(kind, subject)).has_value();
  }

  PlanningCluster cluster;
  ShardNamespace& space = cluster.get_namespace(ShardId{0});
  StagedPublication staged{
      .epoch = NamespaceEpoch{1}, .pack = {NamespaceEpoch{1}, 1, 0, 0}, .pack_row = {9999, 4000}};
  InodeId file{};
};

TEST_F(ExtentRowsTest, LiveBytesFollowTheExtents) {
  const ObjectKey block{file, {staged.epoch, 1, 1, 7}};
  space.pin_clock = 3;
  ASSERT_EQ(publish({.blocks = {{7, {{chunk_bytes - 500, 1000}}}}}), Status::ok);
  EXPECT_EQ(read_object(block),
            (ObjectRow{1016, 1000, 1000, 3, {}, WorkKind::none, {chunk_bytes - 500, 1000}}));
  ASSERT_EQ(publish({.holes = {{chunk_bytes - 300, 501}}}), Status::ok);
  EXPECT_EQ(read_object(block).live_bytes, 499U);
  EXPECT_TRUE(has_work(WorkKind::sparse_object, block));
  space.pin_clock = 5;
  ASSERT_EQ(publish({.new_size = 0}), Status::ok);
  EXPECT_EQ(read_object(block).death, 5U);
  EXPECT_TRUE(has_work(WorkKind::dead_object, block));
  EXPECT_FALSE(has_work(WorkKind::sparse_object, block));
  EXPECT_FALSE(read_row<ChunkRow>(make_chunk_key(file, 0)) || read_row<ChunkRow>(make_chunk_key(file, 1)));
}

TEST_F(ExtentRowsTest, ABlockThatItsOwnPublicationOverwritesIsBornDead) {
  ASSERT_EQ(publish({.blocks = {{0, {{0, 10}}}, {1, {{0, 10}}}}}), Status::ok);
  EXPECT_TRUE(has_work(WorkKind::dead_object, ObjectKey{file, {staged.epoch, 1, 1, 0}}));
}

TEST_F(ExtentRowsTest, ANewReferenceRevivesAPack) {
  const ObjectKey pack{.id = staged.pack};
  ASSERT_EQ(publish({.payload_pieces = {{0, 1000}}}), Status::ok);
  EXPECT_EQ(read_object(pack).pending_work, WorkKind::none);
  ASSERT_EQ(publish({.new_size = 0}), Status::ok);
  ASSERT_TRUE(has_work(WorkKind::dead_object, pack));
  ASSERT_EQ(publish({.payload_pieces = {{0, 3000}}}), Status::ok);
  EXPECT_EQ(read_object(pack), (ObjectRow{9999, 4000, 3000}));
  EXPECT_FALSE(has_work(WorkKind::dead_object, pack));
}

TEST_F(ExtentRowsTest, APunchHidesTheBaseAndATruncationEndsIt) {
  InodeRow row = read_inode();
  row.map_state.clear();
  row.size.size = row.size.written_size = 1000;
  row.content.generation = row.content.last_generation = 4;
  Workspace workspace{space};
  workspace.put_inode(file, row);
  workspace.commit();
  ASSERT_EQ(cluster.execute({file}, ContentOperation{AcquireLease{}}).result.status, Status::ok);
  ASSERT_EQ(publish({.holes = {{900, 50}}}), Status::ok);
  ASSERT_EQ(publish({.holes = {{950, 500}}}), Status::ok);
  EXPECT_EQ(read_row<ChunkRow>(make_chunk_key(file, 0)).value().extents,
            (Extents{{{900, 100}, HoleSource{}}}));
  EXPECT_EQ(read_inode().select(file, Groups::size).size.value().summary.allocated_bytes, 900U);
  ASSERT_EQ(publish({.new_size = 50}), Status::ok);
  ASSERT_EQ(publish({.new_size = 1000}), Status::ok);
  EXPECT_EQ(read_map().base_size, 50U);
  EXPECT_EQ(read_inode().select(file, Groups::size).size.value().summary.allocated_bytes, 50U);
  EXPECT_FALSE(has_work(WorkKind::dead_base, file));
  ASSERT_EQ(publish({.new_size = 0}), Status::ok);
  EXPECT_EQ(read_row<DeadBaseRow>(make_work_key(WorkKind::dead_base, file)).value().generation, 4U);
}

TEST_F(ExtentRowsTest, ADelayedAcquisitionLeavesALaterLease) {
  cluster.sequence = 9;
  ASSERT_EQ(cluster.execute({file}, ContentOperation{AcquireLease{}}).result.token, FencingToken{2});
  cluster.sequence = 8;
  EXPECT_NE(cluster.execute({file}, ContentOperation{AcquireLease{}}).result.status, Status::ok);
  EXPECT_EQ(read_map().generation, 2U);
}

TEST_F(ExtentRowsTest, ANamelessFileHasNoFirstLink) {
  EXPECT_TRUE(has_first_link(read_inode()));
  ASSERT_EQ(cluster.execute({root_inode, "f"}, UnlinkOperation{}).result.status, Status::ok);
  EXPECT_FALSE(has_first_link(read_inode()));
  EXPECT_TRUE(has_work(WorkKind::nameless_file, file));
}

}  // namespace
}  // namespace fieldlock
