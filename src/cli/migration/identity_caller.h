#pragma once

#include "common/base/clock.h"
#include "common/protocol/identity_call.h"
#include "fieldlock/client.h"

namespace fieldlock::cli {

/// Sends `call` to one server after another, until one answers it or `timeout` has passed.
[[nodiscard]] Result<IdentityResult> send_identity_call(const Cluster& cluster, const IdentityCall& call,
                                                        Duration timeout);

}  // namespace fieldlock::cli
