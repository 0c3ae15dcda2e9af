#pragma once

#include <filesystem>

#include "common/net/or_error.h"

namespace fieldlock::cli {

/// Returns the absolute path of the library of `fieldlock run`. That is the installed file, or else a copy
/// from within this executable. A copy stays in a cache directory, because it must outlive every descendant.
[[nodiscard]] OrError<std::filesystem::path> provide_preload_library();

}  // namespace fieldlock::cli
