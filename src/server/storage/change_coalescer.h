#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "server/storage/change_batch.h"

namespace fieldlock {

/// Calls `visit` in key order with the net effect of `payloads` on each key: a put or an erase. A key that
/// was inserted first and erased last has none. Returns false, before any call, if a payload is malformed.
[[nodiscard]] bool for_each_net_change(std::span<const SharedBytes> payloads,
                                       absl::FunctionRef<void(const Change&)> visit);

}  // namespace fieldlock
