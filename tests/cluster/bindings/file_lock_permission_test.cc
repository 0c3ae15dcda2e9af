#include <gtest/gtest.h>

#include "cluster/support/take_value.h"
#include "cluster/support/test_cluster.h"
#include "fieldlock/file_locks.h"

namespace fieldlock {
namespace {

TEST(FileLockPermissions, AnOpenFileIsAssertedOnlyWithinTheCertificatesScope) {
  const TestCluster cluster{{.server_count = 1}};
  Client admin = cluster.open_session();
  take_value(admin.call(Mkdir{"/private", 0700}));
  const InodeId root_file = take_value(admin.call(Create{"/root", 0600})).inode;
  const InodeId other_file = take_value(admin.call(Create{"/other", 0600})).inode;
  const InodeId unreachable_file = take_value(admin.call(Create{"/private/file", 0666})).inode;
  const InodeId public_file = take_value(admin.call(Create{"/public", 0666})).inode;
  take_value(admin.call(Chown{"/other", 9, 9}));
  const InodeId removed_file = take_value(admin.call(Create{"/removed", 0666})).inode;
  take_value(admin.call(Unlink{"/removed"}));

  for (const Role role : {Role::single_user, Role::compute_node}) {
    cluster.replace_client_certificate({.role = role, .name = "client", .user = {7, 7}});
    Client client = take_value(take_value(Cluster::open(cluster.get_client_config_path())).open_session());
    const auto try_lock = [&](InodeId inode) {
      const Result<void> result =
          FileLocks{client}.set_lock({.inode = inode, .is_open = true}, /*should_wait=*/true);
      return result ? Status::ok : result.error().status;
    };
    const Status expected = role == Role::compute_node ? Status::ok : Status::access_denied;
    EXPECT_EQ(try_lock(root_file), Status::access_denied);
    EXPECT_EQ(try_lock(other_file), expected);
    EXPECT_EQ(try_lock(unreachable_file), Status::access_denied);
    EXPECT_EQ(try_lock(public_file), Status::ok);
    EXPECT_EQ(try_lock(removed_file), Status::stale);
    EXPECT_EQ(try_lock(InodeId{std::to_underlying(removed_file) + 1000}), Status::stale);
  }
}

}  // namespace
}  // namespace fieldlock
