#pragma once

#include <filesystem>
#include <functional>
#include <iosfwd>

namespace fieldlock::cli {

/// Creates `path`, which must not exist, once `write` has returned. Only its owner can read it.
void create_backup_file(const std::filesystem::path& path, const std::function<void(std::ostream&)>& write);

}  // namespace fieldlock::cli
