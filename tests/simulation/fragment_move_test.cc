// Moves of fragments that are larger than one slice.

#include <gtest/gtest.h>

#include <set>

#include "fieldlock/limits.h"
#include "simulation/directed_cluster.h"

namespace fieldlock::simulation {
namespace {

class FragmentMoveTest : public testing::Test, public DirectedCluster {
 protected:
  /// Fills "/d" on 3 servers. Its next name starts a split.
  void fill_directory(std::size_t entry_count) {
    options.cluster_map = {3, 3, 1};
    options.authority.split_entry_count = entry_count + 1;
    options.authority.split_changes_per_second = 1'000'000;
    ASSERT_TRUE(start_servers());
    ASSERT_TRUE(execute(add_client(), Mkdir{"/d", 0777}).result);
    while (names.size() < entry_count) create_files(std::min<std::size_t>(500, entry_count - names.size()));
    world.run_for(5s);
  }

  void create_files(std::size_t count) {
    std::vector<AnyRequest> requests;
    Random name_random{names.size()};
    while (requests.size() < count) {
      // Random names, because log entries are compressed.
      std::string name;
      while (name.size() < max_name_bytes) name += static_cast<char>('a' + name_random.draw_below(26));
      requests.emplace_back(Create{"/d/" + name});
      names.insert(std::move(name));
    }
    for (const HistoryRecord& record : execute_concurrently(clients.front(), requests))
      EXPECT_TRUE(record.result);
  }

  void expect_all_names() {
    std::multiset<std::string> listed;
    for (List request{"/d"};;) {
      const auto page = std::get<ListReply>(execute(clients.front(), request).result.value());
      for (const DirectoryEntry& entry : page.entries) listed.insert(entry.name);
      if (!page.cursor) break;
      request.cursor = *page.cursor;
    }
    EXPECT_TRUE(listed == names) << listed.size() << " listed names, expected " << names.size();
  }

  void expect_removal() {
    std::vector<AnyRequest> requests;
    for (const std::string& name : names) requests.emplace_back(Unlink{"/d/" + name});
    for (const HistoryRecord& record : execute_concurrently(clients.front(), requests))
      EXPECT_TRUE(record.result);
    world.run_for(20s);
    EXPECT_EQ(count_fragments(), 1);
    EXPECT_TRUE(execute(clients.front(), Rmdir{"/d"}).result);
  }

  std::size_t count_fragments() {
    return std::get<LocateReply>(execute(clients.front(), Locate{"/d"}).result.value())
        .fragment_servers.size();
  }

  std::multiset<std::string> names;
};

TEST_F(FragmentMoveTest, NoFrameOfASplitExceedsASlice) {
  fill_directory(24'000);
  for (ServerProcess& server : servers) server.take_work_peaks();
  create_files(1);
  world.run_for(3s);
  // The moved half has 3.2 MB. An append takes no further entry at 512 KiB.
  const std::size_t max_slice_bytes = options.authority.max_move_slice_entry_count * (max_name_bytes + 32);
  for (ServerProcess& server : servers)
    EXPECT_LT(server.take_work_peaks().frame_bytes, max_slice_bytes + (512U << 10U));
  EXPECT_EQ(world.get_counters().get("split.committed"), 1);
  EXPECT_EQ(count_fragments(), 2);
  expect_all_names();
}

TEST_F(FragmentMoveTest, ASplitCompletesBesideManyWriters) {
  options.authority.max_move_slice_entry_count = 64;
  fill_directory(400);
  for (int round = 0; round < 4; ++round) create_files(500);
  // If each slice admitted a whole round of creates, the first split would still be in its first slices.
  EXPECT_GE(world.get_counters().get("split.committed"), 1);
  EXPECT_GT(world.get_counters().get("split.insertion_delayed"), 0);
  expect_all_names();
}

class InterruptedFragmentMoveTest : public FragmentMoveTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(SliceCount, InterruptedFragmentMoveTest, testing::Range(1, 12));

TEST_P(InterruptedFragmentMoveTest, ACrashAtAnySliceLosesNoName) {
  options.authority.max_move_slice_entry_count = 16;
  fill_directory(200);
  int slice_count = 0;
  for (ServerProcess& server : servers) {
    server.set_probe_observer([&](ServerProcess& observed, std::string_view probe) {
      if (probe == "split.slice_proposed" && ++slice_count == GetParam())
        observed.request_crash(/*is_output_sent=*/slice_count % 2 == 0);
    });
  }
  create_files(20);
  world.run_for(3s);
  ASSERT_GE(slice_count, GetParam());
  for (ServerProcess& server : servers) {
    server.set_probe_observer({});
    server.start();
  }
  ASSERT_TRUE(wait_until_up());
  // The restarted server takes its shard back.
  world.run_for(20s);
  expect_all_names();
  expect_removal();
}

}  // namespace
}  // namespace fieldlock::simulation
