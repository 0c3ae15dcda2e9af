#include <gtest/gtest.h>

#include "unit/shard/planning_cluster.h"

namespace fieldlock {
namespace {

// A release needs no access to its file. If its stored result named the inode, a resend of its sequence
// as a create would get a signed handle for that file.
TEST(LeaseResult, AReleaseNamesNoInode) {
  PlanningCluster cluster;
  const InodeId file = cluster.execute({root_inode, "file"}, CreateOperation{0600}).result.inode;
  cluster.get_namespace(get_home_shard(file)).has_store = true;
  cluster.credentials = {1000, 1000};
  const MutationResult result = cluster.execute({file}, ContentOperation{ReleaseLease{1}}).result;
  EXPECT_EQ(result.status, Status::ok);
  EXPECT_EQ(result.inode, InodeId{});
}

}  // namespace
}  // namespace fieldlock
