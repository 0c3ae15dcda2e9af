#pragma once

#include <optional>

#include "common/protocol/mutation.h"
#include "fieldlock/client.h"

namespace fieldlock {

/// Only the thread of its session uses the members, apart from the constant `client`.
class PendingMutation {
 public:
  PendingMutation(ClientId owner, AnyRequest original) : client(owner), request(std::move(original)) {}

  const ClientId client;
  /// Runs again if the first result of `mutation` turns out to be that nothing happened.
  const AnyRequest request;
  Mutation mutation;  ///< The latest copy whose outcome is unknown.
  bool is_being_resent = false;
  std::optional<Result<AnyReply>> result;  ///< Set once the outcome is known.
};

}  // namespace fieldlock
