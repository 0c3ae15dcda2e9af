#include <gtest/gtest.h>

#include "unit/shard/planning_cluster.h"

namespace fieldlock {
namespace {

constexpr std::uint64_t tag = 77;

class FinishImportTest : public testing::Test {
 protected:
  InodeRow read_row() {
    return Workspace{cluster.get_namespace(get_home_shard(file))}.read_inode(file).value_or(InodeRow{});
  }
  Status execute(const Operation& operation) { return cluster.execute({file}, operation).result.status; }

  PlanningCluster cluster;
  InodeId file =
      cluster.execute({root_inode, "file"}, CreateOperation{.mode = 0666, .source_tag = tag}).result.inode;
  FinishImportOperation finish{
      tag, {.uid = 5, .gid = 6, .mode = 04750, .mtime_ns = 7, .size = 8, .xattrs = {{"user.a", "b"}}}};
};

TEST_F(FinishImportTest, SetsAllAttributesOnce) {
  EXPECT_EQ(read_row().ownership.mode, 0600);
  ASSERT_EQ(execute(finish), Status::ok);
  const InodeRow row = read_row();
  EXPECT_TRUE(row.ownership.equals_except_ctime({5, 6, 04750}));
  EXPECT_EQ(std::tuple(row.size.size, row.size.written_size, row.size.mtime_ns, row.xattr.xattr_count),
            std::tuple(8U, 8U, 7, 1U));
  // Even the state in which the import created the file does not admit a late copy.
  ASSERT_EQ(execute(ChownOperation{0, 0}), Status::ok);
  ASSERT_EQ(execute(ChmodOperation{0600}), Status::ok);
  const std::string changed = encode(read_row());
  finish.attributes = {.uid = 5};
  EXPECT_EQ(execute(finish), Status::exists);
  EXPECT_EQ(encode(read_row()), changed);
}

TEST_F(FinishImportTest, NeedsTheTagAndTheUserOfTheCreation) {
  EXPECT_EQ(execute(FinishImportOperation{tag + 1}), Status::exists);
  cluster.credentials = {1000, 1000};
  file =
      cluster.execute({root_inode, "forged"}, CreateOperation{.mode = 0600, .source_tag = tag}).result.inode;
  cluster.credentials = {};
  ASSERT_EQ(execute(ChownOperation{0, 0}), Status::ok);
  EXPECT_EQ(execute(finish), Status::exists);
}

TEST_F(FinishImportTest, KeepsWhatWasWrittenToAPendingFile) {
  ASSERT_EQ(execute(SetSizeOperation{20}), Status::ok);
  EXPECT_EQ(execute(finish), Status::exists);
  EXPECT_EQ(read_row().size.size, 20);
}

TEST_F(FinishImportTest, GrantsNothingThatItsPartsWouldNot) {
  cluster.credentials = {1000, 1000};
  file = cluster.execute({root_inode, "own"}, CreateOperation{.mode = 0600, .source_tag = tag}).result.inode;
  const std::string pending = encode(read_row());
  EXPECT_EQ(execute(finish), Status::not_permitted);
  finish.attributes = {.size = 8, .xattrs = {{"trusted.a", "b"}}};
  EXPECT_EQ(execute(finish), Status::not_permitted);
  EXPECT_EQ(encode(read_row()), pending);
}

}  // namespace
}  // namespace fieldlock
