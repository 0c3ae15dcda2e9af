#pragma once

#include <vector>

#include "server/replication/peer_directory.h"
#include "server/replication/shard_replica.h"

namespace fieldlock {

/// Determines whether this server can take part in the commits of all its groups.
class ParticipationMonitor {
 public:
  ParticipationMonitor(ReplicaEnvironment& environment, const ShardReplicas& replicas,
                       const PeerDirectory& peers, std::size_t group_count)
      : environment_(environment),
        replicas_(replicas),
        peers_(peers),
        participation_times_(group_count, TimePoint::min()) {}

  /// Called once in each heartbeat interval.
  void tick();
  /// Starts a journal sync, without which an idle server would not detect a hung disk.
  void probe_journal();
  /// Returns whether the journal and each replica are within max_participation_lag.
  [[nodiscard]] bool is_participating() const;

 private:
  /// Returns the latest time at which `replica` led with a quorum, or was caught up with a leader that heard
  /// this server.
  [[nodiscard]] TimePoint get_participation_time(const ShardReplica& replica) const;

  ReplicaEnvironment& environment_;
  const ShardReplicas& replicas_;
  const PeerDirectory& peers_;
  std::vector<TimePoint> participation_times_;  ///< By group, as of the latest tick. They outlast a term.
  TimePoint next_probe_time_ = TimePoint::min();
};

}  // namespace fieldlock
