#pragma once

#include "common/protocol/identity_call.h"
#include "server/namespace/shard_namespace.h"

namespace fieldlock {

/// `space` is that of the root's shard.
Task<IdentityResult> handle_identity_call(ShardNamespace& space, IdentityCall call);

}  // namespace fieldlock
