#pragma once

#include <functional>

#include "server/transaction/transaction_environment.h"

namespace fieldlock {

/// Tags the parts of `directory` and of all directories beneath it with `quota`, from the top. It is
/// idempotent, and ends early once `should_stop` returns true. The last tags may be only prepared at its end.
Task<> tag_subtree(TransactionEnvironment& environment, InodeId directory, QuotaId quota,
                   std::function<bool()> should_stop);

}  // namespace fieldlock
