#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "client/runtime/cluster_runtime.h"
#include "common/protocol/client_messages.h"

namespace fieldlock::client {

struct ServerAnswer {
  std::optional<StatusResult> status;  ///< Empty if the server did not answer.
  std::string rejection;               ///< Why the server and this client cannot talk, if that is the cause.
  std::optional<InspectResult> inspection;  ///< In place of `status`, for an InspectCall.
  bool is_stalled = false;                  ///< The TCP connection was still established at the timeout.
  bool is_at_connection_limit = false;
};

/// Sends `body`, an administrative call, to each of `servers` on a connection of its own. Blocks
/// until all have answered or failed, or for `timeout`. The answers are in the order of `servers`.
[[nodiscard]] Result<std::vector<ServerAnswer>> broadcast_call(Cluster::Runtime& runtime,
                                                               const std::vector<ServerId>& servers,
                                                               const CallBody& body,
                                                               std::chrono::milliseconds timeout);

}  // namespace fieldlock::client
