#pragma once

#include <optional>
#include <vector>

#include "server/replication/peer_directory.h"
#include "server/replication/shard_replica.h"

namespace fieldlock {

/// Selects the servers that get this server's ServerStatus. Their number depends on the failure tolerance and
/// on the shards per server, and not on the server count.
///
/// The neighbors are the members of this server's groups, and the two adjacent members by id, which keep the
/// cluster connected at any failure tolerance. The contact is one random other member. It lets a version of
/// the membership spread in a logarithmic number of steps, and reach a server whose neighbors have left.
class StatusPeers {
 public:
  StatusPeers(ServerContext context, const PeerDirectory& directory, const RaftTiming& timing)
      : context_(context), directory_(directory), silence_timeout_(timing.get_silence_timeout()) {}

  /// Called with the reconfigured `replicas` for each version of the membership.
  void configure(const ShardReplicas& replicas);
  /// Replaces a contact that is silent or old. Called once in each heartbeat interval.
  void tick();

  /// Returns the neighbors and the contact.
  [[nodiscard]] const std::vector<ServerId>& get_servers() const { return servers_; }
  [[nodiscard]] bool contains(ServerId server) const { return std::ranges::count(servers_, server) != 0; }

 private:
  void select_contact();

  ServerContext context_;
  const PeerDirectory& directory_;
  Duration silence_timeout_;
  std::vector<ServerId> servers_;  ///< The contact is last, unless there is no candidate.
  std::vector<ServerId> contact_candidates_;
  TimePoint contact_selection_time_;
};

}  // namespace fieldlock
