#pragma once

// Reads the local tree that an import copies.

#include <sys/stat.h>

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "fieldlock/client.h"

namespace fieldlock::cli {

[[nodiscard]] std::unexpected<Error> make_system_error(std::string_view action, int error_number);
[[nodiscard]] std::unexpected<Error> make_source_error(int error_number);

[[nodiscard]] Result<std::vector<Xattr>> read_xattrs(const std::filesystem::path& path);
/// Reads all names at once, so that concurrent tasks hold no descriptors.
[[nodiscard]] Result<std::vector<std::string>> read_names(const std::filesystem::path& directory);
[[nodiscard]] TimeUpdate convert_time(const timespec& time);

}  // namespace fieldlock::cli
