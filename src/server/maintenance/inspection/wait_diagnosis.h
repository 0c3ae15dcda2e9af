#pragma once

#include <string>

#include "server/maintenance/inspection/peer_broadcast.h"

namespace fieldlock {

struct WaitingCall {
  ClientId client{};
  GrantKey target;  ///< A name, or an inode with Groups::all.
  ShardId shard{};  ///< That decides the call.
};

struct WaitDiagnosis {
  WaitReason reason = WaitReason::other;
  std::string detail;
  std::optional<GrantKey> lock;  ///< Without the hash of a name.
};

/// Finds what `call` waits for from the present state of all servers, so that calls need not record it.
Task<WaitDiagnosis> diagnose_wait(PeerBroadcast& broadcast, WaitingCall call);

}  // namespace fieldlock
