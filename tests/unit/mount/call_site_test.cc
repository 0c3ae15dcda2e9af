#include "mount/caller/call_site.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <initializer_list>
#include <string>

namespace fieldlock::mount {
namespace {

CallSite parse_frames(std::initializer_list<std::string_view> functions) {
  std::string stack = "[<0>] request_wait_answer+0x13f/0x2a0\n";
  for (const std::string_view function : functions) stack += fmt::format("[<0>] {}+0x1b/0x90\n", function);
  return parse_call_site(stack);
}

TEST(CallSiteTest, OnlyTheDirectCallerOfAPermissionCheckCounts) {
  EXPECT_EQ(
      parse_frames({"fuse_permission", "inode_permission", "lookup_one", "ovl_lookup", "link_path_walk"}),
      CallSite::other_check);
  EXPECT_EQ(parse_frames({"fuse_permission", "inode_permission", "path_openat"}), CallSite::open_check);
  EXPECT_EQ(parse_frames({"fuse_permission", "inode_permission", "link_path_walk.part.0", "path_openat"}),
            CallSite::path_walk);
  EXPECT_EQ(parse_frames({"fuse_permission", "inode_permission", "link_path_walk", "__x64_sys_renameat2"}),
            CallSite::rename_walk);
  EXPECT_EQ(parse_frames({"fuse_permission", "link_path_walk", "sys_renameat2"}), CallSite::rename_walk);
  EXPECT_EQ(parse_frames({"fuse_permission", "link_path_walk", "path_openat"}), CallSite::path_walk);
  EXPECT_EQ(parse_frames({"fuse_permission", "inode_permission", "__x64_sys_fchdir"}), CallSite::chdir_check);
}

TEST(CallSiteTest, AStatOrALookupIsNoPermissionCheck) {
  EXPECT_EQ(parse_frames({"fuse_getattr", "vfs_statx"}), CallSite::other);
  EXPECT_EQ(parse_frames({"fuse_lookup", "__lookup_hash", "__x64_sys_rename"}), CallSite::other);
  EXPECT_EQ(parse_frames({"fuse_dentry_revalidate", "__lookup_hash", "__x64_sys_rename"}), CallSite::other);
  EXPECT_EQ(parse_frames({}), CallSite::unknown);
}

TEST(CallSiteTest, AStatIsRecognizedWithoutTheFramesOfTailCalls) {
  EXPECT_EQ(parse_frames({"fuse_do_getattr", "vfs_statx", "vfs_fstatat"}), CallSite::other);
  EXPECT_EQ(parse_frames({"fuse_do_getattr", "vfs_fstat"}), CallSite::other);
  EXPECT_EQ(parse_frames({"fuse_do_getattr", "fuse_permission", "link_path_walk", "vfs_statx"}),
            CallSite::path_walk);
  EXPECT_EQ(parse_frames({"fuse_do_getattr", "fuse_file_llseek"}), CallSite::unknown);
  EXPECT_EQ(parse_frames({"filename_lookup", "vfs_statx"}), CallSite::unknown);
}

}  // namespace
}  // namespace fieldlock::mount
