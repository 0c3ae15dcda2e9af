#pragma once

#include <filesystem>

#include "common/net/or_error.h"

namespace fieldlock {

/// Runs the server of `config_path` until SIGTERM or SIGINT. The process must have no other thread yet.
[[nodiscard]] OrError<> run_server(const std::filesystem::path& config_path);

}  // namespace fieldlock
