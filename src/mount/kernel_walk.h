#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "fieldlock/types.h"

namespace fieldlock::mount {

/// Makes the kernel look up the path `names` beneath this process's own `mount_point`, which corrects the
/// dentries on it. Returns false if locks in the kernel kept it from that; the path need not exist. Blocks.
[[nodiscard]] bool walk_in_kernel(const std::filesystem::path& mount_point, std::vector<std::string> names,
                                  const Credentials& credentials);

}  // namespace fieldlock::mount
