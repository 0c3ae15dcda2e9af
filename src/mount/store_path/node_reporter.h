#pragma once

#include <stop_token>

#include "mount/operations/file_system.h"

namespace fieldlock::mount {

/// Reports the regular files that the kernel holds to the servers until `stop_token` is set, so that removed
/// ones keep their contents. A bind mount or an O_PATH descriptor uses a file without an open request. A
/// cached dentry holds one too, so it makes the kernel drop those of removed files.
void report_kernel_files(FileSystem& file_system, const std::stop_token& stop_token);

}  // namespace fieldlock::mount
