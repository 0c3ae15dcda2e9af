#pragma once

namespace fieldlock::cli {

/// Returns COMMAND and what follows if `arguments`, those of main, are `fieldlock run [--] COMMAND...`.
/// Otherwise it returns null.
[[nodiscard]] char** find_command_to_run(char** arguments);

/// Replaces this process with `command`, under directory aliases. After a failure, it prints the reason and
/// returns the exit code of env(1).
[[nodiscard]] int execute_with_aliases(char** command);

}  // namespace fieldlock::cli
