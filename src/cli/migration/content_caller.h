#pragma once

#include "common/protocol/content_calls.h"
#include "fieldlock/client.h"

namespace fieldlock::cli {

/// Sends `call` to one server after another, until one answers it or `timeout` has passed.
[[nodiscard]] Result<NamespaceDescription> send_content_call(const Cluster& cluster, const ContentCall& call,
                                                             Duration timeout);

}  // namespace fieldlock::cli
