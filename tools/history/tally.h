#pragma once

#include "history/evaluation.h"

namespace fieldlock::history {

/// Adds the cases that `call` could have failed, or its violation, to `report`.
void tally_call(const Call& call, const Evaluation& evaluation, Report& report);

}  // namespace fieldlock::history
