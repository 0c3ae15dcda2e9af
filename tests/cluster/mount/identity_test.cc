#include <fcntl.h>

#include "cluster/mount/mount_fixture.h"

namespace fieldlock {
namespace {

TEST_F(Mount, SquashesRootUnderAComputeNodeCertificate) {
  ASSERT_EQ(::chmod(first_->get_root().c_str(), 01777), 0);
  write_path(first_->get_path("secret"), "for root");
  ASSERT_EQ(::chmod(first_->get_path("secret").c_str(), 0600), 0);
  cluster_->replace_client_certificate({Role::compute_node, "node"});
  const TestMount squashed{*cluster_, "squashed"};

  write_path(squashed.get_path("file"), "text");
  EXPECT_EQ(stat_path(squashed.get_path("file")).st_uid, anonymous_id);
  EXPECT_EQ(read_path(first_->get_path("file")), "text");
  EXPECT_EQ(get_error_number(::open(squashed.get_path("secret").c_str(), O_RDONLY | O_CLOEXEC)), EACCES);
  EXPECT_EQ(get_error_number(::unlink(squashed.get_path("secret").c_str())), EPERM);
  EXPECT_EQ(get_error_number(::unlink(squashed.get_path("file").c_str())), 0);
}

}  // namespace
}  // namespace fieldlock
