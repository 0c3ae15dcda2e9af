// Backups whose cut meets renames that are staged, prepared or decided.

#include <optional>
#include <string>

#include "simulation/maintenance/operated_cluster.h"

namespace fieldlock::simulation {
namespace {

/// Moves one file from "/d/`index`" to the next number, until `is_stopped`. `index` is the acknowledged name.
void repeat_rename(ClientProcess& client, int& index, const bool& is_stopped) {
  if (is_stopped) return;
  client.execute(Rename{fmt::format("/d/{}", index), fmt::format("/d/{}", index + 1)}, {{}, 30s},
                 [&](const HistoryRecord& record) {
                   EXPECT_TRUE(record.result);
                   repeat_rename(client, ++index, is_stopped);
                 });
}

TEST(StagedRenameTest, ABackupHoldsEveryRenameThatWasAcknowledgedBeforeTheEndOfItsPause) {
  int acknowledged_index = 0;
  bool is_stopped = false;
  std::optional<int> min_index;
  Configuration configuration = OperatedCluster::make_configuration(3, 3);
  configuration.max_network_latency = 4ms;
  OperatedCluster source{1, configuration};
  ASSERT_TRUE(source.execute(Mkdir{"/d", 0777, 8, 3}));
  ASSERT_TRUE(source.execute(Create{"/d/0"}));
  ClientProcess& client = source.clients.front();
  client.run_after(0s, [&] { repeat_rename(client, acknowledged_index, is_stopped); });
  // No log grows during the pause, so what is acknowledged by its end is committed in the cut.
  for (ServerProcess& server : source.servers) {
    server.set_probe_observer([&](ServerProcess& /*server*/, std::string_view probe) {
      if (probe != "maintenance.pause_started") return;
      source.operator_process->pause(50ms);
      source.world.schedule(40ms, [&] { min_index = acknowledged_index; });
    });
  }
  for (int backup_count = 0; backup_count < 12; ++backup_count) {
    min_index.reset();
    const OrError<std::string> backup = source.run_backup();
    ASSERT_TRUE(backup && min_index);
    OperatedCluster copy{2, OperatedCluster::make_configuration(1, 3)};
    ASSERT_TRUE(copy.run_restore(*backup));
    const auto entries = std::get<ListReply>(copy.execute(List{"/d"}).value()).entries;
    ASSERT_EQ(entries.size(), 1);
    EXPECT_GE(std::stoi(entries.front().name), min_index);
  }
  is_stopped = true;
  EXPECT_EQ(source.expect_exact_tree().file_count, 1);
}

}  // namespace
}  // namespace fieldlock::simulation
