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
};

/// Serves the monitoring calls of clients, and the queries of other servers.
class Inspector {
 public:
  /// Passes its arguments to the ShardInspector of each shard that this server serves.
  using ShardQueryHandler = std::function<void(const PeerQuery&, PeerAnswer&)>;

  Inspector(ServerContext context, const SlowOperationOptions& options, SessionInspector& sessions,
            Router& router, const Replicator& replicator, ShardQueryHandler query_shards);

  void receive(Peer sender, InspectionMessage& message);
  [[nodiscard]] NodeMetrics get_metrics(StatusResult status) const;

 private:
  using Caller = SessionInspector::Caller;

  [[nodiscard]] PeerAnswer answer_query(const PeerQuery& query) const;
  void start_call(Caller caller, InspectCall call);
  template <class Query>
  Task<> run_call(Caller caller, Query query);
  Task<InspectResult> run_query(ActivityQuery query);
  Task<InspectResult> run_query(DirectoryPathsQuery query);
  Task<InspectResult> run_query(LocksQuery query);

  ServerContext context_;
  SessionInspector& sessions_;
  const Replicator& replicator_;
  ShardQueryHandler query_shards_;
  BroadcastTable broadcasts_;
  SlowOperationLog slow_operations_;
  EvictionRecovery eviction_recovery_{context_, sessions_};
  TaskScope calls_;
};

}  // namespace fieldlock
