#pragma once

#include <vector>

#include "contents/store/object_store.h"
#include "server/replication/replicator.h"

namespace fieldlock {

/// Tells the HealthMonitor whether this server can write the content store, so that one which alone cannot
/// gives up its shards. It sends requests only after a PUT has failed or stalled, here or on a peer.
class StoreProber {
 public:
  /// `stores` has that of each loop, and first that of the peer loop, on which this object runs. They are
  /// null without a content store.
  StoreProber(ServerContext context, Replicator& replicator, std::vector<ObjectStore*> stores);

 private:
  Task<> run_probes();
  /// Returns whether a PUT has succeeded within the timeout.
  Task<bool> probe_store();
  /// Returns whether a loop has reported a failure since the previous call.
  [[nodiscard]] bool take_failure_reports();

  ServerContext context_;
  Replicator& replicator_;
  std::vector<ObjectStore*> stores_;
  TaskScope tasks_;
};

}  // namespace fieldlock
