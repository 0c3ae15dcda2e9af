#include "unit/client/core_fixture.h"

namespace fieldlock::client {
namespace {

class ResolvedPrefixTest : public CoreFixture {
 protected:
  ResolvedPrefixTest() { record_prefix("/a/b/file"); }

  /// Only a walk that needs no read records its prefix.
  void record_prefix(const Location& location) {
    run_stat(location);
    EXPECT_TRUE(run_stat(location).is_cached);
  }

  void set_mode(InodeId directory, std::uint16_t mode) {
    server.inodes[directory].attributes.ownership->mode = mode;
    send_to_client(Revoke{1, {GrantKey::for_group(directory, Groups::ownership)}});
  }
};

TEST_F(ResolvedPrefixTest, EndsWithRevokeOfOwnership) {
  for (const InodeId directory : {root_inode, directory_a, directory_b}) {
    set_mode(directory, 0700);
    EXPECT_EQ(run_for_status(Stat{"/a/b/file", Groups::simple}), Status::access_denied);
    set_mode(directory, 0755);
    record_prefix("/a/b/file");
  }
}

TEST_F(ResolvedPrefixTest, EndsWithRevokeOfName) {
  server.names.erase({directory_a, "b"});
  send_to_client(Revoke{1, {ScriptedServer::get_name_key(directory_a, "b")}});
  EXPECT_EQ(run_for_status(Stat{"/a/b/file"}), Status::not_found);
}

TEST_F(ResolvedPrefixTest, EndsWithLease) {
  disconnect_server();
  server.names.erase({root_inode, "a"});
  run_stat({directory_b, "file"});
  EXPECT_EQ(run_for_status(Stat{"/a/b/file"}), Status::not_found);
}

TEST_F(ResolvedPrefixTest, DoesNotApplyToOtherCredentials) {
  server.inodes[directory_a].attributes.ownership->gid = 7;
  set_mode(directory_a, 0750);
  options.credentials.supplementary_gids = {7};
  record_prefix("/a/b/file");
  options.credentials.supplementary_gids = {8};
  EXPECT_EQ(run_for_status(Stat{"/a/b/file"}), Status::access_denied);
}

TEST_F(ResolvedPrefixTest, DoesNotApplyToOtherBase) {
  record_prefix({directory_a, "b/file"});
  EXPECT_EQ(run_for_status(Stat{{root_inode, "b/file"}}), Status::not_found);
}

TEST_F(ResolvedPrefixTest, DoesNotIncludeLastComponent) {
  for (const char* path : {"/a/b/", "/a/b//"}) {
    record_prefix("/a/b/file");
    EXPECT_EQ(run_for_status(Rmdir{path}), Status::ok);
    EXPECT_EQ(server.get_mutations().back().target, (Target{directory_a, "b"}));
  }
}

TEST_F(ResolvedPrefixTest, DoesNotIncludeSymlink) {
  server.add_symlink(root_inode, "link", "a/b");
  record_prefix("/link/file");
  server.names.erase({root_inode, "link"});
  send_to_client(Revoke{1, {ScriptedServer::get_name_key(root_inode, "link")}});
  EXPECT_EQ(run_for_status(Stat{"/link/file"}), Status::not_found);
}

TEST_F(ResolvedPrefixTest, DoesNotIncludeDotDot) {
  record_prefix({directory_b, "../b/file"});
  server.inodes[directory_b].attributes.link->parent = root_inode;
  send_to_client(Revoke{1, {GrantKey::for_group(directory_b, Groups::link)}});
  EXPECT_EQ(run_for_status(Stat{{directory_b, "../b/file"}}), Status::not_found);
}

}  // namespace
}  // namespace fieldlock::client
