#include "fieldlock/acl.h"

#include <fcntl.h>
#include <sys/xattr.h>

#include <array>

#include "cluster/mount/mount_fixture.h"
#include "cluster/mount/run_as_user.h"
#include "common/base/acl_rules.h"

namespace fieldlock {
namespace {

constexpr auto access_name = "system.posix_acl_access";

std::string make_value(std::string_view text) {
  return encode_acl_xattr(normalize_acl(parse_acl(text).value()));
}

int set_acl(const std::string& path, std::string_view text) {
  const std::string value = make_value(text);
  return get_error_number(::setxattr(path.c_str(), access_name, value.data(), value.size(), 0));
}

/// The user needs no access to the directories above the mount.
int open_as_user(const TestMount& mount, const char* name, uid_t uid, std::vector<gid_t> gids = {}) {
  const Descriptor root = open_path(mount.get_root(), O_PATH);
  int error_number = 0;
  run_as_user(
      uid,
      [&] {
        error_number = get_error_number(Descriptor{::openat(root.get(), name, O_RDONLY | O_CLOEXEC)}.get());
      },
      std::move(gids));
  return error_number;
}

TEST_F(Mount, ACopyOfAFileWithAnAclOpensNothingToItsGroup) {
  const std::string source = cluster_->get_temporary_directory() / "source";
  write_path(source, "secret");
  if (::geteuid() != 0 || set_acl(source, "u::rw,u:1000:rw,g::-,o::-") != 0)
    GTEST_SKIP() << "needs root, and ACLs in /tmp";
  ASSERT_EQ((ChildProcess{{"/bin/cp", "-a", source, first_->get_path("copy")}}.wait_for_exit(100s).exit_code),
            0);
  for (const TestMount* mount : {&*first_, &*second_}) {
    EXPECT_EQ(open_as_user(*mount, "copy", 1000), 0);
    EXPECT_EQ(open_as_user(*mount, "copy", 1001, {0}), EACCES);
  }
  std::array<char, 64> names{};
  EXPECT_EQ(::listxattr(second_->get_path("copy").c_str(), names.data(), names.size()),
            std::strlen(access_name) + 1);
  EXPECT_STREQ(names.data(), access_name);
}

TEST_F(Mount, AnAclThatAnotherMountChangesGovernsTheNextCall) {
  if (::geteuid() != 0) GTEST_SKIP() << "needs root";
  std::filesystem::create_directory(first_->get_path("directory"));
  write_path(first_->get_path("directory/file"), "text");
  for (const char* name : {"directory", "directory/file"}) {
    // Both ACLs give the same mode.
    for (const char* acl :
         {"u::rwx,g:7:rx,g::-,o::-", "u::rwx,g:8:rx,g::-,o::-", "u::rwx,g:7:rx,g::-,o::-"}) {
      ASSERT_EQ(set_acl(first_->get_path(name), acl), 0);
      EXPECT_EQ(open_as_user(*second_, "directory/file", 1000, {7}),
                std::string_view{acl}.contains('7') ? 0 : EACCES);
    }
  }
}

TEST_F(Mount, ARemovedFileKeepsItsAcl) {
  const Descriptor file = open_path(first_->get_path("file"), O_RDWR | O_CREAT);
  ASSERT_EQ(set_acl(first_->get_path("file"), "u::rw,u:1000:r,g::-,o::-"), 0);
  struct stat status{};
  ASSERT_EQ(::fstat(file.get(), &status), 0);
  ASSERT_EQ(::unlink(second_->get_path("file").c_str()), 0);
  std::string value(256, '\0');
  value.resize(std::max<ssize_t>(::fgetxattr(file.get(), access_name, value.data(), value.size()), 0));
  EXPECT_EQ(value, make_value("u::rw,u:1000:r,g::-,o::-"));
}

}  // namespace
}  // namespace fieldlock
