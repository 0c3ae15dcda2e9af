// Decided steps that contradict a shard's rows, as after another shard has lost its data. See the scripts
// dangling_name_aborts_leader and directory_mtime_goes_back.

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "server/namespace/step_applier.h"
#include "server/totals/directory_sums.h"
#include "unit/shard/test_shard.h"

namespace fieldlock {
namespace {

class DecidedStepTest : public testing::Test {
 protected:
  static constexpr std::int64_t mkdir_time_ns = 100;

  DecidedStepTest() {
    shard.space.on_inconsistency = [this](const Inconsistency& /*inconsistency*/) { ++skipped_count; };
    apply_step(CreateDirectoryStep{directory, {root_inode, "d"}, {}, {{{HashRange{}, ShardId{0}}}}},
               mkdir_time_ns);
    apply_step(ExtendPartStep{directory, {HashRange{}}});
    create_file();
  }

  void create_file() {
    Workspace workspace{shard.space};
    workspace.put_inode(file, make_inode(FileType::file, directory, {}, 0));
    workspace.commit();
  }

  void apply_step(const Step& step, std::int64_t time_ns = 0) {
    Workspace workspace{shard.space};
    std::visit(StepApplier{workspace, time_ns}, step);
    workspace.commit();
  }

  std::optional<InodeRow> read_inode(InodeId inode) { return Workspace{shard.space}.read_inode(inode); }

  std::int64_t get_mtime_ns() {
    Workspace workspace{shard.space};
    return sum_statistics(read_contributions(workspace, directory).value_or(DirectoryRow{})).mtime_ns;
  }

  const InodeId directory{9};
  const InodeId file{10};
  const InodeId absent{11};
  ClusterMap cluster_map;
  ManualScheduler scheduler;
  TestShard shard{scheduler, cluster_map, ShardId{0}};
  std::size_t skipped_count = 0;
};

TEST_F(DecidedStepTest, AStepThatContradictsTheRowsIsReportedAndChangesNothing) {
  const std::vector<Step> steps{AddLinkStep{absent, 5, directory},
                                AddLinkStep{directory, 5, directory},
                                AddLinkStep{file, 0, directory},
                                MoveLinkStep{absent, 0, directory},
                                MoveLinkStep{file, 5, directory},
                                RemoveLinkStep{absent},
                                RemoveLinkStep{file, 5},
                                RemoveLinkStep{directory},
                                MoveDirectoryStep{absent, {root_inode, "e"}},
                                MoveDirectoryStep{file, {root_inode, "e"}},
                                EraseDirectoryStep{absent},
                                EraseDirectoryStep{file},
                                AddContributorStep{absent, ShardId{1}},
                                PutEntryStep{absent, "name"},
                                EraseEntryStep{absent, "name"},
                                EraseEntryStep{directory, "name"}};
  shard.commit();
  const LogIndex index = shard.state.get_latest_index();
  for (const Step& step : steps) apply_step(step);
  EXPECT_EQ(skipped_count, steps.size());
  EXPECT_EQ(shard.state.get_latest_index(), index);
}

TEST_F(DecidedStepTest, AFragmentWithoutItsSiblingKeepsItsEntries) {
  apply_step(ExtendPartStep{absent, {HashRange{}.get_half(1)}, {{"name", {file}}}, 1});
  EXPECT_EQ(skipped_count, 1);
  const PartRow part = Workspace{shard.space}.read_part(absent).value_or(PartRow{});
  ASSERT_EQ(part.fragments.size(), 1);
  EXPECT_EQ(part.fragments.front().range, HashRange{}.get_half(1));
  EXPECT_EQ(part.fragments.front().entry_count, 1);
}

TEST_F(DecidedStepTest, ArbitraryLinkStepsKeepTheLinkCountExact) {
  std::mt19937 random{1};
  std::set<std::uint64_t> link_ids{0};
  for (int index = 0; index < 5000; ++index) {
    const std::uint64_t link_id = random() % 6;
    if (const auto kind = random() % 3; kind == 0 && link_id != 0) {
      apply_step(AddLinkStep{file, link_id, directory});
      link_ids.insert(link_id);
    } else if (kind == 1) {
      apply_step(RemoveLinkStep{file, link_id});
      link_ids.erase(link_id);
    } else {
      apply_step(MoveLinkStep{file, link_id, absent});
    }
    ASSERT_EQ(read_inode(file).transform([](const InodeRow& row) { return row.link.link_count; }).value_or(0),
              link_ids.size());
    if (!link_ids.empty()) continue;
    create_file();
    link_ids.insert(0);
  }
}

TEST_F(DecidedStepTest, ASecondResultOfOneSequenceLeavesTheFirst) {
  for (const InodeId inode : {file, absent})
    apply_step(
        RecordResultStep{.client = ClientId{1}, .sequence = 1, .epoch = 1, .result = {.inode = inode}});
  EXPECT_EQ(skipped_count, 1);
  EXPECT_EQ(shard.space.results.get_row_count(), 1);
  EXPECT_EQ(shard.space.results.find_result({ClientId{1}, 1, 1}, true), MutationResult{.inode = file});
}

TEST_F(DecidedStepTest, AnExhaustedAllocatorIssuesNoLargerNumber) {
  constexpr std::uint64_t end = std::uint64_t{1} << inode_counter_bit_count;
  NumberAllocator& numbers = shard.space.numbers;
  numbers.restore(end - 3);
  EXPECT_EQ(numbers.allocate(), end - 3);
  EXPECT_FALSE(numbers.is_exhausted());
  for (int index = 0; index < 3; ++index) EXPECT_LT(numbers.allocate(), end);
  EXPECT_TRUE(numbers.is_exhausted());
  numbers.restore(end);
  EXPECT_TRUE(numbers.is_exhausted());
}

TEST_F(DecidedStepTest, ALateStepAdvancesTheMtimeOfItsDirectory) {
  apply_step(PutEntryStep{directory, "created", {file}}, 300);
  EXPECT_EQ(get_mtime_ns(), 300);
  apply_step(PutEntryStep{directory, "moved", {file}}, 200);
  EXPECT_EQ(get_mtime_ns(), 301);
  // No gather waits for the new name of a rename within the directory, so it must not show later.
  apply_step(PutEntryStep{directory, "renamed", {file}, false}, 200);
  EXPECT_EQ(get_mtime_ns(), 301);
}

// See the script directory_mtime_returns_to_future.
TEST_F(DecidedStepTest, OnlyAnMtimeFarAheadOfTheClockIsReplaced) {
  constexpr std::int64_t hour_ns = 3'600'000'000'000;
  scheduler.set_time(scheduler.get_time(), 2 * hour_ns);
  apply_step(PutEntryStep{directory, "current", {file}}, 2 * hour_ns);
  apply_step(PutEntryStep{directory, "late", {file}}, hour_ns);
  EXPECT_EQ(get_mtime_ns(), (2 * hour_ns) + 1);
  scheduler.set_time(scheduler.get_time(), hour_ns);
  apply_step(PutEntryStep{directory, "corrected", {file}}, hour_ns);
  EXPECT_EQ(get_mtime_ns(), hour_ns);
  DirectoryRow row{
      .contributors = {{.accounted = {.version = 1}}}, .mtime_ns = 2 * hour_ns, .ctime_ns = 2 * hour_ns};
  row.contributors.front().accounted.mtime_ns = hour_ns;
  row.contributors.front().accounted.mtime_version = 1;
  EXPECT_EQ(sum_statistics(row).mtime_ns, hour_ns);
}

TEST_F(DecidedStepTest, AStepFromASlowerClockKeepsTheTimeOfTheMkdir) {
  apply_step(PutEntryStep{directory, "name", {file}}, mkdir_time_ns - 1);
  EXPECT_EQ(get_mtime_ns(), mkdir_time_ns);
}

}  // namespace
}  // namespace fieldlock
