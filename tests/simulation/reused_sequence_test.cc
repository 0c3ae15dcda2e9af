// A client that does not run the library, and gives different mutations one sequence number. See the script
// reused_sequence_crash.

#include "simulation/directed_cluster.h"
#include "simulation/scenario.h"

namespace fieldlock::simulation {
namespace {

class ReusedSequenceTest : public testing::TestWithParam<std::uint64_t>, public DirectedCluster {
 protected:
  static constexpr std::uint64_t directory_count = 6;
  static constexpr std::uint64_t file_count = 120;
  static constexpr ClientId raw_client{77};

  void SetUp() override {
    random = Random{GetParam()};
    options.cluster_map = {3, 3, 1};
    ASSERT_TRUE(start_servers());
    ClientProcess& client = add_client();
    std::vector<AnyRequest> creates;
    while (directories.size() < directory_count) {
      const HistoryRecord record = execute(client, Mkdir{fmt::format("/d{}", directories.size()), 0777, 1});
      directories.push_back(std::get<InodeReply>(record.result.value()).inode);
      for (std::uint64_t index = 0; index < file_count; ++index)
        creates.emplace_back(Create{{directories.back(), fmt::format("f{}", index)}});
    }
    for (const HistoryRecord& record : execute_concurrently(client, creates)) ASSERT_TRUE(record.result);
  }

  Target draw_file() {
    return {random.pick_from(directories), fmt::format("f{}", random.draw_below(file_count))};
  }

  /// Most are renames onto two names, which join batches.
  Operation draw_operation() {
    if (random.draw_percent(85)) return RenameOperation{{directories[random.draw_below(2)], "target"}};
    return random.pick<Operation>({RenameOperation{draw_file()}, UnlinkOperation{}, CreateOperation{0644},
                                   MkdirOperation{0755}, ChmodOperation{0600}});
  }

  /// Sends groups of calls that differ in all but their sequence number.
  void send_calls(ServerId server) {
    std::string frame;
    client::append_message(frame, Hello{protocol_version, raw_client});
    const ConnectionId connection = network.connect(network.add_client(), endpoint, server);
    std::uint64_t call_id = 0;
    for (int frame_count = 0; frame_count < 10; ++frame_count) {
      for (int index = 0; index < 32; ++index) {
        const Mutation mutation{.client = raw_client,
                                .sequence = 1 + (call_count++ / 4),
                                .epoch = servers.at(std::to_underlying(server)).get_max_request_epoch(),
                                .is_resent = random.draw_percent(10),
                                .target = draw_file(),
                                .operation = draw_operation()};
        const auto timeout_ms = static_cast<std::uint32_t>(index % 4 == 3 ? 1000 : random.draw_between(1, 8));
        client::append_message(frame, Call{++call_id, timeout_ms, mutation});
      }
      network.send_to_server(connection, std::exchange(frame, {}));
      world.run_for(5ms);
    }
  }

  OperatorEndpoint endpoint;
  std::vector<InodeId> directories;
  std::uint64_t call_count = 0;
};

TEST_P(ReusedSequenceTest, NoSequenceIsExecutedTwiceOnAShard) {
  for (int round = 0; round < 4; ++round) {
    send_calls(ServerId{0});
    ServerProcess& server = servers.at(1 + random.draw_below(2));
    if (round % 2 == 1) server.crash(false);
    send_calls(ServerId{0});
    world.run_for(2s);
    server.start();
    ASSERT_TRUE(wait_until_up());
  }
  EXPECT_TRUE(
      world.run_until([&] { return std::ranges::all_of(servers, &ServerProcess::is_quiescent); }, 30s));
  EXPECT_GT(world.get_counters().get("rename.batch_committed"), 0);
  EXPECT_GT(world.get_counters().get("mutation.repeated"), 0);
  EXPECT_EQ(world.get_counters().get("txn.inconsistency_skipped"), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReusedSequenceTest, testing::Range<std::uint64_t>(1, 9));

}  // namespace
}  // namespace fieldlock::simulation
