#include "server/shard/request_batcher.h"

namespace fieldlock {
namespace {

/// Enough to keep the CPU's queue of cache misses full, and few enough to stay in its first-level cache.
constexpr std::size_t max_batch_size = 24;

}  // namespace

void RequestBatcher::add_request(Peer sender, ShardRequest&& request) {
  requests_.emplace_back(Requester{sender, request.request_id}, std::move(request.body));
  if (requests_.size() == max_batch_size) return run_batch();
  if (std::exchange(is_timer_set_, true)) return;
  timer_ = {scheduler_, Duration{}, [this] {
              is_timer_set_ = false;
              run_batch();
            }};
}

void RequestBatcher::run_batch() {
  if (requests_.size() > 1) {
    for (const QueuedRequest& request : requests_) prefetcher_.add_request(request.body);
    prefetcher_.finish_batch();
  }
  for (QueuedRequest& request : requests_) start_request_(request);
  requests_.clear();
}

}  // namespace fieldlock
