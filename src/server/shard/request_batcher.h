#pragma once

#include <functional>
#include <vector>

#include "server/shard/memory_prefetcher.h"
#include "server/shard/unanswered_requests.h"

namespace fieldlock {

/// Collects the requests that reach an authority in one iteration of its loop, and starts them in order, in
/// batches that share a MemoryPrefetcher's passes.
class RequestBatcher {
 public:
  struct QueuedRequest {
    Requester requester;
    ShardRequestBody body;
  };

  RequestBatcher(Scheduler& scheduler, MemoryPrefetcher prefetcher,
                 std::function<void(QueuedRequest&)> start_request)
      : scheduler_(scheduler), prefetcher_(std::move(prefetcher)), start_request_(std::move(start_request)) {}

  void add_request(Peer sender, ShardRequest&& request);
  [[nodiscard]] const std::vector<QueuedRequest>& get_requests() const { return requests_; }

 private:
  void run_batch();

  Scheduler& scheduler_;
  MemoryPrefetcher prefetcher_;
  std::function<void(QueuedRequest&)> start_request_;
  std::vector<QueuedRequest> requests_;
  bool is_timer_set_ = false;
  Timer timer_;
};

}  // namespace fieldlock
