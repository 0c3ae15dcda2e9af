#include "server/session/result_releaser.h"

#include <utility>

namespace fieldlock {
namespace {

constexpr Duration batch_delay = 100ms;
constexpr std::size_t max_batch_size = 512;
/// Bounds the memory for a shard that is unavailable.
constexpr std::size_t max_queue_size = 8 * max_batch_size;

}  // namespace

void ResultReleaser::queue_release(const Session& session, const ResultRelease& release) {
  for (std::size_t index = 0; index < session.has_results_by_shard.size(); ++index) {
    if (!session.has_results_by_shard[index]) continue;
    const auto [queue, is_new] = queues_.try_emplace(static_cast<ShardId>(index));
    if (queue->second.size() < max_queue_size)
      queue->second.push_back({session.client.value_or(ClientId{}), release});
    if (is_new) tasks_.spawn(send_batches(queue->first));
  }
}

Task<> ResultReleaser::send_batches(ShardId shard) {
  ReleaseQueue& queue = queues_.at(shard);
  while (!queue.empty()) {
    if (queue.size() < max_batch_size) co_await sleep_for(scheduler_, batch_delay);
    ResultReleaseRequest request;
    for (; !queue.empty() && request.releases.size() < max_batch_size; queue.pop_front())
      request.releases.push_back(std::move(queue.front()));
    co_await router_.call(shard, std::move(request));
  }
  queues_.erase(shard);
}

}  // namespace fieldlock
