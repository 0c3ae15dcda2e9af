#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "common/base/scheduler.h"
#include "common/base/task.h"

namespace fieldlock {
namespace {

using testing::ElementsAre;

/// The budget fits two tasks.
class WorkQueueTest : public testing::Test {
 protected:
  static constexpr std::size_t task_cost = 10;

  void SetUp() override {
    queue.set_options(
        {.budget = 2 * task_cost, .immediate_call_budget = 2 * task_cost, .max_output_delay = 50us});
  }

  Task<> run_task(WorkClass work_class, std::uint64_t flow_id) {
    co_await queue.wait_for_turn(work_class, flow_id, task_cost);
    flow_ids.push_back(flow_id);
    output_delays.push_back(queue.get_output_delay());
  }

  void start_tasks(std::uint64_t flow_id, int count, WorkClass work_class = WorkClass::mutation) {
    for (int index = 0; index < count; ++index) tasks.spawn(run_task(work_class, flow_id));
  }

  /// Returns the flows of the tasks that have run since the previous call.
  std::vector<std::uint64_t> run_slice(const IterationCost& iteration = {}) {
    scheduler.run_queued_work(iteration);
    return std::exchange(flow_ids, {});
  }

  Scheduler scheduler;
  WorkQueue& queue = scheduler.get_work_queue();
  std::vector<std::uint64_t> flow_ids;
  std::vector<Duration> output_delays;
  TaskScope tasks;
};

TEST_F(WorkQueueTest, StartsWorkAtOnceUpToTheBudgetAndTheRestInSlices) {
  start_tasks(1, 5);
  EXPECT_EQ(std::exchange(flow_ids, {}).size(), 2U);
  EXPECT_EQ(scheduler.get_next_deadline(), scheduler.get_time() + 1us);
  EXPECT_EQ(run_slice().size(), 2U);
  EXPECT_EQ(run_slice().size(), 1U);
  scheduler.run_ready();
  EXPECT_EQ(scheduler.get_next_deadline(), TimePoint::max());
}

TEST_F(WorkQueueTest, AFlowWithoutABacklogOvertakesOneWithABacklog) {
  start_tasks(1, 100);
  run_slice();
  start_tasks(1, 1);
  start_tasks(2, 1);
  EXPECT_THAT(flow_ids, ElementsAre(2));
}

TEST_F(WorkQueueTest, FlowsWithABacklogTakeTurns) {
  start_tasks(1, 100);
  start_tasks(2, 2);
  start_tasks(3, 1);
  EXPECT_THAT(run_slice(), ElementsAre(1, 1, 1, 2));
  EXPECT_THAT(run_slice(), ElementsAre(3, 1));
  EXPECT_THAT(run_slice(), ElementsAre(2, 1));
}

TEST_F(WorkQueueTest, EachClassHasItsOwnBudgetAndRevokesGoFirst) {
  start_tasks(3, 100, WorkClass::background);
  start_tasks(2, 100);
  start_tasks(1, 100, WorkClass::revoke);
  run_slice();
  EXPECT_THAT(run_slice(), ElementsAre(1, 1, 2, 2, 3, 3));
}

TEST_F(WorkQueueTest, ASliceIsAQuarterOfItsIterationUpToALimit) {
  start_tasks(1, 5000);
  run_slice();
  EXPECT_EQ(run_slice({400us}).size(), 10U);
  EXPECT_EQ(run_slice({1s}).size(), 1000U);
}

TEST_F(WorkQueueTest, CallsExtendAnIterationToThreeTimesItsIo) {
  const IterationCost iteration{.duration = 80us, .io_duration = 60us};
  for (int count = 0; count < 200; ++count) run_slice(iteration);
  start_tasks(1, 100, WorkClass::revoke);
  start_tasks(2, 100);
  flow_ids.clear();
  const std::vector<std::uint64_t> slice = run_slice(iteration);
  EXPECT_EQ(std::ranges::count(slice, 1), 2);
  EXPECT_EQ(std::ranges::count(slice, 2), 10);
}

TEST_F(WorkQueueTest, ReadsGetTheExtensionFirstAndMutationsKeepTheirBudget) {
  const IterationCost iteration{.duration = 80us, .io_duration = 60us};
  for (int count = 0; count < 200; ++count) run_slice(iteration);
  start_tasks(1, 100, WorkClass::mutation);
  start_tasks(2, 100, WorkClass::read);
  flow_ids.clear();
  const std::vector<std::uint64_t> slice = run_slice(iteration);
  EXPECT_EQ(std::ranges::count(slice, 1), 2);
  EXPECT_EQ(std::ranges::count(slice, 2), 10);
}

TEST_F(WorkQueueTest, OutputMayWaitOnlyForTheRestOfItsFlow) {
  start_tasks(1, 9);
  run_slice({1ms});
  EXPECT_THAT(output_delays, ElementsAre(0us, 0us, 50us, 50us, 40us, 30us, 20us, 10us, 0us));
  EXPECT_EQ(queue.get_output_delay(), 0s);
}

TEST_F(WorkQueueTest, ReportsTheWaitOfCallsWhileSomeRemain) {
  start_tasks(1, 6);
  scheduler.set_time(scheduler.get_time() + 7ms, 0);
  run_slice();
  EXPECT_EQ(queue.get_delay(WorkClass::mutation), 7ms);
  run_slice();
  EXPECT_EQ(queue.get_delay(WorkClass::mutation), 0ms);
}

TEST_F(WorkQueueTest, ADestroyedTaskLeavesItsFlow) {
  start_tasks(1, 10);
  tasks.cancel_all();
  start_tasks(1, 1);
  EXPECT_THAT(run_slice(), ElementsAre(1, 1, 1));
  EXPECT_EQ(output_delays.back(), 0s);
  EXPECT_FALSE(queue.has_backlog());
}

}  // namespace
}  // namespace fieldlock
