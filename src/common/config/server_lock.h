#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>

#include "common/net/descriptor.h"
#include "common/net/or_error.h"

namespace fieldlock {

// A server holds a POSIX write lock on the file `lock` beside its server.toml for as long as it runs. The
// kernel names the holder, so a stale `pid` file or a reused pid is never mistaken for the server.

/// Locks `server_directory` until the descriptor is closed. Fails if a server holds it.
[[nodiscard]] OrError<Descriptor> lock_server_directory(const std::filesystem::path& server_directory);

/// Fails if a server still holds `server_directory` after a second, which a killed one may need to exit.
[[nodiscard]] OrError<> wait_for_unlocked_directory(const std::filesystem::path& server_directory);

/// Returns the process that holds `server_directory`. That process must not call it: closing any descriptor
/// of a file releases the process's locks on it.
[[nodiscard]] std::optional<pid_t> find_running_server(const std::filesystem::path& server_directory);

}  // namespace fieldlock
