#include "common/net/event_loop.h"

#include <gmock/gmock.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

namespace fieldlock {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;

TEST(EventLoopTest, RunsActionsOfEachThreadInOrder) {
  constexpr int action_count = 20'000;
  EventLoop loop;
  std::vector<int> next_values(4);
  {
    const std::jthread loop_thread{[&] { loop.run(); }};
    std::vector<std::jthread> posters;
    for (int& next_value : next_values) {
      posters.emplace_back([&] {
        for (int value = 0; value < action_count; ++value) {
          loop.post([&, value, loop_id = loop_thread.get_id()] {
            next_value += std::this_thread::get_id() == loop_id && next_value == value ? 1 : 0;
          });
        }
      });
    }
    posters.clear();
    loop.stop();
  }
  EXPECT_THAT(next_values, Each(action_count));
}

TEST(EventLoopTest, NeverFiresATimerEarly) {
  EventLoop loop;
  const TimePoint deadline = BootClock::now() + 2500us;
  TimePoint fire_time;
  const Timer timer{loop.get_scheduler(), deadline, [&] {
                      fire_time = BootClock::now();
                      loop.stop();
                    }};
  loop.run();
  EXPECT_GE(fire_time, deadline);
}

/// Simulates a process that is paused while it reads its sockets.
struct PausingWatcher final : Watcher {
  explicit PausingWatcher(EventLoop& event_loop) : loop(event_loop) {}
  void read_input(std::uint32_t /*events*/) override {
    std::this_thread::sleep_for(5ms);
    read_time = BootClock::now();
  }
  void deliver_input() override {
    delivery_time = loop.get_scheduler().get_time();
    steps.emplace_back("deliver");
    loop.request_flush(*this);
  }
  void flush_output() override { steps.emplace_back("write"); }

  EventLoop& loop;
  TimePoint read_time;
  TimePoint delivery_time;
  std::vector<std::string> steps;
};

TEST(EventLoopTest, ReadsTheClockBetweenReadingAndDelivering) {
  EventLoop loop;
  const auto watcher = std::make_shared<PausingWatcher>(loop);
  const Descriptor readable{eventfd(1, 0)};
  ASSERT_TRUE(loop.add_watcher(readable.get(), EPOLLIN, *watcher));
  loop.post([&] { watcher->steps.emplace_back("posted"); });
  loop.get_scheduler().post([&] { watcher->steps.emplace_back("scheduled"); });
  loop.set_flush_hook([&] { watcher->steps.emplace_back("hook"); });
  loop.stop();
  loop.run();
  EXPECT_GE(watcher->delivery_time, watcher->read_time);
  EXPECT_THAT(watcher->steps, ElementsAre("deliver", "posted", "scheduled", "hook", "write"));
}

TEST(EventLoopTest, RunsOneExpensiveThrottledActionPerIteration) {
  EventLoop loop;
  int iteration_count = 0;
  std::vector<int> iterations;
  loop.set_flush_hook([&] { ++iteration_count; });
  for (int index = 0; index < 3; ++index) {
    loop.post_throttled([&] {
      std::this_thread::sleep_for(2ms);
      iterations.push_back(iteration_count);
      if (iterations.size() == 3) loop.stop();
    });
  }
  loop.run();
  EXPECT_THAT(iterations, ElementsAre(1, 2, 3));
}

}  // namespace
}  // namespace fieldlock
