#pragma once

#include <optional>

#include "common/protocol/mutation.h"
#include "fieldlock/requests.h"

namespace fieldlock::client {

/// A mutating request, split into its operation and the locations that it refers to.
struct MutationPlan {
  const Location* location = nullptr;  ///< Resolves to Mutation::target.
  Operation operation;
  const Location* other_location = nullptr;  ///< The destination of a rename, or the source of a link.
  bool follow = true;
  LockScope scope{};  ///< Of a lock or an unlock.
};

/// Returns nothing if `request` is a read. The plan points into `request`.
[[nodiscard]] std::optional<MutationPlan> plan_mutation(const AnyRequest& request);

}  // namespace fieldlock::client
