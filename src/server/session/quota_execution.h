#pragma once

#include "common/protocol/quota_calls.h"
#include "server/mesh/routing/router.h"

namespace fieldlock {

/// Checks the credentials of `call`, and answers it from the quota manager and the shards.
Task<QuotaResult> execute_quota_call(ServerContext context, Router& router, QuotaCall call);

}  // namespace fieldlock
