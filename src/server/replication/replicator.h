#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "server/mesh/server_context.h"
#include "server/replication/membership_store.h"
#include "server/replication/peer_directory.h"
#include "server/replication/replication_metrics.h"
#include "server/replication/replication_options.h"
#include "server/replication/shard_log.h"
#include "server/storage/journal.h"
#include "server/storage/spill_files.h"
#include "server/storage/store.h"

namespace fieldlock {

class ShardReplica;

/// A server's durable state, as it was opened.
struct Storage {
  Journal& journal;
  Store& store;
  RecoveredJournal recovered_journal;
  RecoveredStore recovered_store;
  /// If it is null, the membership is fixed and there is no membership group. It must be so on all servers.
  MembershipStore* membership_store = nullptr;
  /// The server has lost its data or discarded it as damaged, and has not been confirmed in all its shards
  /// since.
  bool is_rebuilding = false;
  /// If it is set, a rebuilding server has lost only these shards.
  std::optional<std::set<ShardId>> lost_shards;
  SpillFiles* spill_files = nullptr;  ///< If it is null, entries are retained only in memory.
  std::string stop_record;            ///< From Replicator::make_stop_record of an earlier process, or empty.
};

/// Runs all Raft groups of a server on its one journal: messages, syncs, checkpoints, trimming and snapshots.
class Replicator {
 public:
  Replicator(ServerContext context, Storage storage, LeadershipListener& listener,
             const ReplicationOptions& options);
  Replicator(const Replicator&) = delete;
  Replicator& operator=(const Replicator&) = delete;
  Replicator(Replicator&&) = delete;
  Replicator& operator=(Replicator&&) = delete;
  ~Replicator();

  /// Reads and handles one message of Channel::replication. Returns false if it is malformed.
  [[nodiscard]] bool receive(Peer sender, Decoder& decoder);

  /// Sends what was proposed, and starts a journal sync or a checkpoint if one is due. Precedes Mesh::flush.
  void flush();

  /// Returns the server, possibly this one, that has acquired `shard`. Only a member of its group is sure to
  /// learn of it.
  [[nodiscard]] std::optional<KnownLeader> find_leader(ShardId shard) const;
  /// Returns null unless this server is or was a member of the group.
  [[nodiscard]] ShardReplica* find_replica(ShardId shard) const;
  /// Returns whether this server is confirmed in all its shards.
  [[nodiscard]] bool is_confirmed() const;
  /// Returns whether this server is confirmed, and can take part in the commits of all its groups.
  [[nodiscard]] bool is_participating() const;
  /// See ParticipationMonitor::probe_journal.
  void probe_journal();
  /// Returns the silent servers that a recovery election of one of this server's shards is waiting for.
  [[nodiscard]] std::vector<ServerId> get_awaited_servers() const;
  /// Returns whether a group of this server has a voter whose disk is low, and no quorum of other running
  /// voters.
  [[nodiscard]] bool is_out_of_space() const;
  /// Returns whether a shard of this server still lacks data that the server lost or discarded as damaged.
  [[nodiscard]] bool is_rebuilding() const;
  /// Returns whether another process with this server's id was confirmed after this one, which must then
  /// exit.
  [[nodiscard]] bool is_superseded() const;
  /// See FollowerRanking::is_hot_leader.
  [[nodiscard]] bool is_hot_leader(ServerId server) const;
  [[nodiscard]] ReplicationMetrics get_metrics() const;
  /// Lets the pending recovery elections of this server's shards proceed without those of `servers` that are
  /// silent. A server that is heard again counts again.
  void declare_lost(const std::vector<ServerId>& servers);
  /// Makes this server Degradation::stopping for good, and starts to transfer its shards.
  void begin_stop();
  /// Returns whether this server leads a group that another voter could lead.
  [[nodiscard]] bool has_transferable_group() const;
  /// Follows begin_stop. This process leads, votes and acknowledges no more.
  void stop_groups();
  /// Returns whether the journal is synced and all witnesses have answered. A record may be of no use before.
  [[nodiscard]] bool is_stop_record_complete() const;
  /// Follows stop_groups. The host makes the result durable. See CleanRestart.
  [[nodiscard]] std::string make_stop_record() const;

  /// See DemoteCall.
  void set_demoted(bool is_demoted);
  /// See StoreProber.
  void set_store_access(StoreAccess access);
  [[nodiscard]] bool has_peer_without_store() const;

  /// Starts `change` if this server leads the membership group and can. The membership shows the outcome.
  void request_membership_change(const MembershipChange& change);

 private:
  class Components;
  std::unique_ptr<Components> components_;
};

}  // namespace fieldlock
