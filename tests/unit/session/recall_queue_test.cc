#include "server/locking/holder/recall_queue.h"

#include "unit/session/session_fixture.h"

namespace fieldlock {
namespace {

class RecallQueueTest : public SessionFixture {
 protected:
  /// Each recall takes nearly the whole budget of an iteration.
  void add_recalls(std::uint64_t count) {
    for (std::uint64_t id = 0; id < count; ++id) queue.add({}, HolderMessage{.body = Recall{id}}, 508);
  }

  std::vector<std::uint64_t> handled_ids;
  RecallQueue queue{get_context(), [this](Peer /*sender*/, const HolderMessage& message) {
                      handled_ids.push_back(std::get<Recall>(message.body).recall_id);
                    }};
};

TEST_F(RecallQueueTest, DefersRecallsBeyondOneSliceAndDrainsThemInOrder) {
  add_recalls(3);
  EXPECT_THAT(handled_ids, testing::ElementsAre(0));
  queue.drain();
  EXPECT_THAT(handled_ids, testing::ElementsAre(0, 1, 2));
}

TEST_F(RecallQueueTest, HandlesEveryRecallAfterOneTenthOfTheLease) {
  add_recalls(10'000);
  scheduler.set_time(get_time() + 1ms, 0);
  scheduler.run_queued_work();
  EXPECT_EQ(handled_ids.size(), 2U);
  scheduler.set_time(get_time() + lease_duration / 10, 0);
  scheduler.run_queued_work();
  EXPECT_EQ(handled_ids.size(), 10'000U);
}

}  // namespace
}  // namespace fieldlock
