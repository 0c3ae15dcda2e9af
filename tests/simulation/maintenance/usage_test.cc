// Quotas and the usage by owner in scrubs, restores and upgrades.

#include <gmock/gmock.h>

#include "server/namespace/state/row_batch.h"
#include "server/namespace/usage_rows.h"
#include "simulation/maintenance/operated_cluster.h"

namespace fieldlock::simulation {
namespace {

using testing::ElementsAre;

class UsageMaintenanceTest : public testing::Test {
 protected:
  using Pairs = decltype(StoredShard::pairs);

  UsageMaintenanceTest() {
    for (const AnyRequest& request :
         std::vector<AnyRequest>{Mkdir{"/q", 0755, 2}, Mkdir{"/q/d"}, Create{"/q/d/f"}, SetSize{"/q/d/f", 9},
                                 Chown{"/q/d/f", 7, 8}})
      EXPECT_TRUE(source.execute(request));
  }

  /// Calls `edit` with the stored rows of each shard, on every server.
  void edit_rows(const std::function<void(Pairs&)>& edit) {
    source.world.run_for(3 * ReplicationOptions{}.checkpoint_interval);
    for (ServerProcess& server : source.servers) {
      for (auto& [shard, stored] : server.get_disk().shards) edit(stored.pairs);
    }
  }

  static std::vector<OwnerUsage> read_users(OperatedCluster& cluster) {
    const auto reply = std::get<UsageReply>(cluster.execute(GetUsage{}).value());
    EXPECT_FALSE(reply.is_counting);
    return reply.users;
  }

  std::vector<std::string> find_problems() { return OperatedCluster::get_kinds(source.run_scrub().value()); }

  OperatedCluster source{1, OperatedCluster::make_configuration(3, 3)};
};

TEST_F(UsageMaintenanceTest, ARestoreKeepsQuotasAndUsage) {
  ASSERT_TRUE(source.execute(SetQuota{"/q", 3, 10}));
  const std::string backup = source.run_backup().value();
  for (const std::uint32_t shard_count : {2, 5}) {
    OperatedCluster target{2, OperatedCluster::make_configuration(1, shard_count)};
    ASSERT_TRUE(target.execute(Chown{"/", 5, 5}));
    ASSERT_TRUE(target.run_restore(backup));
    EXPECT_THAT(read_users(target), ElementsAre(OwnerUsage{7, 1, 9}, OwnerUsage{0, 3, 0}));
    EXPECT_EQ(target.execute(SetSize{"/q/d/f", 11}).error().status, Status::quota_exceeded);
    EXPECT_TRUE(target.execute(Create{"/q/d/g"}));
    EXPECT_EQ(target.execute(Create{"/q/h"}).error().status, Status::quota_exceeded);
    EXPECT_EQ(std::get<QuotaReply>(target.execute(ListQuotas{}).value()).quotas.at(0).path, "/q");
    target.expect_exact_tree();
  }
}

TEST_F(UsageMaintenanceTest, ShardsOfAnEarlierFormatCountTheirInodesWhileThoseChange) {
  constexpr std::uint64_t file_count = 7000;
  ClientProcess& client = source.clients.front();
  std::uint64_t call_count = 0;
  const auto start_calls = [&](auto make_request) {
    client.run_after(0s, [&, make_request] {
      for (std::uint64_t index = 0; index < file_count; ++index)
        client.execute(make_request(fmt::format("/q/{}", index)), {},
                       [&](const HistoryRecord& record) { call_count += record.result ? 1 : 0; });
    });
  };
  start_calls([](const std::string& path) { return Create{path}; });
  ASSERT_TRUE(source.world.run_until([&] { return call_count == file_count; }, 60s));
  edit_rows([](Pairs& pairs) {
    std::erase_if(pairs, [](const auto& pair) { return pair.first.starts_with(make_key(RowKind::usage)); });
  });
  for (ServerProcess& server : source.servers) server.crash(true);
  start_calls([](const std::string& path) { return Chown{path, 6, 6}; });
  for (ServerProcess& server : source.servers) server.start();
  ASSERT_TRUE(source.world.run_until([&] { return call_count == 2 * file_count; }, 60s));
  EXPECT_THAT(read_users(source),
              ElementsAre(OwnerUsage{7, 1, 9}, OwnerUsage{6, file_count, 0}, OwnerUsage{0, 3, 0}));
  source.expect_exact_tree();
}

TEST_F(UsageMaintenanceTest, ScrubFindsAWrongUsageOfAnOwner) {
  edit_rows([](Pairs& pairs) { pairs.erase(make_key(UsageRowKind::owner, Owner{7, 8})); });
  EXPECT_THAT(find_problems(), ElementsAre("wrong_owner_usage"));
}

TEST_F(UsageMaintenanceTest, ScrubFindsADirectoryThatItsQuotaOmits) {
  ASSERT_TRUE(source.execute(SetQuota{"/q", 3, 10}));
  const InodeId directory = std::get<StatReply>(source.execute(Stat{"/q/d"}).value()).attributes.inode;
  edit_rows([&](Pairs& pairs) {
    const auto row = pairs.find(make_key(RowKind::part, directory));
    if (row == pairs.end()) return;
    auto part = decode_row<PartRow>(row->second);
    part.quotas.clear();
    row->second = encode(part);
  });
  EXPECT_THAT(find_problems(), testing::UnorderedElementsAre("wrong_quota_usage", "wrong_quota_tags"));
}

}  // namespace
}  // namespace fieldlock::simulation
