#include "common/base/task.h"

#include <gtest/gtest.h>

#include <memory>
#include <vector>

#include "common/base/future.h"

namespace fieldlock {
namespace {

/// `argument` lives as long as the frame.
Task<> wait_for_future(Future<> future, [[maybe_unused]] std::shared_ptr<void> argument) { co_await future; }

class TaskScopeTest : public testing::Test {
 protected:
  void spawn_task(const Future<>& future, int id) {
    scope_.spawn(
        wait_for_future(future, {nullptr, [this, id](void* /*pointer*/) { destroyed_ids_.push_back(id); }}));
  }

  Scheduler scheduler_;
  std::vector<int> destroyed_ids_;
  TaskScope scope_;
};

TEST_F(TaskScopeTest, DestroysATaskWhenItEnds) {
  const Future<> ready{scheduler_};
  const Future<> delayed{scheduler_};
  ready.set();
  spawn_task(delayed, 1);
  spawn_task(ready, 2);
  EXPECT_EQ(destroyed_ids_, std::vector{2});
  EXPECT_EQ(scope_.get_task_count(), 1U);
  delayed.set();
  scheduler_.run_ready();
  EXPECT_EQ(destroyed_ids_, (std::vector{2, 1}));
  EXPECT_EQ(scope_.get_task_count(), 0U);
}

TEST_F(TaskScopeTest, CancelsTheNewestTaskFirstAndResumesNone) {
  const Future<> first{scheduler_};
  const Future<> second{scheduler_};
  spawn_task(first, 1);
  spawn_task(second, 2);
  first.set();
  scope_.cancel_all();
  scheduler_.run_ready();
  EXPECT_EQ(destroyed_ids_, (std::vector{2, 1}));
  EXPECT_EQ(scope_.get_task_count(), 0U);
}

}  // namespace
}  // namespace fieldlock
