#pragma once

#include <cstddef>
#include <deque>
#include <functional>
#include <utility>

#include "common/protocol/shard_messages.h"
#include "server/mesh/server_context.h"

namespace fieldlock {

/// Spreads the requests that waited for a new authority over several iterations of its loop, in their order.
/// All routers send them at once, and one iteration with all of them could outlast an election timeout.
class BacklogPacer {
 public:
  struct QueuedRequest {
    Peer sender;
    ShardRequest request;
    TimePoint arrival_time;
  };
  using Receiver = std::function<void(Peer sender, ShardRequest request)>;

  /// The first iteration passes `batch_size` requests to `receiver`.
  BacklogPacer(ServerContext context, std::size_t batch_size, Receiver receiver);

  void receive(Peer sender, ShardRequest request);
  /// Returns whether the queue is empty, and every router has had time to find the authority.
  [[nodiscard]] bool is_finished() const {
    return queue_.empty() && context_.scheduler.get_time() >= end_time_;
  }
  [[nodiscard]] std::deque<QueuedRequest> take_requests() { return std::exchange(queue_, {}); }

 private:
  void schedule_batch();
  void run_batch();

  ServerContext context_;
  Receiver receiver_;
  TimePoint end_time_ = TimePoint::max();
  std::size_t initial_batch_size_;
  std::size_t batch_size_;
  std::size_t passed_count_ = 0;  ///< In the current batch.
  std::deque<QueuedRequest> queue_;
  Timer timer_;
};

}  // namespace fieldlock
