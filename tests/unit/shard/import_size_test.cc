// See the scripts interrupted_import_truncates_later_writes and resume_beside_suspended_import.

#include <gtest/gtest.h>

#include "unit/shard/planning_cluster.h"

namespace fieldlock {
namespace {

TEST(ImportSize, AppliesOnlyToANewFileAndTakesNoLock) {
  PlanningCluster cluster;
  const InodeId file = cluster.execute({root_inode, "file"}, CreateOperation{0644}).result.inode;
  const auto read_row = [&] {
    return Workspace{cluster.get_namespace(get_home_shard(file))}.read_inode(file).value_or(InodeRow{});
  };
  const SetSizeOperation import{.size = 8,
                                .is_written = true,
                                .step = write_lock::Acquire{.should_truncate = true, .content_mtime_ns = 7}};
  EXPECT_EQ(cluster.execute({file}, import).result.status, Status::ok);
  EXPECT_EQ(read_row().content, ContentState{});
  EXPECT_EQ(read_row().recovery.content_mtime_ns, 7);

  for (const std::uint64_t later_size : {20, 0}) {
    EXPECT_EQ(cluster.execute({file}, SetSizeOperation{later_size}).result.status, Status::ok);
    EXPECT_EQ(cluster.execute({file}, import).result.status, Status::lock_lost);
    EXPECT_EQ(read_row().size.size, later_size);
  }
}

}  // namespace
}  // namespace fieldlock
