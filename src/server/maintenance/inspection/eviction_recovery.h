#pragma once

#include <set>

#include "server/maintenance/inspection/inspected_loop.h"

namespace fieldlock {

/// Copies the evictions of a few other servers to a server that has started, so that they survive its
/// restart.
class EvictionRecovery {
 public:
  EvictionRecovery(ServerContext context, const InspectedLoops& loops);

  void receive(ServerId sender, EvictionListRequest request);
  void receive(ServerId sender, const EvictionList& list);

 private:
  void send_requests();

  ServerContext context_;
  const InspectedLoops& loops_;  ///< Each has all evictions.
  std::set<ServerId> awaited_servers_;
  unsigned attempt_count_ = 0;
  Timer timer_;
};

}  // namespace fieldlock
