#include "server/transaction/byte_semaphore.h"

#include <gtest/gtest.h>

#include "unit/state/manual_scheduler.h"

namespace fieldlock {
namespace {

Task<> hold_bytes(Scheduler& scheduler, ByteSemaphore& semaphore, std::size_t byte_count) {
  ByteSemaphore::Permit permit{semaphore, byte_count};
  co_await permit;
  co_await sleep_for(scheduler, 1s);
}

TEST(ByteSemaphoreTest, AdmitsInOrderAndRunsAnOversizedTaskAlone) {
  ManualScheduler scheduler;
  ByteSemaphore semaphore{scheduler, 100};
  TaskScope tasks;
  for (const std::size_t byte_count : {50, 40, 500, 1})
    tasks.spawn(hold_bytes(scheduler, semaphore, byte_count));
  for (const std::size_t expected_count : {2, 1, 0}) {
    scheduler.advance(1s);
    EXPECT_EQ(tasks.get_task_count(), expected_count);
  }
}

}  // namespace
}  // namespace fieldlock
