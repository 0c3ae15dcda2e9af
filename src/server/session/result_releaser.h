#pragma once

#include <deque>
#include <map>

#include "server/mesh/routing/router.h"
#include "server/session/session_table.h"

namespace fieldlock {

/// Forwards the releases of sessions, in batches, to the shards that store their results. A lost release only
/// leaves those results until they expire.
class ResultReleaser {
 public:
  ResultReleaser(Scheduler& scheduler, Router& router) : scheduler_(scheduler), router_(router) {}

  void queue_release(const Session& session, const ResultRelease& release);

 private:
  using ReleaseQueue = std::deque<ResultReleaseRequest::ClientRelease>;

  Task<> send_batches(ShardId shard);

  Scheduler& scheduler_;
  Router& router_;
  std::map<ShardId, ReleaseQueue> queues_;  ///< Each has a task that runs send_batches.
  TaskScope tasks_;
};

}  // namespace fieldlock
