#include "unit/client/core_fixture.h"

namespace fieldlock::client {
namespace {

/// The parameter says whether the server grants. The results must not depend on it.
class PathResolutionTest : public CoreFixture, public testing::WithParamInterface<bool> {
 protected:
  PathResolutionTest() {
    server.is_granting = GetParam();
    server.add_symlink(root_inode, "absolute", "/a/b");
    server.add_symlink(directory_a, "relative", "b/file");
    server.add_symlink(root_inode, "dangling", "absent");
    server.add_inode(root_inode, "private", FileType::directory, 0700);
  }

  /// Runs `request` on a cold and on a warm cache.
  void expect_status(const AnyRequest& request, Status expected,
                     std::source_location location = std::source_location::current()) {
    SCOPED_TRACE(testing::Message() << "line " << location.line());
    EXPECT_EQ(run_for_status(request), expected);
    EXPECT_EQ(run_for_status(request), expected);
  }

  const std::string long_name = std::string(max_name_bytes + 1, 'x');
};

INSTANTIATE_TEST_SUITE_P(WithAndWithoutGrants, PathResolutionTest, testing::Bool());

TEST_P(PathResolutionTest, ResolvesDotsSlashesAndSymlinks) {
  for (const char* path : {"/a/b/file", "//a///b/./file", "/../a/b/../b/file", "/absolute/file",
                           "/a/relative", "/absolute/../relative"}) {
    EXPECT_EQ(run_stat(path).attributes.inode, file) << path;
  }
  EXPECT_EQ(run_stat("/absolute/").attributes.inode, directory_b);
  EXPECT_EQ(run_stat("/a/..").attributes.inode, root_inode);
  EXPECT_EQ(run_stat({directory_a, "b/file"}).attributes.inode, file);
  EXPECT_EQ(run_stat({directory_b, ".."}).attributes.inode, directory_a);
  EXPECT_EQ(run_stat({file, "/a"}).attributes.inode, directory_a);
}

TEST_P(PathResolutionTest, ResolvesAnUncachedPathInOneCall) {
  const auto count_cold_calls = [&](const AnyRequest& request) {
    restart_core({});
    return count_calls(request);
  };
  EXPECT_EQ(count_cold_calls(Stat{"//a//b/file"}), 1U);
  EXPECT_EQ(count_calls(Stat{"/a/b/file"}), server.is_granting ? 0U : 1U);
  EXPECT_EQ(count_cold_calls(Stat{"/a/absent/file"}), 1U);
  EXPECT_EQ(count_cold_calls(GetXattr{"/a/b/file", "user.color"}), 1U);
  EXPECT_EQ(count_cold_calls(Stat{"/absolute/file"}), 2U);
  // The mutation itself is the second call.
  EXPECT_EQ(count_cold_calls(Create{"/a/b/new"}), 2U);
  EXPECT_EQ(count_cold_calls(Chmod{"/a/b/file"}), 2U);
}

TEST_P(PathResolutionTest, DividesAPathWithMoreStepsThanOneCallTakes) {
  std::string path;
  InodeId deepest = root_inode;
  for (std::size_t level = 0; level < 2 * (max_path_step_count + 1); ++level) {
    deepest = server.add_inode(deepest, "d", FileType::directory);
    path += "/d";
  }
  EXPECT_EQ(count_calls(Stat{path, Groups::link}), 2U);
  EXPECT_EQ(run_stat(path).attributes.inode, deepest);
}

TEST_P(PathResolutionTest, SharesOnlyReadsOfTheSamePath) {
  const InodeId other_file = server.add_inode(directory_b, "other", FileType::file);
  const std::vector outcomes{start_call(Stat{"/a/b/file"}), start_call(Stat{"/a/b/file"}),
                             start_call(Stat{"/a/b/other"})};
  std::vector<InodeId> inodes;
  for (const Outcome& outcome : outcomes)
    inodes.push_back(std::get<StatReply>(wait_for_result(outcome).value()).attributes.inode);
  EXPECT_EQ(inodes, (std::vector{file, file, other_file}));
  EXPECT_EQ(server.calls.size(), 2U);
}

TEST_P(PathResolutionTest, FollowsLastSymlinkOnlyOnRequestOrTrailingSlash) {
  const auto get_type = [&](const char* path) {
    return std::get<StatReply>(run_call(Stat{path, Groups::none, false}).value()).attributes.type;
  };
  EXPECT_EQ(get_type("/absolute"), FileType::symlink);
  EXPECT_EQ(get_type("/absolute/"), FileType::directory);
  EXPECT_EQ(std::get<ReadlinkReply>(run_call(Readlink{"/a/relative"}).value()).target, "b/file");
  expect_status(Readlink{"/a/b/file"}, Status::invalid_argument);
  expect_status(Stat{"/dangling"}, Status::not_found);
  expect_status(Stat{"/a/relative/"}, Status::not_directory);
}

TEST_P(PathResolutionTest, FollowsFortySymlinksAtMost) {
  server.add_symlink(root_inode, "link1", "a");
  for (int index = 2; index <= 41; ++index) {
    server.add_symlink(root_inode, "link" + std::to_string(index), "link" + std::to_string(index - 1));
  }
  expect_status(Stat{"/link40"}, Status::ok);
  expect_status(Stat{"/link41"}, Status::symlink_loop);
}

TEST_P(PathResolutionTest, ReportsErrorsInTheOrderOfTheWalk) {
  expect_status(Stat{""}, Status::not_found);
  expect_status(Stat{"a"}, Status::invalid_argument);
  expect_status(Stat{std::string{"/a\0b", 4}}, Status::invalid_argument);
  expect_status(Stat{std::string(max_path_bytes - 1, '/')}, Status::ok);
  expect_status(Stat{std::string(max_path_bytes, '/')}, Status::name_too_long);
  expect_status(Stat{"/a/" + long_name}, Status::name_too_long);
  expect_status(Stat{"/absent/" + long_name}, Status::not_found);
  expect_status(Stat{"/private/" + long_name}, Status::access_denied);
  expect_status(Stat{"/private/"}, Status::ok);
  expect_status(Stat{"/private/."}, Status::access_denied);
  expect_status(Stat{"/private/.."}, Status::access_denied);
  expect_status(Stat{"/a/b/file/"}, Status::not_directory);
  expect_status(Stat{"/a/b/file/.."}, Status::not_directory);
  expect_status(Stat{{file, "."}}, Status::not_directory);
  expect_status(Stat{InodeId{999}}, Status::stale);
}

TEST_P(PathResolutionTest, ChecksSearchPermissionOnNamesThatAnotherUserCached) {
  server.inodes[directory_a].attributes.ownership = OwnershipGroup{.uid = 1000, .mode = 0700};
  expect_status(Stat{"/a/b/file"}, Status::ok);
  options.credentials.uid = 1001;
  expect_status(Stat{"/a/b/file"}, Status::access_denied);
  expect_status(Chmod{"/a/b/file"}, Status::access_denied);
  options.credentials.uid = 0;
  expect_status(Stat{"/a/b/file"}, Status::ok);
}

TEST_P(PathResolutionTest, RejectsSpecialLastComponentsWithoutAMutation) {
  expect_status(Create{"/"}, Status::exists);
  expect_status(Create{"/a/new/"}, Status::is_directory);
  expect_status(Create{"/private/new/"}, Status::access_denied);
  expect_status(Create{"/a/" + long_name}, Status::name_too_long);
  expect_status(Create{"/a/b/file/new"}, Status::not_directory);
  expect_status(Create{directory_a}, Status::not_found);
  expect_status(Mkdir{"/"}, Status::exists);
  expect_status(Mkdir{"/a/.."}, Status::exists);
  expect_status(Symlink{"/a/new/", "x"}, Status::not_found);
  expect_status(Symlink{"/dangling/", "x"}, Status::exists);
  expect_status(Symlink{"/private/new", ""}, Status::not_found);
  expect_status(Link{"/absent", "/private/."}, Status::not_found);
  expect_status(Link{"/a/b/file", "/a/."}, Status::exists);
  expect_status(Unlink{"/"}, Status::is_directory);
  expect_status(Unlink{"/a/"}, Status::is_directory);
  expect_status(Unlink{"/absolute/"}, Status::not_directory);
  expect_status(Unlink{"/absent/"}, Status::not_found);
  expect_status(Rmdir{"/"}, Status::busy);
  expect_status(Rmdir{"/a/."}, Status::invalid_argument);
  expect_status(Rmdir{"/a/b/.."}, Status::not_empty);
  expect_status(Rename{"/a/.", "/new"}, Status::busy);
  expect_status(Rename{"/a", "/"}, Status::busy);
  expect_status(Rename{"/a", "/", true}, Status::exists);
  expect_status(Rename{"/a/.", "/absent/new"}, Status::not_found);
  expect_status(Rename{"/private/x", "/absent/new"}, Status::access_denied);
  expect_status(Rename{"/absent", "/" + long_name}, Status::not_found);
  expect_status(Rename{"/a", "/" + long_name}, Status::name_too_long);
  expect_status(Rename{"/" + long_name, "/new"}, Status::name_too_long);
  EXPECT_TRUE(server.get_mutations().empty());
}

TEST_P(PathResolutionTest, AddressesDirectoryAndName) {
  ASSERT_EQ(run_for_status(Mkdir{"/absolute/new//", 0170755}), Status::ok);
  ASSERT_EQ(run_for_status(Rename{"/a/b/", "/absolute"}), Status::ok);
  const std::vector<Mutation> mutations = server.get_mutations();
  EXPECT_EQ(mutations[0].target, (Target{directory_b, "new"}));
  EXPECT_EQ(std::get<MkdirOperation>(mutations[0].operation).mode, 0755);
  const auto& rename = std::get<RenameOperation>(mutations[1].operation);
  EXPECT_EQ(mutations[1].target, (Target{directory_a, "b"}));
  EXPECT_EQ(rename.destination, (Target{root_inode, "absolute"}));
  EXPECT_TRUE(rename.must_be_directory);
}

TEST_P(PathResolutionTest, AppliesXattrAndAccessRules) {
  server.inodes[file].xattrs = std::vector{Xattr{"trusted.secret", "1"}, Xattr{"user.color", "red"}};
  EXPECT_EQ(std::get<GetXattrReply>(run_call(GetXattr{file, "user.color"}).value()).value, "red");
  EXPECT_EQ(std::get<ListXattrReply>(run_call(ListXattr{file}).value()).names,
            std::vector<std::string>{"user.color"});
  expect_status(GetXattr{file, "user.absent"}, Status::no_data);
  expect_status(GetXattr{file, "trusted.secret"}, Status::no_data);
  expect_status(GetXattr{file, ""}, Status::out_of_range);
  expect_status(Access{"/a/b/file", read_access}, Status::ok);
  expect_status(Access{"/a/b/file", write_access}, Status::access_denied);
  expect_status(Access{"/a/b/file", 8}, Status::invalid_argument);
}

TEST_P(PathResolutionTest, ListsFromCursor) {
  const std::string cursor = *std::get<ListReply>(run_call(List{"/a"}).value()).cursor;
  ASSERT_EQ(run_for_status(List{"/a", cursor, 1'000'000}), Status::ok);
  const auto& call = std::get<ListCall>(server.calls.back().body);
  EXPECT_EQ(call.cursor.at(0).name_hash, 1U);
  EXPECT_EQ(call.cursor.at(0).name, "\xff name");
  EXPECT_EQ(call.limit, max_list_entry_count);
  expect_status(List{"/a", "zz"}, Status::invalid_argument);
  expect_status(List{"/a", cursor + "00"}, Status::invalid_argument);
  expect_status(List{"/a/b/file"}, Status::not_directory);
}

}  // namespace
}  // namespace fieldlock::client
