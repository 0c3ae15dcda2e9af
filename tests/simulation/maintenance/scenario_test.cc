// Faults at chosen steps of a backup and a restore, and planted damage.

#include <gmock/gmock.h>

#include "server/namespace/state/row_batch.h"
#include "simulation/maintenance/operated_cluster.h"

namespace fieldlock::simulation {
namespace {

using testing::Contains;
using testing::HasSubstr;

class MaintenanceScenarioTest : public testing::Test {
 protected:
  static constexpr RecursiveTotals tree_totals{.file_count = 1, .subdirectory_count = 2, .byte_count = 9};

  MaintenanceScenarioTest() { EXPECT_TRUE(source.execute(SetSize{file, tree_totals.byte_count})); }

  InodeId create_inode(AnyRequest request) {
    return std::get<InodeReply>(source.execute(std::move(request)).value()).inode;
  }

  /// Calls `edit` with the stored rows of the home shard of `inode`, on every server.
  void edit_rows(InodeId inode, const std::function<void(decltype(StoredShard::pairs)&)>& edit) {
    source.world.run_for(3 * ReplicationOptions{}.checkpoint_interval);
    for (ServerProcess& server : source.servers)
      edit(server.get_disk().shards.at(get_home_shard(inode)).pairs);
  }

  template <class Row>
  void edit_row(RowKind kind, InodeId inode, const std::function<void(Row&)>& edit) {
    edit_rows(inode, [&](auto& pairs) {
      std::string& value = pairs.at(make_key(kind, inode));
      Row row = decode_row<Row>(value);
      edit(row);
      value = encode(row);
    });
  }

  std::vector<std::string> find_problems() { return OperatedCluster::get_kinds(source.run_scrub().value()); }

  OperatedCluster source{1, OperatedCluster::make_configuration(3, 3)};
  OperatedCluster target{2, OperatedCluster::make_configuration(3, 4)};
  const InodeId parent = create_inode(Mkdir{"/a", 0755, 2});
  const InodeId directory = create_inode(Mkdir{"/a/b"});
  const InodeId file = create_inode(Create{"/a/b/f"});
};

TEST_F(MaintenanceScenarioTest, WritesResumeAndTheCutExpiresIfTheClientDiesDuringThePause) {
  source.crash_operator_at("maintenance.pause_started", 3);
  ASSERT_FALSE(source.run_backup());
  EXPECT_TRUE(source.execute(Create{"/g"}));
  const HistoryRecord& create = source.history.records.back();
  EXPECT_GT(Duration{create.end_ns - create.start_ns}, MaintenanceOptions{}.max_pause / 2);
  EXPECT_LT(Duration{create.end_ns - create.start_ns}, MaintenanceOptions{}.max_pause + 20ms);
  source.world.run_for(cut_idle_timeout);
  EXPECT_EQ(source.world.get_counters().get("maintenance.cut_expired"), 3U);
}

TEST_F(MaintenanceScenarioTest, ABackupSurvivesTheCrashOfALeaderAtEachStep) {
  for (const char* probe : {"maintenance.pause_started", "maintenance.cut_sealed"}) {
    ServerProcess& server = source.servers.at(std::to_underlying(get_home_shard(file)));
    OperatedCluster::crash_server_at(server, probe);
    const OrError<std::string> backup = source.run_backup();
    ASSERT_TRUE(backup) << backup.error();
    ASSERT_FALSE(server.is_running());
    OperatedCluster copy{3, OperatedCluster::make_configuration(1, 3)};
    ASSERT_TRUE(copy.run_restore(*backup));
    EXPECT_EQ(copy.expect_exact_tree(), tree_totals);
    server.set_probe_observer({});
    server.start();
    source.world.run_for(10s);
  }
}

TEST_F(MaintenanceScenarioTest, ACutStartsAgainIfAServerWritesBeforeItsSecondReport) {
  constexpr std::uint64_t new_directory_count = 12;
  source.world.run_for(5s);
  ClientProcess& client = source.clients.front();
  bool is_first_attempt = true;
  source.servers[2].set_probe_observer([&](ServerProcess& /*server*/, std::string_view name) {
    if (name != "maintenance.pause_started" || !std::exchange(is_first_attempt, false)) return;
    source.network.block(source.operator_process->get_host(), 2);
    source.world.schedule(1s, [&] { source.network.heal(); });
    client.run_after(200ms, [&] {
      for (std::uint64_t index = 0; index < new_directory_count; ++index)
        client.execute(Mkdir{fmt::format("/{}", index)}, {}, [](const HistoryRecord& /*record*/) {});
    });
  });
  const ScrubReport report = source.run_scrub().value();
  EXPECT_THAT(OperatedCluster::get_kinds(report), testing::IsEmpty());
  EXPECT_EQ(report.totals.subdirectory_count, tree_totals.subdirectory_count + new_directory_count);
}

TEST_F(MaintenanceScenarioTest, ASealedCutRefusesOtherPositions) {
  const auto status = source.run_command<Status>([](MaintenanceSession& session) -> Task<OrError<Status>> {
    SealCutRequest seal{CutId{1}, std::vector<CutPosition>(3)};
    const std::vector servers{ServerId{0}};
    co_await session.broadcast(servers, OpenCutRequest{seal.cut});
    EXPECT_TRUE((co_await session.broadcast(servers, seal)).front());
    ++seal.positions.front().index;
    const auto result = (co_await session.broadcast(servers, seal)).front();
    co_return result ? Status::ok : result.error().status;
  });
  EXPECT_EQ(status.value(), Status::stale);
}

TEST_F(MaintenanceScenarioTest, AnInterruptedRestoreShowsNoPartialTreeAndContinues) {
  const std::string backup = source.run_backup().value();
  target.crash_operator_at("maintenance.load_started", 3);
  ASSERT_FALSE(target.run_restore(backup));
  for (ServerProcess& server : target.servers) server.crash(true);
  for (ServerProcess& server : target.servers) server.start();
  EXPECT_EQ(target.execute(Stat{"/a"}, 10s).error().status, Status::retry);
  EXPECT_THAT(target.run_backup().error(), HasSubstr("unfinished restore"));
  EXPECT_THAT(target.run_restore(source.run_backup().value()).error(), HasSubstr("of another backup"));

  target.crash_operator_at("maintenance.load_finished", 1);
  ASSERT_FALSE(target.run_restore(backup));
  EXPECT_EQ(target.execute(Stat{"/a"}, 10s).error().status, Status::retry);
  ASSERT_TRUE(target.run_restore(backup));
  EXPECT_EQ(target.expect_exact_tree(), tree_totals);
}

TEST_F(MaintenanceScenarioTest, ARestoreSurvivesTheCrashOfALeader) {
  target.world.run_for(5s);
  OperatedCluster::crash_server_at(target.servers[1], "maintenance.load_started");
  const OrError<RestoreReport> restored = target.run_restore(source.run_backup().value());
  ASSERT_FALSE(target.servers[1].is_running());
  ASSERT_TRUE(restored) << restored.error();
  EXPECT_EQ(target.expect_exact_tree(), tree_totals);
}

TEST_F(MaintenanceScenarioTest, EveryTruncationAndEveryChangedByteOfABackupIsRefused) {
  const std::string backup = source.run_backup().value();
  const auto is_accepted = [](const std::string& bytes) {
    std::istringstream input{bytes};
    return BackupReader::open(input, [](std::uint64_t /*entry_count*/) {}).has_value();
  };
  EXPECT_TRUE(is_accepted(backup));
  EXPECT_FALSE(is_accepted(backup + 'x'));
  for (std::size_t offset = 0; offset < backup.size(); ++offset) {
    EXPECT_FALSE(is_accepted(backup.substr(0, offset))) << offset;
    std::string changed = backup;
    changed[offset] ^= 1;
    EXPECT_FALSE(is_accepted(changed)) << offset;
  }
}

TEST_F(MaintenanceScenarioTest, ABackupFailsIfItsReplicaLacksARow) {
  source.world.run_for(3 * ReplicationOptions{}.checkpoint_interval);
  const ShardId shard = get_home_shard(file);
  source.servers.at(std::to_underlying(shard))
      .get_disk()
      .shards.at(shard)
      .pairs.erase(make_key(RowKind::inode, file));
  EXPECT_THAT(source.run_backup().error(), HasSubstr("rows of another replica"));
}

TEST_F(MaintenanceScenarioTest, ABackupOfASoleReplicaFailsIfItLacksAName) {
  OperatedCluster single{3, OperatedCluster::make_configuration(1, 1)};
  ASSERT_TRUE(single.execute(Create{"/f"}));
  single.world.run_for(3 * ReplicationOptions{}.checkpoint_interval);
  ASSERT_TRUE(single.run_backup());
  auto& pairs = single.servers.front().get_disk().shards.at(ShardId{0}).pairs;
  pairs.erase(pairs.lower_bound(make_entry_key(root_inode, 0, "")));
  EXPECT_THAT(single.run_backup().error(), HasSubstr("returned 0 names, but its directories count 1"));
}

TEST_F(MaintenanceScenarioTest, ScrubFindsAnOrphanInode) {
  edit_rows(directory,
            [&](auto& pairs) { pairs.erase(pairs.lower_bound(make_entry_key(directory, 0, ""))); });
  EXPECT_THAT(find_problems(),
              testing::UnorderedElementsAre("orphan_inode", "wrong_direct_totals", "wrong_layout"));
}

TEST_F(MaintenanceScenarioTest, ScrubFindsAWrongRecursiveTotal) {
  edit_row<DirectoryRow>(RowKind::directory, parent,
                         [](DirectoryRow& row) { ++row.contributors.back().accounted.nested.file_count; });
  EXPECT_THAT(find_problems(), testing::ElementsAre("wrong_recursive_totals", "wrong_recursive_totals"));
}

TEST_F(MaintenanceScenarioTest, ScrubFindsMissingAndMalformedRows) {
  edit_rows(directory, [&](auto& pairs) { pairs.erase(make_key(RowKind::layout, directory)); });
  edit_rows(parent, [&](auto& pairs) { pairs.at(make_key(RowKind::layout, parent)) = "\xff"; });
  edit_row<InodeRow>(RowKind::inode, file, [](InodeRow& row) { row.xattr.xattr_count = 1; });
  EXPECT_THAT(find_problems(),
              testing::IsSupersetOf({"incomplete_directory", "malformed_row", "wrong_xattr_count"}));
}

TEST_F(MaintenanceScenarioTest, ScrubFindsADetachedCycleOfUnreportedDirectories) {
  edit_row<InodeRow>(RowKind::inode, parent, [&](InodeRow& row) { row.link.parent = directory; });
  edit_rows(directory, [&](auto& pairs) { pairs[make_key(RowKind::unreported, directory)] = ""; });
  EXPECT_THAT(find_problems(), Contains("detached_cycle"));
}

}  // namespace
}  // namespace fieldlock::simulation
