#include "client/runtime/action_batcher.h"

#include <utility>

namespace fieldlock::client {

void ActionBatcher::post_action(Action action, std::optional<CallFlow> flow) {
  if (is_batching_) {
    const std::scoped_lock lock{mutex_};
    if (is_batching_ && flow == batched_flow_) return batch_.push_back(std::move(action));
    post_batch();
  }
  loop_.post(std::move(action));
}

void ActionBatcher::start_batching(CallFlow flow) {
  if (is_batching_) return;
  schedule_batch();
  const std::scoped_lock lock{mutex_};
  batched_flow_ = flow;
  is_batching_ = true;
}

void ActionBatcher::stop_batching() {
  if (!is_batching_) return;
  timer_.cancel();
  const std::scoped_lock lock{mutex_};
  post_batch();
  is_batching_ = false;
}

void ActionBatcher::post_batch() {
  if (batch_.empty()) return;
  loop_.post([actions = std::exchange(batch_, {})]() mutable {
    for (Action& action : actions) std::exchange(action, nullptr)();
  });
}

void ActionBatcher::schedule_batch() {
  timer_ = {loop_.get_scheduler(), batch_interval, [this] {
              const std::scoped_lock lock{mutex_};
              is_batching_ = !batch_.empty();
              post_batch();
              is_batching_ ? schedule_batch() : timer_.cancel();
            }};
}

}  // namespace fieldlock::client
