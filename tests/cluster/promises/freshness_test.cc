// P2: reads after an acknowledged change, with warm caches.

#include "cluster/promises/holders.h"

namespace fieldlock {
namespace {

using Json = nlohmann::json;

class FreshnessTest : public ScenarioTest {
 protected:
  /// Caches `read` through every server, applies `change`, and expects `key` to change to `expected`.
  void expect_change(Json read, const AnyRequest& change, const std::string& key, const Json& expected) {
    SCOPED_TRACE(read.dump());
    read["uid"] = 1000;
    for (std::uint32_t server = 0; server < server_count; ++server) {
      read["session"] = read["session_server"] = server;
      ASSERT_NE(call_until_cached(readers, read).value(key, Json{}), expected);
    }
    take_value(admin.execute(change));
    for (std::uint32_t server = 0; server < server_count; ++server) {
      read["session"] = read["session_server"] = server;
      EXPECT_EQ(readers.call(read).value(key, Json{}), expected) << "through server " << server;
    }
  }

  static Json make_stat(const std::string& path, const std::string& group = "link") {
    return {{"op", "stat"}, {"path", path}, {"groups", {group}}};
  }

  /// Creates a file whose inode is on the shard of `origin`, and moves it to `path`.
  InodeId create_file_from(const std::string& origin, const std::string& path) {
    const InodeId inode = take_value(admin.call(Create{origin + "/new"})).inode;
    take_value(admin.call(Rename{origin + "/new", path}));
    return inode;
  }

  BatchProcess readers{cluster.get_client_config_path()};
};

TEST_F(FreshnessTest, EveryServerReturnsAChangedFieldGroup) {
  take_value(admin.call(Create{"/file"}));
  expect_change(make_stat("/file", "ownership"), Chmod{"/file", 0664}, "mode", 0664);
  expect_change(make_stat("/file", "ownership"), Chown{"/file", 7}, "uid", 7);
  expect_change(make_stat("/file", "size"), SetSize{"/file", 42}, "size", 42);
  expect_change(make_stat("/file", "link"), Link{"/file", "/link"}, "link_count", 2);
  const Json get_xattr{{"op", "get_xattr"}, {"path", "/file"}, {"name", "user.key"}};
  expect_change(get_xattr, SetXattr{"/file", "user.key", "first"}, "value", "first");
  expect_change(get_xattr, SetXattr{"/link", "user.key", "second"}, "value", "second");
  expect_change(get_xattr, RemoveXattr{"/file", "user.key"}, "status", "ENODATA");
}

TEST_F(FreshnessTest, EveryServerReturnsAChangedName) {
  take_value(admin.call(Mkdir{"/hot", 0755, 64}));
  expect_change(make_stat("/hot/first"), Create{"/hot/first"}, "status", "ok");
  expect_change(make_stat("/hot/second"), Rename{"/hot/first", "/hot/second"}, "status", "ok");
  expect_change(make_stat("/hot/second"), Rename{"/hot/second", "/hot/third"}, "status", "ENOENT");
  expect_change(make_stat("/hot/third"), Unlink{"/hot/third"}, "status", "ENOENT");
}

TEST_F(FreshnessTest, AChangeOfAnAncestorGovernsCachedPathsOnEveryServer) {
  for (const char* path : {"/a", "/a/b", "/a/b/c"}) take_value(admin.call(Mkdir{path}));
  take_value(admin.call(Create{"/a/b/c/file"}));
  expect_change(make_stat("/a/b/c/file"), Rename{"/a/b", "/b"}, "status", "ENOENT");
  expect_change(make_stat("/a/b/c/file"), Rename{"/b", "/a/b"}, "status", "ok");
  expect_change(make_stat("/a/b/c/file"), Chmod{"/a", 0700}, "status", "EACCES");
  expect_change(make_stat("/a/b/c/file"), Chmod{"/a", 0711}, "status", "ok");
}

TEST_F(FreshnessTest, ManyGrantsStayFreshAcrossAFailover) {
  const std::size_t file_count = select_size(500, 50'000);
  const InodeId directory = take_value(admin.call(Mkdir{"/many", 0755, 64})).inode;
  const auto get_file = [&](std::size_t index) { return Location{directory, std::to_string(index)}; };
  call_concurrently(admin, file_count, [&](std::size_t index) { return Create{get_file(index)}; });
  const std::uint32_t authority = locate_authority(get_file(0));
  Client holder =
      take_value(cluster.open_cluster().open_session({(authority + 1) % server_count, 10 * file_count}));
  call_concurrently(holder, file_count, [&](std::size_t index) { return Stat{get_file(index)}; });
  const TimePoint crash_time = BootClock::now();
  cluster.kill_server(authority);
  take_value(admin.call(Chmod{get_file(0), 0600}));
  print_duration("from the crash until a chmod", BootClock::now() - crash_time);
  call_concurrently(admin, file_count, [&](std::size_t index) { return Chmod{get_file(index), 0600}; });
  for (std::size_t index = 0; index < file_count; ++index)
    ASSERT_EQ(read_mode(holder, get_file(index)), 0600U);
}

TEST_F(FreshnessTest, RenameRevokesGrantsInEveryPlacementOfParentsAndInodes) {
  std::vector<std::string> directories;
  const std::uint32_t base = std::min(server_count, 4U);
  for (std::uint32_t server = 0; server < base; ++server) directories.push_back(create_directory_on(server));
  for (std::uint32_t placement = 0; placement < base * base * base * base; ++placement) {
    SCOPED_TRACE(placement);
    const std::string source = fmt::format("{}/source-{}", directories[placement % base], placement);
    const std::string target = fmt::format("{}/target-{}", directories[placement / base % base], placement);
    const auto format_inode = [](InodeId inode) { return std::to_string(std::to_underlying(inode)); };
    const InodeId moved = create_file_from(directories[placement / base / base % base], source);
    const InodeId replaced = create_file_from(directories[placement / base / base / base], target);
    const Json stat_replaced{{"op", "stat"}, {"base", format_inode(replaced)}, {"groups", {"link"}}};
    for (const Json& read : {make_stat(source), make_stat(target), stat_replaced})
      call_until_cached(readers, read);
    take_value(admin.call(Rename{source, target}));
    EXPECT_EQ(readers.call(stat_replaced).at("status"), "ESTALE");
    EXPECT_EQ(readers.call(make_stat(source)).at("status"), "ENOENT");
    EXPECT_EQ(readers.call(make_stat(target)).at("inode"), format_inode(moved));
  }
}

}  // namespace
}  // namespace fieldlock
