#include "mount/locked_lookups.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <initializer_list>
#include <string>

namespace fieldlock::mount {
namespace {

using Role = LockedLookups::Role;

constexpr pid_t thread_id = 7;
constexpr InodeId directory{10};

CallSite parse_frames(std::initializer_list<std::string_view> functions) {
  std::string stack = "[<0>] request_wait_answer+0x13f/0x2a0\n";
  for (const std::string_view function : functions) stack += fmt::format("[<0>] {}+0x1b/0x90\n", function);
  return parse_call_site(stack);
}

TEST(CallSiteTest, OnlyTheDirectCallerOfAPermissionCheckCounts) {
  EXPECT_EQ(parse_frames({"fuse_permission", "inode_permission", "may_o_create", "lookup_open"}),
            CallSite::create_check);
  EXPECT_EQ(parse_frames({"fuse_permission", "inode_permission", "lookup_open.isra.0", "path_openat"}),
            CallSite::create_check);
  EXPECT_EQ(parse_frames({"fuse_permission", "inode_permission", "lookup_one", "ovl_lookup", "lookup_open"}),
            CallSite::other_check);
  EXPECT_EQ(parse_frames({"fuse_permission", "inode_permission", "path_openat"}), CallSite::create_check);
  EXPECT_EQ(parse_frames({"fuse_permission", "inode_permission", "link_path_walk.part.0", "path_openat"}),
            CallSite::path_walk);
  EXPECT_EQ(parse_frames({"fuse_permission", "inode_permission", "vfs_tmpfile", "path_openat"}),
            CallSite::other_check);
  EXPECT_EQ(parse_frames({"fuse_permission", "inode_permission", "link_path_walk", "__x64_sys_renameat2"}),
            CallSite::rename_walk);
  EXPECT_EQ(parse_frames({"fuse_permission", "link_path_walk", "sys_renameat2"}), CallSite::rename_walk);
  EXPECT_EQ(parse_frames({"fuse_permission", "link_path_walk", "path_openat"}), CallSite::path_walk);
  EXPECT_EQ(parse_frames({"fuse_permission", "inode_permission", "__x64_sys_fchdir"}), CallSite::chdir_check);
  EXPECT_EQ(parse_frames({"fuse_getattr", "vfs_statx"}), CallSite::other);
  EXPECT_EQ(parse_frames({}), CallSite::unknown);
}

TEST(CallSiteTest, ARenameLookupHasNoDentryAndNoFlags) {
  EXPECT_EQ(parse_frames({"fuse_lookup", "__lookup_hash", "__x64_sys_rename"}), CallSite::rename_lookup);
  EXPECT_EQ(parse_frames({"fuse_lookup", "__lookup_hash", "__x64_sys_renameat2"}), CallSite::other);
  EXPECT_EQ(parse_frames({"fuse_dentry_revalidate", "__lookup_hash", "__x64_sys_rename"}), CallSite::other);
  EXPECT_EQ(parse_frames({"fuse_lookup", "link_path_walk", "__x64_sys_rename"}), CallSite::other);
}

class LockedLookupsTest : public testing::Test {
 protected:
  LockedLookupsTest() { lookups_.record_creation(thread_id, {directory, "created"}, InodeId{11}, {}); }

  bool send_getattr(CallSite site) {
    return lookups_.record_directory_getattr(thread_id, directory, site).early_lookup != nullptr;
  }
  LockedLookups::Lookup send_lookup(std::string name) {
    return lookups_.record_lookup(thread_id, {directory, std::move(name)});
  }

  LockedLookups lookups_;
};

TEST_F(LockedLookupsTest, ANewNameDirectlyFollowsTheCreateCheckOfItsThread) {
  send_getattr(CallSite::create_check);
  EXPECT_EQ(lookups_.record_lookup(thread_id + 1, {directory, "a"}).role, Role::other);
  EXPECT_EQ(send_lookup("a").role, Role::new_name);
  EXPECT_EQ(send_lookup("a").role, Role::other);
  send_getattr(CallSite::create_check);
  send_getattr(CallSite::other_check);
  EXPECT_EQ(send_lookup("a").role, Role::other);
}

TEST_F(LockedLookupsTest, ARepeatedOpenAssumesNothing) {
  lookups_.record_retry(thread_id);
  send_getattr(CallSite::create_check);
  EXPECT_EQ(send_lookup("a").role, Role::other);
  lookups_.record_failed_creation(directory);
  send_getattr(CallSite::create_check);
  EXPECT_EQ(send_lookup("a").role, Role::other);
}

TEST_F(LockedLookupsTest, AnEarlyLookupServesOnlyTheNextRequest) {
  EXPECT_FALSE(send_getattr(CallSite::rename_walk));
  EXPECT_TRUE(send_getattr(CallSite::rename_walk));
  EXPECT_FALSE(send_getattr(CallSite::rename_walk));
  EXPECT_EQ(send_lookup("created").early_lookup, nullptr);
}

TEST_F(LockedLookupsTest, CredentialsLastUntilTheNextPathWalk) {
  lookups_.record_credentials(thread_id, {.uid = 1});
  send_getattr(CallSite::create_check);
  send_getattr(CallSite::rename_check);
  EXPECT_TRUE(lookups_.find_credentials(thread_id));
  send_getattr(CallSite::unknown);
  EXPECT_FALSE(lookups_.find_credentials(thread_id));
}

TEST_F(LockedLookupsTest, ATargetFollowsASourceOfAnotherName) {
  send_getattr(CallSite::rename_walk);
  send_getattr(CallSite::rename_walk);
  EXPECT_NE(send_lookup("created").early_lookup, nullptr);
  EXPECT_EQ(send_lookup("final").role, Role::rename_target);
  send_getattr(CallSite::rename_walk);
  EXPECT_EQ(send_lookup("stale").role, Role::rename_source);
  EXPECT_EQ(send_lookup("stale").role, Role::other);
}

}  // namespace
}  // namespace fieldlock::mount
