#pragma once

#include "common/net/or_error.h"
#include "common/protocol/store_location.h"

namespace fieldlock {

/// Creates the directories of a directory store. Then checks, with a temporary object, that the store accepts
/// each kind of request and refuses an overwrite, at each endpoint.
[[nodiscard]] OrError<> prepare_store(const StoreConfig& config);

}  // namespace fieldlock
