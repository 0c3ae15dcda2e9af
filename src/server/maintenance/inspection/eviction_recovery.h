#pragma once

#include <set>

#include "server/session/session_inspector.h"

namespace fieldlock {

/// Copies the evictions of a few other servers to a server that has started, so that they survive its
/// restart.
class EvictionRecovery {
 public:
  EvictionRecovery(ServerContext context, SessionInspector& sessions);

  void receive(ServerId sender, EvictionListRequest request);
  void receive(ServerId sender, const EvictionList& list);

 private:
  void send_requests();

  ServerContext context_;
  SessionInspector& sessions_;
  std::set<ServerId> awaited_servers_;
  unsigned attempt_count_ = 0;
  Timer timer_;
};

}  // namespace fieldlock
