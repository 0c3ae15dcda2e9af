#pragma once

#include <vector>

#include "server/locking/issuer/holder_leases.h"
#include "server/namespace/state/shard_state.h"

namespace fieldlock {

/// Journals the servers that may hold cached values of one shard, so that a new authority waits only for
/// those. A server gets grants while its row is committed, and loses the row some time after its lease has
/// ended.
class HolderRegistry {
 public:
  HolderRegistry(ServerContext context, ShardState& state, const HolderLeases& leases)
      : context_(context), state_(state), leases_(leases) {}

  /// Adopts the row `key` of an earlier authority.
  void restore(std::string_view key);
  [[nodiscard]] std::vector<ServerId> get_servers() const;

  /// Registers `server`, or keeps it registered. Returns the index whose commit permits grants to it.
  [[nodiscard]] LogIndex register_server(ServerId server);
  [[nodiscard]] bool may_grant_to(ServerId server) const;

 private:
  struct Registration {
    bool is_present = false;
    LogIndex index = 0;
    TimePoint last_use_time;
  };

  Registration& get_registration(ServerId server);
  void erase_unused_rows();
  void schedule_check();

  ServerContext context_;
  ShardState& state_;
  const HolderLeases& leases_;
  std::vector<Registration> registrations_;  ///< By server.
  Timer check_timer_;
};

}  // namespace fieldlock
