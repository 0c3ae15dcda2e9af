#pragma once

#include <vector>

#include "server/locking/issuer/holder_leases.h"
#include "server/namespace/state/shard_state.h"

namespace fieldlock {

/// Journals the servers that may hold cached values of one shard, so that a new authority waits only for
/// those. A server gets grants while its row is committed, and loses the row some time after its lease has
/// ended. The row names the one process that may have a lease. If several may, it is empty, and a new
/// authority waits until their leases have expired.
class HolderRegistry {
 public:
  HolderRegistry(ServerContext context, ShardState& state, const HolderLeases& leases)
      : context_(context), state_(state), leases_(leases) {}

  /// Adopts a row of an earlier authority.
  void restore(const KeyValue& row);
  /// See HolderLeases::start_recovery.
  [[nodiscard]] std::vector<Peer> list_processes() const;

  /// Registers the process of `peer`, or keeps it registered. Returns the index whose commit permits grants
  /// to it.
  [[nodiscard]] LogIndex register_process(Peer peer);
  [[nodiscard]] bool may_grant_to(Peer peer) const;

 private:
  struct Registration {
    bool is_present = false;
    Incarnation incarnation{};  ///< Zero for all processes of the server.
    LogIndex index = 0;
    TimePoint last_use_time;

    [[nodiscard]] bool covers_process(Peer peer) const {
      return is_present && (incarnation == peer.incarnation || incarnation == Incarnation{});
    }
  };

  Registration& get_registration(ServerId server);
  void write_row(ServerId server, Incarnation incarnation);
  /// Returns whether a new authority would get no answer from all that the row of `process` names.
  [[nodiscard]] bool is_outdated(Peer process) const;
  /// Erases unused rows, and names the only process with a lease in outdated ones.
  void update_rows();
  void schedule_check();

  ServerContext context_;
  ShardState& state_;
  const HolderLeases& leases_;
  std::vector<Registration> registrations_;  ///< By server.
  Timer check_timer_;
};

}  // namespace fieldlock
