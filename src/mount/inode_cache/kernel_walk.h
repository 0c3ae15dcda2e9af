#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "fieldlock/types.h"
#include "mount/fuse/mount_locator.h"

namespace fieldlock::mount {

enum class WalkResult : std::uint8_t {
  reached,
  missed,  ///< The path is absent, or leads to another inode.
  blocked  ///< By locks in the kernel.
};

/// Makes the kernel look up the path `names` of `directory` beneath this process's own mount, which
/// corrects the dentries on it. Blocks.
[[nodiscard]] WalkResult walk_in_kernel(const MountLocator& locator, std::vector<std::string> names,
                                        InodeId directory, const Credentials& credentials);

}  // namespace fieldlock::mount
