#include "client/runtime/action_batcher.h"

#include <gtest/gtest.h>

#include <thread>

namespace fieldlock::client {
namespace {

constexpr CallFlow batched_flow{.uid = 1000};

class ActionBatcherTest : public testing::Test {
 protected:
  void post_label(char label, std::optional<CallFlow> flow) {
    batcher.post_action([this, label] { labels += label; }, flow);
  }

  void run_posted_actions() {
    loop.stop();
    loop.run();
  }

  EventLoop loop;
  ActionBatcher batcher{loop};
  std::string labels;
};

TEST_F(ActionBatcherTest, CallsOfTheBatchedFlowWaitForTheTimer) {
  batcher.start_batching(batched_flow);
  post_label('a', batched_flow);
  post_label('b', batched_flow);
  batcher.post_action([this] { loop.stop(); }, batched_flow);
  run_posted_actions();
  EXPECT_EQ(labels, "");
  loop.run();
  EXPECT_EQ(labels, "ab");
}

TEST_F(ActionBatcherTest, AnyOtherActionFollowsTheBatchAtOnce) {
  for (const std::optional<CallFlow> flow : std::vector<std::optional<CallFlow>>{
           CallFlow{.uid = 1001}, CallFlow{batched_flow.uid, true}, std::nullopt}) {
    batcher.start_batching(batched_flow);
    post_label('a', batched_flow);
    post_label('b', flow);
    run_posted_actions();
    EXPECT_EQ(std::exchange(labels, {}), "ab");
  }
}

TEST_F(ActionBatcherTest, AnIntervalWithoutACallEndsBatching) {
  batcher.start_batching(batched_flow);
  std::this_thread::sleep_for(ActionBatcher::batch_interval);
  run_posted_actions();
  post_label('a', batched_flow);
  run_posted_actions();
  EXPECT_EQ(labels, "a");
}

TEST_F(ActionBatcherTest, KeepsTheOrderOfAnotherThreadWhileBatchingStartsAndStops) {
  constexpr int action_count = 200'000;
  int next_index = 0;
  const auto run_action = [&](int index) {
    EXPECT_EQ(index, next_index++);
    index % 7 == 0 ? batcher.stop_batching() : batcher.start_batching(batched_flow);
  };
  const std::jthread poster{[&] {
    for (int index = 0; index < action_count; ++index)
      batcher.post_action([&, index] { run_action(index); }, CallFlow{batched_flow.uid, index % 100 == 0});
    batcher.post_action([this] { loop.stop(); });
  }};
  loop.run();
  EXPECT_EQ(next_index, action_count);
}

}  // namespace
}  // namespace fieldlock::client
