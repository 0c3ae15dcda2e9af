#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <span>
#include <vector>

#include "server/shard/memory_prefetcher.h"
#include "server/shard/unanswered_requests.h"

namespace fieldlock {

/// Starts the requests that reach an authority, in batches that share a MemoryPrefetcher's passes. Mutations
/// and reads beyond the iteration's budget wait in the work queue, where each uid is a flow.
class RequestBatcher {
 public:
  struct QueuedRequest : UnansweredRequests::Entry {
    ShardRequestBody body;
  };

  RequestBatcher(ServerContext context, UnansweredRequests& unanswered, MemoryPrefetcher prefetcher,
                 std::function<void(QueuedRequest&)> start_request)
      : scheduler_(context.scheduler),
        queued_count_(context.counters.get("shard.queued_requests")),
        unanswered_(unanswered),
        prefetcher_(std::move(prefetcher)),
        start_request_(std::move(start_request)) {}

  void add_request(Peer sender, ShardRequest&& request);
  /// Returns the requests that start in this iteration. Those in the work queue are in `unanswered`.
  [[nodiscard]] const std::vector<QueuedRequest>& get_requests() const { return requests_; }
  [[nodiscard]] bool is_idle() const { return requests_.empty() && tasks_.get_task_count() == 0; }

 private:
  /// Requests of one flow that share a turn.
  struct QueuedBatch {
    WorkQueue::Turn turn;
    std::vector<QueuedRequest> requests;
  };

  /// Returns the flow's latest batch, which has capacity for a request.
  QueuedBatch& find_or_add_batch(std::uint64_t flow_id);
  Task<> run_queued_batch(std::uint64_t flow_id);
  void run_current_batch();
  void start_requests(std::span<QueuedRequest> requests);

  Scheduler& scheduler_;
  std::uint64_t& queued_count_;
  UnansweredRequests& unanswered_;
  MemoryPrefetcher prefetcher_;
  std::function<void(QueuedRequest&)> start_request_;
  std::vector<QueuedRequest> requests_;
  bool is_timer_set_ = false;
  Timer timer_;
  absl::flat_hash_map<std::uint64_t, QueuedBatch*> latest_batches_;  ///< By flow id.
  TaskScope tasks_;
};

}  // namespace fieldlock
