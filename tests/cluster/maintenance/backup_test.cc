#include <csignal>
#include <map>
#include <set>

#include "cluster/maintenance/maintenance_support.h"
#include "common/base/codec.h"
#include "common/base/ids.h"
#include "fieldlock/acl.h"
#include "fieldlock/file_locks.h"

namespace fieldlock {
namespace {

using testing::HasSubstr;

/// Everything that a client can read of a tree, by path. It checks every total and link count on the way.
class TreeCopy {
 public:
  /// Without `has_inode_numbers`, the copy omits the home shard in each number.
  explicit TreeCopy(const TestCluster& cluster, bool has_inode_numbers = true)
      : client_(cluster.open_session()),
        inode_mask_(has_inode_numbers ? ~0ULL : ~0ULL >> shard_id_bit_count) {
    totals = read_directory("", take_value(client_.call(Stat{"/"})).attributes);
    for (const auto& [inode, count] : missing_name_counts_) EXPECT_EQ(count, 0) << std::to_underlying(inode);
  }

  std::map<std::string, std::string> entries;
  RecursiveTotals totals;

 private:
  void add_entry(const std::string& path, Attributes attributes) {
    const InodeId inode = attributes.inode;
    std::string& text = entries[path];
    for (const std::string& name : take_value(client_.call(ListXattr{inode})).names)
      text += name + take_value(client_.call(GetXattr{inode, name})).value;
    if (attributes.type == FileType::symlink) text += take_value(client_.call(Readlink{inode})).target;
    for (InodeId* number : {&attributes.inode, &attributes.link->parent})
      *number = InodeId{std::to_underlying(*number) & inode_mask_};
    text += encode(attributes);
  }

  RecursiveTotals read_directory(const std::string& path, const Attributes& directory) {
    add_entry(path, directory);
    RecursiveTotals direct;
    RecursiveTotals nested;
    std::set<InodeId> counted_inodes;
    for (std::optional<std::string> cursor = ""; cursor;) {
      const ListReply page = take_value(client_.call(List{directory.inode, *cursor, 1000, Groups::all}));
      cursor = page.cursor;
      for (const auto& [name, attributes, device_number] : page.entries) {
        if (attributes.type == FileType::directory) {
          ++direct.subdirectory_count;
          EXPECT_EQ(attributes.link->parent, directory.inode);
          nested = add_totals(nested, read_directory(path + '/' + name, attributes));
          continue;
        }
        ++direct.file_count;
        add_entry(path + '/' + name, attributes);
        --missing_name_counts_.try_emplace(attributes.inode, attributes.link->link_count).first->second;
        if (attributes.type == FileType::file && attributes.link->parent == directory.inode &&
            counted_inodes.insert(attributes.inode).second) {
          direct.byte_count += attributes.size->size;
        }
      }
    }
    const DirstatGroup& stored = *directory.dirstat;
    EXPECT_EQ((RecursiveTotals{stored.file_count, stored.subdirectory_count, stored.byte_count}), direct)
        << path;
    EXPECT_EQ(take_value(client_.call(Totals{directory.inode})).totals, add_totals(direct, nested)) << path;
    return add_totals(direct, nested);
  }

  static RecursiveTotals add_totals(const RecursiveTotals& left, const RecursiveTotals& right) {
    return {left.file_count + right.file_count, left.subdirectory_count + right.subdirectory_count,
            left.byte_count + right.byte_count};
  }

  Client client_;
  std::uint64_t inode_mask_;
  std::map<InodeId, std::int64_t> missing_name_counts_;
};

class BackupTest : public testing::Test {
 protected:
  static constexpr std::size_t split_file_count = 1500;

  void create_tree() {
    const TimeUpdate time{TimeUpdate::Kind::value, 1234};
    const Acl acl = parse_acl("u::rwx,u:7:r,g::-,o::-").value();
    for (const AnyRequest& request : std::vector<AnyRequest>{
             Mkdir{"/split"}, Mkdir{"/wide", 0750, 8}, Mkdir{"/wide/deep"}, Create{"/wide/deep/f"},
             SetSize{"/wide/deep/f", 4096}, Link{"/wide/deep/f", "/wide/second"}, Create{"/moved"},
             SetSize{"/moved", 77}, Rename{"/moved", "/wide/deep/moved"}, Symlink{"/wide/s", "deep/f"},
             SetXattr{"/wide/second", "user.a", std::string(60'000, 'v')}, SetXattr{"/", "user.root", "r"},
             Chown{"/wide/deep", 5, 6}, SetAcl{"/wide/second", acl},
             SetAcl{"/wide", acl, AclKind::default_acl}, Chmod{"/", 0711}, SetTimes{"/wide", time, time},
             Lock{"/wide/second"}}) {
      take_value(client.execute(request));
    }
    call_concurrently(client, split_file_count,
                      [](std::size_t index) { return Create{fmt::format("/split/{}", index)}; });
    require_condition("/split is split",
                      [&] { return take_value(client.call(Locate{"/split"})).fragment_servers.size() > 1; });
    wait_for_clean_tree(source);
  }

  static void expect_failure(const TestCluster& cluster, std::vector<std::string> arguments,
                             const std::string& message) {
    const CommandResult result = cluster.run_cli(std::move(arguments));
    EXPECT_EQ(result.exit_code, 1);
    EXPECT_THAT(result.standard_error, HasSubstr(message));
  }

  TestCluster source{{.shard_count = 6}};
  Client client = source.open_session();
  const std::string backup_path = source.get_temporary_directory() / "tree.backup";
};

TEST_F(BackupTest, RestoresTemporaryNamesOfBothHashVersionsWithNewInodeNumbers) {
  constexpr std::size_t file_count = 6000;
  const auto get_path = [](std::size_t index) {
    return fmt::format("{}/out.tmp.{}", index < 10 ? "" : "/d", index);
  };
  take_value(client.call(Mkdir{"/d", 0755, 4}));
  call_concurrently(client, file_count, [&](std::size_t index) { return Create{get_path(index)}; });
  // Eight splits separate the hashes of the stem from the rest of their fragment.
  require_condition("the stem is spread", [&] {
    return take_value(client.call(Locate{"/d"})).fragment_servers.size() >= 4 + 8 + 2;
  });
  wait_for_clean_tree(source);
  run_report(source, {"backup", backup_path});

  const TestCluster target{{.shard_count = 3}};
  run_report(target, {"restore", backup_path, "--renumber-inodes"});
  wait_for_clean_tree(target);
  Client reader = target.open_session();
  call_concurrently(reader, file_count, [&](std::size_t index) { return Stat{get_path(index)}; });
  EXPECT_EQ(get_name_hash_version(take_value(reader.stat("/")).attributes.inode),
            NameHashVersion::whole_name);
  EXPECT_EQ(get_name_hash_version(take_value(reader.stat("/d")).attributes.inode), NameHashVersion::stem);
}

TEST_F(BackupTest, RestoresEveryAttributeAndInodeNumberIntoALargerCluster) {
  create_tree();
  const FileLock lock{take_value(client.stat("/wide/second")).attributes.inode};
  ASSERT_TRUE(FileLocks{client}.set_lock(lock, /*should_wait=*/false));
  run_report(source, {"backup", backup_path});
  const TestCluster target{{.server_count = 4, .shard_count = 8}};
  Client early_client = target.open_session();
  EXPECT_EQ(get_result_status(early_client.call(Stat{"/wide"})), Status::not_found);
  EXPECT_EQ(take_value(early_client.call(Stat{"/", Groups::ownership})).attributes.ownership->mode, 0755);

  EXPECT_EQ(run_report(target, {"restore", backup_path}).at("has_same_inode_numbers"), true);
  EXPECT_EQ(get_result_status(early_client.call(Stat{"/wide"})), Status::ok);
  EXPECT_EQ(take_value(early_client.call(Stat{"/", Groups::ownership})).attributes.ownership->mode, 0711);
  wait_for_clean_tree(target);
  EXPECT_EQ(TreeCopy{target}.entries, TreeCopy{source}.entries);
  EXPECT_EQ(take_value(FileLocks{early_client}.list_locks(lock.inode)).holder_count, 0);

  // New inodes must not take the numbers of restored ones.
  call_concurrently(early_client, 200,
                    [](std::size_t index) { return Create{fmt::format("/split/n{}", index)}; });
  EXPECT_EQ(wait_for_clean_tree(target).at("file_count"), split_file_count + 204);
}

/// The parameter is the shard count of the target.
class RenumberingTest : public BackupTest, public testing::WithParamInterface<std::uint32_t> {};
INSTANTIATE_TEST_SUITE_P(ShardCounts, RenumberingTest, testing::Values(1, 2));

TEST_P(RenumberingTest, RestoresIntoFewerShardsOnlyWithRenumbering) {
  create_tree();
  run_report(source, {"backup", backup_path});
  const TestCluster target{{.server_count = 1, .shard_count = GetParam()}};
  expect_failure(target, {"restore", backup_path}, "create the cluster with --shards 6");
  run_report(target, {"restore", "--renumber-inodes", backup_path});
  wait_for_clean_tree(target);
  EXPECT_EQ(TreeCopy(target, false).entries, TreeCopy(source, false).entries);

  // Sibling fragments now share a shard, and must still merge.
  Client target_client = target.open_session();
  call_concurrently(target_client, split_file_count - 10,
                    [](std::size_t index) { return Unlink{fmt::format("/split/{}", index)}; });
  require_condition("/split has merged", [&] {
    return take_value(target_client.call(Locate{"/split"})).fragment_servers.size() == 1;
  });
  EXPECT_EQ(wait_for_clean_tree(target).at("file_count"), 14);
}

TEST_F(BackupTest, ABackupDuringARenameStormRestoresAWholeTreeWithExactTotals) {
  ChildProcess bench{{get_executable_path("fieldlock-bench"), "--config", source.get_client_config_path(),
                      "--workload", fmt::format("{}/rename-storm.toml", WORKLOAD_DIRECTORY), "--sessions",
                      "50", "--duration", "600"}};
  ASSERT_TRUE(bench.wait_for_error_output("   2 s ", 600s));
  require_condition("a scrub meets a decided transaction", [&] {
    const nlohmann::json report = run_complete_scrub(source);
    EXPECT_THAT(report.at("problems"), testing::IsEmpty());
    return report.at("decided_transaction_count") > 0;
  });
  const nlohmann::json backup = run_report(source, {"backup", backup_path});
  bench.send_signal(SIGKILL);

  const TestCluster target{{.server_count = 1, .shard_count = 7}};
  run_report(target, {"restore", backup_path});
  wait_for_clean_tree(target);
  const RecursiveTotals totals = TreeCopy{target}.totals;
  EXPECT_EQ(totals.file_count + totals.subdirectory_count, backup.at("entry_count"));
  EXPECT_GT(totals.file_count, 0U);
}

TEST_F(BackupTest, RefusesAClusterThatIsNotEmptyAndAFileThatExistsOrIsTruncated) {
  take_value(client.call(Create{"/f"}));
  run_report(source, {"backup", backup_path});
  namespace fs = std::filesystem;
  EXPECT_EQ(fs::status(backup_path).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  expect_failure(source, {"backup", backup_path}, "a backup replaces no file");
  expect_failure(source, {"restore", backup_path}, "the cluster is not empty");
  EXPECT_EQ(run_report(source, {"restore", "--check-only", backup_path}).at("entry_count"), 1);

  take_value(client.call(Unlink{"/f"}));
  fs::resize_file(backup_path, fs::file_size(backup_path) - 1);
  expect_failure(source, {"restore", backup_path}, "the backup is truncated");
  EXPECT_EQ(get_result_status(client.call(Stat{"/f"})), Status::not_found);
}

TEST_F(BackupTest, NeedsAnAdminCertificate) {
  const std::string config_path = source.get_temporary_directory() / "node.toml";
  const CommandResult issued =
      source.run_cli({"certificate", "issue", "--directory", source.get_cluster_directory(), "--role",
                      "compute-node", "--name", "node", "--output", config_path});
  ASSERT_EQ(issued.exit_code, 0) << issued.standard_error;
  expect_failure(source, {"backup", "--config", config_path, backup_path}, "needs an admin certificate");
  EXPECT_FALSE(std::filesystem::exists(backup_path));
}

}  // namespace
}  // namespace fieldlock
