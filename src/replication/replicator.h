#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "mesh/server_context.h"
#include "replication/shard_log.h"
#include "storage/journal.h"
#include "storage/store.h"

namespace fieldlock {

/// A server's durable state, as it was opened.
struct Storage {
  Journal& journal;
  Store& store;
  RecoveredJournal recovered_journal;
  RecoveredStore recovered_store;
};

struct ReplicationOptions {
  /// A checkpoint starts when the server's committed entries since the last one reach this size.
  std::size_t checkpoint_bytes = std::size_t{16} << 20U;
  /// Checkpointed entries stay in memory up to this total, so that a lagging follower needs no snapshot.
  std::size_t retained_log_bytes = std::size_t{128} << 20U;
  std::size_t snapshot_chunk_bytes = std::size_t{1} << 20U;
};

struct KnownLeader {
  ServerId server{};
  Term term{};
};

/// Runs all Raft groups of a server on its one journal: messages, syncs, checkpoints, trimming and snapshots.
class Replicator {
 public:
  Replicator(ServerContext context, Storage storage, LeadershipListener& listener,
             const ReplicationOptions& options);

  /// Reads and handles one message of Channel::replication. Returns false if it is malformed.
  [[nodiscard]] bool receive(Peer sender, Decoder& decoder);

  /// Sends what was proposed, and starts a journal sync or a checkpoint if one is due. Precedes Mesh::flush.
  void flush();

  [[nodiscard]] std::optional<KnownLeader> find_leader(ShardId shard) const;
  /// Returns whether this server is confirmed in all its shards.
  [[nodiscard]] bool is_confirmed() const;
  /// Returns the silent servers that a recovery election of one of this server's shards is waiting for.
  [[nodiscard]] std::vector<ServerId> get_awaited_servers() const;
  /// Lets the pending recovery elections proceed without `servers`.
  void declare_lost(const std::vector<ServerId>& servers);
};

}  // namespace fieldlock
