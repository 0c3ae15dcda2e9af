#pragma once

#include <cstdint>
#include <filesystem>

namespace fieldlock {

/// Returns CollectionOptions::server_location. It survives a reboot, and differs for a copy of the files, for
/// a copy of the block device, and on another machine. Where the hardware has no identity, a reboot changes
/// it too. `sys/` and `proc/` are read below `system_root`.
[[nodiscard]] std::uint64_t compute_server_location(const std::filesystem::path& data_directory,
                                                    const std::filesystem::path& system_root = "/");

}  // namespace fieldlock
