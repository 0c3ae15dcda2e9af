#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/file.h>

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

TEST_F(MountWithShortRetention, ASingleUsersMountLocksRemovedFilesAndDeletesContents) {
  ASSERT_EQ(::chmod(first_->get_root().c_str(), 01777), 0);
  Client admin = cluster_->open_session();
  cluster_->replace_client_certificate({.role = Role::single_user, .name = "user", .user = {1000, 1000}});
  second_.reset();
  first_.emplace(*cluster_, "first");
  const std::string path = first_->get_path("file");
  write_path(path, "text");
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  const InodeId inode = read_inode(path);
  ASSERT_EQ(::unlink(path.c_str()), 0);
  EXPECT_EQ(get_error_number(::flock(descriptor, LOCK_EX)), 0);
  EXPECT_TRUE(admin.stat(inode));
  ::close(descriptor);
  EXPECT_TRUE(wait_until([&] { return !admin.stat(inode); }));
  const CommandResult bind =
      cluster_->run_cli({"data-directory", "bind", "--force", get_data_directory(*cluster_)});
  EXPECT_THAT(bind.standard_error, testing::HasSubstr("needs an admin certificate"));
}

}  // namespace
}  // namespace fieldlock
