#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "server/replication/peer_directory.h"
#include "server/replication/shard_replica.h"
#include "server/replication/status_peers.h"

namespace fieldlock {

/// Lets one process continue the confirmations of a process that has stopped cleanly, as if that one had only
/// been paused. It then needs no confirmed quorum to vote.
///
/// The stopping process leaves a record with its final state and a token from each witness. Witnesses keep
/// tokens only in memory, and grant each to one process. Resuming takes a majority of them, so of all copies
/// of a disk at most one resumes. models/restart.pml checks the protocol.
class CleanRestart {
 public:
  CleanRestart(ReplicaEnvironment& environment, const ShardReplicas& replicas, const PeerDirectory& peers,
               const StatusPeers& status_peers)
      : environment_(environment), replicas_(replicas), peers_(peers), status_peers_(status_peers) {}

  /// Precedes all messages. `bytes` is empty, or from make_record of an earlier process.
  void load_record(std::string_view bytes);
  /// Called once in each heartbeat interval.
  void tick();

  void handle_message(Peer sender, const StopNotice& notice);
  void handle_message(Peer sender, const StopReceipt& receipt);
  void handle_message(Peer sender, const TokenClaim& request);
  void handle_message(Peer sender, const TokenGrant& grant);

  /// Returns whether each connected peer that keeps running has sent its token.
  [[nodiscard]] bool has_all_tokens() const { return list_awaited_witnesses().empty(); }
  /// Requires that the groups are stopped. Returns an empty string if nothing could be resumed.
  [[nodiscard]] std::string make_record() const;

 private:
  struct StoppedGroup {
    ShardId shard{};
    Term term{};
    std::optional<ServerId> voted_for;
    LogPosition last_position;
    ConfirmationStamp stamp;
    std::vector<ServerStamp> known_stamps;
  };

  struct WitnessToken {
    ServerId witness{};
    std::uint64_t token = 0;
  };

  struct StopRecord {
    std::uint64_t membership_version = 0;
    std::vector<WitnessToken> tokens;
    std::vector<StoppedGroup> groups;
  };

  /// The latest stop of another server.
  struct WitnessedStop {
    Incarnation incarnation{};
    std::uint64_t token = 0;
    std::optional<Incarnation> successor;
  };

  [[nodiscard]] ShardReplica* find_replica(ShardId shard) const;
  [[nodiscard]] std::vector<ServerId> list_awaited_witnesses() const;

  ReplicaEnvironment& environment_;
  const ShardReplicas& replicas_;
  const PeerDirectory& peers_;
  const StatusPeers& status_peers_;
  std::map<ServerId, WitnessedStop> witnessed_stops_;
  std::map<ServerId, std::uint64_t> received_tokens_;
  std::optional<StopRecord> record_;  ///< Of the previous process, while it may still be resumed.
  std::set<ServerId> granting_witnesses_;
};

}  // namespace fieldlock
