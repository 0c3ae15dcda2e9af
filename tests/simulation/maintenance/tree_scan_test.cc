// The scan of find and purge, and the conditional unlink.

#include "cli/maintenance/tree_scan.h"

#include <gmock/gmock.h>

#include "simulation/maintenance/operated_cluster.h"

namespace fieldlock::simulation {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAreArray;
using FoundFiles = std::map<std::string, FoundAttributes>;

class TreeScanTest : public testing::Test {
 protected:
  static constexpr int file_count = 60;

  /// The renames leave most inodes on other shards than their names.
  TreeScanTest() {
    top = std::get<InodeReply>(cluster.execute(Mkdir{"/top", 0755, 4, 3}).value()).inode;
    change(Mkdir{"/outside"});
    change(Create{"/outside/file"});
    for (int index = 0; index < file_count; ++index) {
      const std::string directory = index % 3 == 0 ? "/top" : fmt::format("/top/d{}", index % 3);
      if (index == 1 || index == 2) change(Mkdir{directory, 0755, index == 1 ? 4U : 0U});
      const std::string& path = files.emplace_back(fmt::format("{}/f{}", directory, index));
      change(Create{index % 2 == 0 ? path : "/outside/new"});
      if (index % 2 != 0) change(Rename{"/outside/new", path});
    }
  }

  void change(const AnyRequest& request) { EXPECT_TRUE(cluster.execute(request)); }

  /// The rate limit makes pages of one row. `on_batch` runs before each batch is added.
  FoundFiles run_scan(
      const EntryFilter& filter, std::uint32_t max_rate = 0, const std::function<void()>& on_batch = [] {}) {
    FoundFiles found;
    TreeScan scan{{std::make_shared<std::string>("/"), "top", top, FileType::directory}, filter, true};
    scan.on_batch = [&](FoundBatch batch) -> Task<OrError<>> {
      ++batch_count;
      on_batch();
      for (const FoundEntry& entry : batch.entries)
        EXPECT_TRUE(found.emplace(entry.build_path(), entry.attributes.value()).second) << entry.build_path();
      co_return {};
    };
    OrError<> result = make_failure("the scan did not end");
    cluster.operator_process->start(
        [&](MaintenanceSession& session) -> Task<> { result = co_await scan_tree(session, scan); },
        {.max_entries_per_second = max_rate});
    cluster.world.run_until([&] { return !cluster.operator_process->is_running(); }, 600s);
    EXPECT_EQ(result, OrError<>{});
    return found;
  }

  static std::vector<std::string> get_paths(const FoundFiles& found) {
    std::vector<std::string> paths;
    for (const auto& [path, attributes] : found) paths.push_back(path);
    return paths;
  }

  Status unlink_found_file(const FoundFiles& found, const std::string& path) {
    const Result<AnyReply> result = cluster.execute(Unlink{path, found.at(path).condition});
    return result ? Status::ok : result.error().status;
  }

  /// Every unlink of a remote inode uses its last agent at first, and two rounds after a refusal.
  static void use_last_agent(NodeOptions& options) {
    options.authority.transactions.min_last_agent_transaction_count = 0;
    options.authority.transactions.min_last_agent_loop_delay = 0us;
  }

  OperatedCluster cluster{1, OperatedCluster::make_configuration(3, 6), use_last_agent};
  InodeId top{};
  int batch_count = 0;
  std::vector<std::string> files;
  const EntryFilter only_files{.types = {FileType::file}};
};

TEST_F(TreeScanTest, FindsEachEntryOfTheSubtreeOnce) {
  std::vector<std::string> expected = files;
  expected.insert(expected.end(), {"/top", "/top/d1", "/top/d2"});
  EXPECT_THAT(get_paths(run_scan({})), UnorderedElementsAreArray(expected));
  const Duration start_time = cluster.world.get_time();
  EXPECT_THAT(get_paths(run_scan({}, 20)), UnorderedElementsAreArray(expected));
  EXPECT_GE(cluster.world.get_time() - start_time, file_count * 1000ms / 20);
}

TEST_F(TreeScanTest, AppliesEachCondition) {
  const TimeUpdate old_time{TimeUpdate::Kind::value, -1000};
  for (const int index : {0, 1}) {
    change(Chown{files[index], 7});
    change(SetSize{files[index + 2], 100});
    change(SetTimes{files[index + 4], {}, old_time});
    change(SetTimes{files[index + 6], old_time, {}});
  }
  change(Chown{"/top/d2", 7, 8});
  change(Link{files[2], "/top/link"});
  EXPECT_THAT(get_paths(run_scan({.uid = 7})), ElementsAre(files[1], "/top/d2", files[0]));
  EXPECT_THAT(get_paths(run_scan({.uid = 7, .gid = 8})), ElementsAre("/top/d2"));
  EXPECT_THAT(get_paths(run_scan({.min_size = 100, .max_size = 100})),
              ElementsAre(files[2], files[3], "/top/link"));
  EXPECT_THAT(get_paths(run_scan({.mtime_before_ns = -999})), ElementsAre(files[4], files[5]));
  EXPECT_THAT(get_paths(run_scan({.atime_before_ns = -999})), ElementsAre(files[7], files[6]));
  EXPECT_THAT(get_paths(run_scan({.ctime_before_ns = -999})), ElementsAre());
  EXPECT_THAT(get_paths(run_scan({.name_pattern = "[dl]*"})), ElementsAre("/top/d1", "/top/d2", "/top/link"));
}

TEST_F(TreeScanTest, FindsFilesWhoseInodesAreFarApart) {
  // These directories are on one shard, and none is large enough to split.
  change(Mkdir{"/a"});
  change(Mkdir{"/a/0"});
  change(Mkdir{"/a/1"});
  top = std::get<InodeReply>(cluster.execute(Mkdir{"/a/top"}).value()).inode;
  std::vector<std::string> expected;
  for (int index = 0; index < 2000; ++index) {
    if (index % 40 != 0) {
      change(Create{fmt::format("/a/{}/{}", index % 2, index)});
      continue;
    }
    const std::string path = fmt::format("/top/{}", index);
    change(Create{"/a" + path});
    if (index % 120 == 0) continue;
    change(SetSize{"/a" + path, 1});
    expected.push_back(path);
  }
  EXPECT_THAT(get_paths(run_scan({.min_size = 1})), UnorderedElementsAreArray(expected));
  EXPECT_EQ(batch_count, 3) << "the top, its page, and the matches of the undecided rest";
}

TEST_F(TreeScanTest, SeesOneInstantDespiteRenamesAndACrash) {
  int rename_count = 0;
  ClientProcess& client = cluster.clients.front();
  const auto disturb = [&] {
    if (batch_count == 10) cluster.world.schedule(0s, [&] { cluster.servers[0].crash(true); });
    if (batch_count > 2) return;
    client.run_after(0s, [&, directory = fmt::format("/d{}", batch_count)] {
      client.execute(Rename{"/top" + directory, "/outside" + directory}, {},
                     [&](const HistoryRecord& record) { rename_count += record.result ? 1 : 0; });
    });
  };
  EXPECT_THAT(get_paths(run_scan(only_files, 20, disturb)), UnorderedElementsAreArray(files));
  EXPECT_EQ(rename_count, 2);
}

TEST_F(TreeScanTest, AConditionalUnlinkSparesEachChangedFile) {
  change(Link{files[20], "/top/link"});
  const FoundFiles found = run_scan(only_files);
  // Each change meets a file that was created in place, and one that was renamed.
  for (const int index : {0, 1}) {
    change(Chmod{files[index], 0600});
    change(SetSize{files[index + 2], 1});
    change(SetXattr{files[index + 4], "user.keep", ""});
    change(SetTimes{files[index + 6], {TimeUpdate::Kind::now}, {}});
    change(Link{files[index + 8], fmt::format("/outside/link{}", index)});
    change(Unlink{files[index + 10]});
    change(Create{files[index + 10]});
  }
  constexpr int changed_count = 12;
  for (int index = 0; index < file_count; ++index)
    EXPECT_EQ(unlink_found_file(found, files[index]), index < changed_count ? Status::lock_lost : Status::ok)
        << index;
  EXPECT_EQ(unlink_found_file(found, "/top/link"), Status::ok);
  EXPECT_EQ(cluster.expect_exact_tree().file_count, changed_count + 3);
}

TEST_F(TreeScanTest, EitherAConditionalUnlinkOrAConcurrentChangeSucceeds) {
  const FoundFiles found = run_scan(only_files);
  ClientProcess& writer = cluster.add_client();
  writer.start();
  int removed_count = 0;
  for (int index = 0; index < file_count; ++index) {
    const UnlinkCondition condition = found.at(files[index]).condition;
    std::optional<bool> is_changed;
    writer.run_after(index * 40us, [&] {
      writer.execute(SetSize{condition.inode, 1}, {},
                     [&](const HistoryRecord& record) { is_changed = record.result.has_value(); });
    });
    const bool is_removed = unlink_found_file(found, files[index]) == Status::ok;
    ASSERT_TRUE(cluster.world.run_until([&] { return is_changed.has_value(); }, 30s));
    EXPECT_NE(is_changed, is_removed) << index;
    removed_count += is_removed ? 1 : 0;
  }
  EXPECT_GT(removed_count, 0);
  EXPECT_LT(removed_count, file_count);
  EXPECT_GT(cluster.world.get_counters().get("txn.last_agent_refused"), 0U);
}

TEST_F(TreeScanTest, ScrubAndBackupKeepToTheirRate) {
  constexpr std::uint32_t max_rate = 10;
  std::ostringstream output;
  const auto expect_duration = [&](const OperatorProcess::Job& job) {
    const Duration start_time = cluster.world.get_time();
    cluster.operator_process->start(job, {.max_entries_per_second = max_rate});
    cluster.world.run_until([&] { return !cluster.operator_process->is_running(); }, 600s);
    EXPECT_GE(cluster.world.get_time() - start_time, file_count * 1000ms / max_rate);
    EXPECT_LE(cluster.world.get_time() - start_time, file_count * 3000ms / max_rate);
  };
  expect_duration([&](MaintenanceSession& session) -> Task<> {
    const ScrubReport report = (co_await scrub_cluster(session)).value();
    EXPECT_THAT(report.problems, testing::IsEmpty());
    EXPECT_EQ(report.totals.file_count, file_count + 1);
  });
  expect_duration([&](MaintenanceSession& session) -> Task<> {
    EXPECT_EQ((co_await back_up_cluster(session, output)).value().summary.entry_count, file_count + 5);
  });
}

}  // namespace
}  // namespace fieldlock::simulation
