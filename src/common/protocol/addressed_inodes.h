#pragma once

#include <absl/container/inlined_vector.h>

#include "common/protocol/client_messages.h"

namespace fieldlock {

using AddressedInodes = absl::InlinedVector<InodeId, 2>;

/// Returns the inodes that `body` names by handle, and that a restricted role must therefore be able to
/// reach.
[[nodiscard]] AddressedInodes list_addressed_inodes(const CallBody& body);

}  // namespace fieldlock
