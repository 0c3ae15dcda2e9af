#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "common/base/scheduler.h"
#include "server/replication/shard_log.h"

namespace fieldlock {

class ShardReplica;

/// Gives a listener on another loop a proxy for the log of each shard that it leads. Proposals and progress
/// travel as posted actions, so a proxy's indexes and times may be outdated, but are never too high.
///
/// The end of a term cannot travel that way: a transfer overrides the read lease, and a later leader's
/// changes reach the store. It sets an atomic flag instead, so that it never waits for the listener's loop.
class ShardLogBridge {
 public:
  /// Queues an action for the other loop. Actions run in order, and only while the bridge exists.
  using Poster = std::function<void(Action)>;

  /// `listener_scheduler` reads its clock after it has taken the actions that it runs next.
  ShardLogBridge(ShardLogListener& listener, const Scheduler& listener_scheduler, Poster post_to_listener,
                 Poster post_to_replicator);
  ShardLogBridge(const ShardLogBridge&) = delete;
  ShardLogBridge& operator=(const ShardLogBridge&) = delete;
  ShardLogBridge(ShardLogBridge&&) = delete;
  ShardLogBridge& operator=(ShardLogBridge&&) = delete;
  ~ShardLogBridge();

  // All methods run on the replicator's loop.

  /// Follows on_leadership_acquired of `replica`.
  void begin_term(ShardReplica& replica);
  /// Ends the proxy's read lease at once, and drops its proposals that are not in the log. Does nothing if
  /// `shard` has no proxy.
  void end_term(ShardId shard);
  /// Follows on_progress.
  void record_progress(ShardId shard);
  /// Appends the proposals that have arrived to their logs.
  void append_proposals();
  /// Sends the proxies what has changed.
  void publish_progress();

 private:
  class Proxy;

  /// The replicator's side of one proxy.
  struct Source {
    ShardReplica* replica = nullptr;
    std::shared_ptr<std::atomic<bool>> has_term_ended;
    LogProgress published_progress;
    bool has_progressed = false;
    std::vector<SharedBytes> proposals;
  };

  void receive_proposal(ShardId shard, Term term, SharedBytes payload);

  // Of the replicator's loop.
  Poster post_to_listener_;
  std::map<ShardId, Source> sources_;
  // Of the listener's loop.
  ShardLogListener& listener_;
  const Scheduler& listener_scheduler_;
  Poster post_to_replicator_;
  std::map<ShardId, std::unique_ptr<Proxy>> proxies_;
};

}  // namespace fieldlock
