// A chmod of a hot directory waits for the renames that its home shard coordinates.

#include <gtest/gtest.h>

#include "history/checker.h"
#include "simulation/directed_cluster.h"

namespace fieldlock::simulation {
namespace {

class DirectoryChmodTest : public testing::Test, public DirectedCluster {
 protected:
  /// Sends the requests of `make_request` one after another, and counts them in `count`.
  void repeat_calls(ClientProcess& client, std::size_t& count, std::function<AnyRequest()> make_request) {
    ++count;
    client.execute(make_request(), {{}, 30s}, [=, this, &client, &count](const HistoryRecord& record) {
      ASSERT_TRUE(record.result);
      if (!is_finished) repeat_calls(client, count, make_request);
    });
  }

  bool is_finished = false;
};

TEST_F(DirectoryChmodTest, CreatesDoNotQueueBehindIt) {
  options.cluster_map = {3, 3, 1};
  ASSERT_TRUE(start_servers());
  ClientProcess& client = add_client();
  ASSERT_TRUE(execute(client, Mkdir{"/hot", 0777, 2, 2}).result);
  std::size_t create_count = 0;
  std::size_t rename_count = 0;
  std::size_t chmod_count = 0;
  std::vector<AnyRequest> creates;
  for (int index = 1; index <= 1000; ++index)
    creates.emplace_back(Create{fmt::format("/hot/source{}", index)});
  execute_concurrently(client, creates);
  client.run_after(0s, [&] {
    for (int index = 0; index < 64; ++index)
      repeat_calls(client, create_count, [&] { return Create{fmt::format("/hot/file{}", create_count)}; });
    for (int index = 0; index < 4; ++index) {
      repeat_calls(client, rename_count, [&] {
        return Rename{fmt::format("/hot/source{}", rename_count),
                      fmt::format("/hot/renamed{}", rename_count)};
      });
    }
    repeat_calls(client, chmod_count, [&] {
      return Chmod{"/hot", static_cast<std::uint16_t>(chmod_count % 2 == 0 ? 0777 : 0775)};
    });
  });
  world.run_for(500ms);
  is_finished = true;
  world.run_for(1s);

  const std::uint64_t ordered_count = world.get_counters().get("txn.ordered");
  fmt::print("{} creates, {} renames, {} chmods, {} ordered\n", create_count, rename_count, chmod_count,
             ordered_count);
  EXPECT_GT(chmod_count, 10U);
  EXPECT_GT(ordered_count, 0U);
  EXPECT_LE(ordered_count, rename_count + chmod_count);
  // The rest conflict as participants, after another shard has found no cached mode.
  EXPECT_LT(world.get_counters().get("rename.delegated"), ordered_count / 4);
  const history::Report report = history::check_history(history.records, {});
  EXPECT_EQ(report.get_verdict(), history::Verdict::passed) << history::format_report(report);
}

}  // namespace
}  // namespace fieldlock::simulation
