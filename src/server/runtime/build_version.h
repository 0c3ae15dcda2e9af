#pragma once

#include <string>

namespace fieldlock {

/// Returns the release and the start of the executable's GNU build id, such as "0.1.0+5f3a9c0e".
[[nodiscard]] std::string get_build_version();

}  // namespace fieldlock
