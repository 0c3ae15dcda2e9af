#pragma once

// A lookup whose inode is on another shard passes from the shard of the name to that of the inode, which
// answers the session server. That takes three hops instead of four.

#include "server/mesh/routing/router.h"
#include "server/shard/unanswered_requests.h"

namespace fieldlock {

/// Forwards the read of the inode that `result` binds, if `read` needs it and it requests no grant. `result`
/// must be readable. Returns whether it did.
[[nodiscard]] bool forward_read(Router& router, const Requester& requester, const ShardRead& read,
                                const ShardReadResult& result);

[[nodiscard]] inline Requester get_requester(const ReadOrigin& origin) {
  return {{origin.server, origin.incarnation, LoopId{origin.loop}}, origin.request_id};
}

}  // namespace fieldlock
