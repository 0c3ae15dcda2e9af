#pragma once

#include <filesystem>

#include "common/net/or_error.h"

namespace fieldlock {

// The file `first-start` beside a server.toml says that the server has never run. Nothing else tells a new
// server, which may vote with an empty log, from one that has lost its data.

[[nodiscard]] bool has_first_start_marker(const std::filesystem::path& server_directory);
[[nodiscard]] OrError<> write_first_start_marker(const std::filesystem::path& server_directory);
/// Durably deletes the marker, if there is one.
[[nodiscard]] OrError<> delete_first_start_marker(const std::filesystem::path& server_directory);

}  // namespace fieldlock
