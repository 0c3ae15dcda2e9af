// See the scripts reserved_generations_stall and many_failed_copies_stall_servers.

#include <gtest/gtest.h>

#include "unit/shard/planning_cluster.h"

namespace fieldlock {
namespace {

class ReservedGenerationsTest : public testing::Test {
 protected:
  static constexpr std::uint64_t last_generation = 1000;

  /// Generation 0 of the file is abandoned, and all up to last_generation are reserved.
  ReservedGenerationsTest() {
    Workspace workspace{space};
    InodeRow row = workspace.read_inode(file).value_or(InodeRow{});
    row.content.is_abandoned = true;
    workspace.put_inode(file, row);
    workspace.commit();
    for (std::uint64_t generation = 1; generation <= last_generation; ++generation)
      EXPECT_EQ(run_step(write_lock::ReserveGeneration{generation}), Status::ok);
  }

  Status run_step(const write_lock::Step& step) {
    return cluster.execute({file}, SetSizeOperation{.step = step}).result.status;
  }

  std::uint64_t count_removals(std::uint64_t begin_generation, std::uint64_t end_generation) {
    std::uint64_t count = 0;
    for (std::uint64_t generation = begin_generation; generation < end_generation; ++generation)
      count += Workspace{space}.read_bytes(make_removal_key({file, generation})) ? 1 : 0;
    return count;
  }

  /// Expects that `change` leaves a removal of exactly the generations below `end_generation`, and adds few.
  void expect_removals(const std::function<void()>& change, std::uint64_t end_generation) {
    const std::uint64_t previous_count = count_removals(0, last_generation + 2);
    change();
    EXPECT_EQ(count_removals(0, end_generation), end_generation);
    EXPECT_EQ(count_removals(end_generation, last_generation + 2), 0);
    EXPECT_LT(end_generation - previous_count, 300);
  }

  PlanningCluster cluster;
  InodeId file = cluster.execute({root_inode, "file"}, CreateOperation{0644}).result.inode;
  ShardNamespace& space = cluster.get_namespace(get_home_shard(file));
};

TEST_F(ReservedGenerationsTest, AnUnlinkJournalsFewRemovals) {
  expect_removals([&] { cluster.execute({root_inode, "file"}, UnlinkOperation{}); }, last_generation + 1);
}

TEST_F(ReservedGenerationsTest, ATruncationJournalsFewRemovals) {
  expect_removals([&] { run_step(write_lock::Truncate{}); }, last_generation + 1);
}

TEST_F(ReservedGenerationsTest, OnlyAGenerationWithoutARemovalBecomesCurrent) {
  std::uint64_t target = 1;
  while (count_removals(target, target + 1) != 0) ++target;
  EXPECT_EQ(run_step(write_lock::SwitchGeneration{.source = 0, .target = target - 1}), Status::lock_lost);
  expect_removals(
      [&] { EXPECT_EQ(run_step(write_lock::SwitchGeneration{.source = 0, .target = target}), Status::ok); },
      target);
}

}  // namespace
}  // namespace fieldlock
