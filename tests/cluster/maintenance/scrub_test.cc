#include "cluster/maintenance/maintenance_support.h"
#include "server/namespace/rows.h"
#include "server/namespace/state/row_batch.h"
#include "server/storage/rocks_store.h"
#include "unit/storage/storage_fixture.h"

namespace fieldlock {
namespace {

using testing::HasSubstr;
using testing::UnorderedElementsAre;

class ScrubTest : public StorageFixture {
 protected:
  /// A row that is still in the journal would overwrite a planted one.
  void stop_after_checkpoint() {
    wait_for_clean_tree(cluster);
    const std::vector<std::uint64_t> started_counts = read_counters("replication.checkpoint_started");
    take_value(client.call(Chmod{"/", 0755}));
    require_condition("every server has written a new checkpoint", [&] {
      return std::ranges::equal(read_counters("replication.checkpoint_finished"), started_counts,
                                std::greater{});
    });
    cluster.kill_servers({0, 1, 2});
  }

  std::vector<std::uint64_t> read_counters(std::string_view name) const {
    std::vector<std::uint64_t> values;
    for (const ServerReport& server : cluster.get_status().servers) {
      values.push_back(0);
      for (const auto& [counter_name, value] : server.counters)
        values.back() += counter_name == name ? value : 0;
    }
    return values;
  }

  /// Changes a row of `inode` in the store of a stopped server. `edit` may reset the row.
  template <class Row>
  void plant_row(std::uint32_t server, RowKind kind, InodeId inode,
                 const std::function<void(std::optional<Row>&)>& edit) {
    auto opened =
        RocksStore::open(cluster.get_server_directory(server) / "data/store", make_poster()).value();
    const ShardId shard = get_home_shard(inode);
    const std::string key = make_key(kind, inode);
    const auto values = wait_for_result<std::vector<std::optional<std::string>>>(
        [&](auto on_read) { opened.store->get(shard, {key}, on_read); });
    std::optional<Row> row = decode_row<Row>(values.at(0).value());
    edit(row);
    const std::string value = row ? encode(*row) : "";
    const ShardCheckpoint checkpoint{shard,
                                     opened.recovered.at(shard),
                                     {make_batch({{row ? ChangeKind::put : ChangeKind::erase, key, value}})}};
    wait_for_completion([&](auto on_durable) { opened.store->write_checkpoint({checkpoint}, on_durable); });
  }

  TestCluster cluster;
  Client client = cluster.open_session();
  const InodeId directory = take_value(client.call(Mkdir{"/d"})).inode;
  const InodeId file = take_value(client.call(Create{"/d/f"})).inode;
};

TEST_F(ScrubTest, FindsAWrongTotalAWrongLinkCountAndADanglingName) {
  const InodeId lost_file = take_value(client.call(Create{"/d/lost"})).inode;
  take_value(client.call(SetSize{file, 100}));
  stop_after_checkpoint();
  for (const std::uint32_t server : {0, 1, 2}) {
    plant_row<PartRow>(server, RowKind::part, directory,
                       [](auto& part) { part->contribution.direct.bytes.add(7); });
    plant_row<InodeRow>(server, RowKind::inode, file, [](auto& inode) { inode->link.link_count = 2; });
    plant_row<InodeRow>(server, RowKind::inode, lost_file, [](auto& inode) { inode.reset(); });
  }
  cluster.start_all_servers();

  const nlohmann::json report = run_complete_scrub(cluster);
  std::vector<std::string> problems;
  for (const nlohmann::json& problem : report.at("problems"))
    problems.push_back(fmt::format("{} {}", problem.value("kind", ""), problem.value("path", "")));
  EXPECT_THAT(problems,
              UnorderedElementsAre("wrong_direct_totals /d", "wrong_recursive_totals /d",
                                   "wrong_link_count /d/f", "dangling_name /d/lost", "wrong_owner_usage "));
  EXPECT_THAT(cluster.run_cli({"scrub"}).standard_output,
              HasSubstr("holds 2 files, 0 directories and 100 bytes, but its counters say 2 files, 0 "
                        "directories and 107 bytes"));
}

TEST_F(ScrubTest, FindsADivergedReplica) {
  stop_after_checkpoint();
  plant_row<InodeRow>(1, RowKind::inode, file, [](auto& inode) { inode->ownership.mode = 0123; });
  cluster.start_all_servers();

  const nlohmann::json problems = run_complete_scrub(cluster).at("problems");
  ASSERT_EQ(problems.size(), 1U) << problems;
  EXPECT_EQ(problems[0].at("kind"), "diverged_replica");
  EXPECT_EQ(problems[0].at("server"), 1);
  EXPECT_EQ(problems[0].at("shard"), std::to_underlying(get_home_shard(file)));
  EXPECT_THAT(
      problems[0].value("message", ""),
      HasSubstr(fmt::format("servers 0, 2, first in the inode row of inode {}", std::to_underlying(file))));

  // The repair that the manual describes.
  cluster.kill_server(1);
  cluster.wipe_server(1);
  cluster.start_all_servers();
  wait_for_clean_tree(cluster);
}

TEST_F(ScrubTest, ReportsTheReplicasOfAStoppedServerAsSkipped) {
  cluster.kill_server(2);
  const nlohmann::json report = run_report(cluster, {"scrub"}, 3);
  EXPECT_THAT(report.at("skipped_servers"), testing::Contains(2));
  EXPECT_EQ(report.at("file_count"), 1);
  EXPECT_THAT(report.at("problems"), testing::IsEmpty());
}

}  // namespace
}  // namespace fieldlock
