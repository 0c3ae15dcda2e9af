#include "fieldlock/acl.h"

#include <gtest/gtest.h>

#include "common/base/acl_rules.h"
#include "unit/shard/planning_cluster.h"

namespace fieldlock {
namespace {

class AclPlanningTest : public testing::Test {
 protected:
  PlanningCluster::Plan set_acl(std::string_view text, AclKind kind = AclKind::access) {
    return cluster.execute({directory}, SetAclOperation{normalize_acl(parse_acl(text).value()), kind});
  }
  static KeptPermissions get_kept_permissions(const PlanningCluster::Plan& plan) {
    return plan.locks.at(0).kept_permissions;
  }

  PlanningCluster cluster;
  InodeId directory = cluster.add_directory({root_inode, "d"}, ShardId{1}, ShardId{2});
};

TEST_F(AclPlanningTest, AChangeKeepsNoLowerBoundIfEitherValueHasAnAcl) {
  EXPECT_EQ(get_kept_permissions(cluster.execute({directory}, ChmodOperation{0775})), 0775);
  EXPECT_EQ(get_kept_permissions(set_acl("u::rwx,u:7:-,g::rwx,o::rx")), std::nullopt);
  EXPECT_EQ(get_kept_permissions(cluster.execute({directory}, ChmodOperation{0705})), std::nullopt);
  EXPECT_EQ(get_kept_permissions(set_acl("")), std::nullopt);
  EXPECT_EQ(get_kept_permissions(set_acl("u::rwx,g::-,o::-", AclKind::default_acl)), std::nullopt);
}

TEST_F(AclPlanningTest, ACreateNeedsWriteAndSearchPermissionFromOneEntry) {
  set_acl("u::rwx,g::-,g:7:w,g:8:x,g:9:wx,o::-");
  cluster.credentials = {1000, 7, {8}};
  EXPECT_EQ(cluster.execute({directory, "f"}, CreateOperation{}).result.status, Status::access_denied);
  cluster.credentials = {1000, 7, {9}};
  EXPECT_EQ(cluster.execute({directory, "f"}, CreateOperation{}).result.status, Status::ok);
}

}  // namespace
}  // namespace fieldlock
