#pragma once

#include <optional>
#include <string_view>

#include "common/protocol/mutation.h"
#include "fieldlock/client.h"

namespace fieldlock {

/// The message of an `unknown` error that no further resend can resolve.
inline constexpr std::string_view expired_result_message =
    "the servers no longer store the result of the mutation";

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
