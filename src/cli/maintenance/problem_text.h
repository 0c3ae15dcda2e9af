#pragma once

#include <string>
#include <string_view>

#include "cli/maintenance/scrub.h"

namespace fieldlock {

/// Returns the problem, without its path, of a key whose sides differ.
[[nodiscard]] ScrubProblem describe_imbalance(const EquationBalance& balance);

/// Returns, for example, "the inode row of inode 17".
[[nodiscard]] std::string describe_row(std::string_view key);

}  // namespace fieldlock
