#pragma once

#include <functional>

namespace fieldlock::cli {

/// Continues in a child process with a session of its own. It must precede any thread.
///
/// The original process prints the child's diagnostics. It exits with 0 when the child calls the result, or
/// else with the child's exit code. Later diagnostics go to syslog.
[[nodiscard]] std::function<void()> continue_in_background();

}  // namespace fieldlock::cli
