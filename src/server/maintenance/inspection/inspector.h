#pragma once

#include <functional>

#include "server/maintenance/inspection/eviction_recovery.h"
#include "server/maintenance/inspection/slow_operation_log.h"
#include "server/replication/replicator.h"

namespace fieldlock {

/// The state of one server, as its metrics need it.
struct NodeMetrics {
  StatusResult status;
  SessionMetrics sessions;
  ReplicationMetrics replication;
  Counters::HistogramMap histograms;
  Duration max_loop_delay{};
};

/// Serves the monitoring calls of clients, and the queries of other servers. It runs on the peer loop, and
/// combines what each loop knows.
class Inspector {
 public:
  Inspector(ServerContext context, const SlowOperationOptions& options, InspectedLoops loops,
            const Replicator& replicator);

  void receive(Peer sender, InspectionMessage& message);
  Task<NodeMetrics> gather_metrics(StatusResult status);

 private:
  using Caller = SessionInspector::Caller;

  Task<> answer_query(ServerId sender, PeerQuery query);
  void start_call(LoopId loop, Caller caller, InspectCall call);
  void send_result(LoopId loop, Caller caller, InspectResult result);
  Task<> run_call(LoopId loop, Caller caller, Task<InspectResult> query);
  Task<InspectResult> list_sessions(ListSessionsQuery query, ConnectionId caller);
  Task<InspectResult> evict_client(EvictQuery query, ConnectionId caller);
  Task<InspectResult> run_query(ActivityQuery query);
  Task<InspectResult> run_query(DirectoryPathsQuery query);
  Task<InspectResult> run_query(LocksQuery query);

  ServerContext context_;
  InspectedLoops loops_;
  const Replicator& replicator_;
  BroadcastTable broadcasts_;
  SlowOperationLog slow_operations_;
  EvictionRecovery eviction_recovery_{context_, loops_};
  TaskScope calls_;        ///< Those that wait for an interval or for other servers.
  TaskScope local_calls_;  ///< Those that wait only for this server's loops.
};

}  // namespace fieldlock
