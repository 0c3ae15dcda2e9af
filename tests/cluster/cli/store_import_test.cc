#include <fcntl.h>
#include <gtest/gtest.h>

#include <fstream>
#include <map>

#include "cli/import/source_tree.h"
#include "cluster/support/take_value.h"
#include "cluster/support/test_cluster.h"
#include "fieldlock/file_contents.h"

namespace fieldlock {
namespace {

namespace fs = std::filesystem;

TEST(StoreImport, AResumeCopiesTheMissingContentsAndFinishesThePublishedOnes) {
  const TestCluster cluster{{.server_count = 1, .store = TestStore::directory}};
  const fs::path source = cluster.get_temporary_directory() / "source";
  fs::create_directories(source / "sub");
  const std::map<std::string, std::string> files{
      {"empty", ""}, {"published", "first"}, {"small", "second"}, {"sub/large", std::string(300'000, 'x')}};
  for (const auto& [name, bytes] : files) {
    std::ofstream{source / name} << bytes;
    fs::permissions(source / name, fs::perms{0444});
  }
  fs::create_hard_link(source / "sub/large", source / "link");
  const auto get_tag = [](const fs::path& path) {
    return take_value(cli::SourceInode::open(AT_FDCWD, path)).get_tag();
  };
  Client client = cluster.open_session();
  FileContents contents{client};
  take_value(client.call(Mkdir{.location = "/copy", .mode = 0700, .source_tag = get_tag(source)}));
  const InodeId published = take_value(contents.publish(
      "/copy/published", "first", {.mode = 0600, .source_tag = get_tag(source / "published")}));

  for (int round = 0; round < 2; ++round) {
    const CommandResult result = cluster.run_cli({"import", "--uid", "0", "--resume", source, "/copy"});
    ASSERT_EQ(result.exit_code, 0) << result.standard_error;
    for (const auto& [name, bytes] : files) {
      EXPECT_EQ(take_value(contents.read("/copy/" + name)), bytes) << name;
      const Attributes attributes = take_value(client.stat("/copy/" + name)).attributes;
      const cli::SourceInode original = take_value(cli::SourceInode::open(AT_FDCWD, source / name));
      EXPECT_EQ(attributes.ownership->mode, 0444) << name;
      EXPECT_EQ(attributes.size->mtime_ns, cli::convert_time(original.get_status().st_mtim).time_ns) << name;
    }
    EXPECT_EQ(take_value(client.stat("/copy/published")).attributes.inode, published);
    EXPECT_EQ(take_value(client.stat("/copy/link")).attributes.link->link_count, 2);
  }
}

}  // namespace
}  // namespace fieldlock
