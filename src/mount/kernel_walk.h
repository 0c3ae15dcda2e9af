#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "fieldlock/types.h"

namespace fieldlock::mount {

enum class WalkResult : std::uint8_t {
  reached,
  missed,  ///< The path is absent, or leads to another inode.
  blocked  ///< By locks in the kernel.
};

/// Makes the kernel look up the path `names` of `directory` beneath this process's own `mount_point`, which
/// corrects the dentries on it. Blocks.
[[nodiscard]] WalkResult walk_in_kernel(const std::filesystem::path& mount_point,
                                        std::vector<std::string> names, InodeId directory,
                                        const Credentials& credentials);

}  // namespace fieldlock::mount
