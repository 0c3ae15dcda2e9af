#pragma once

#include <sys/stat.h>

#include <filesystem>

#include "fieldlock/client.h"

namespace fieldlock::differential {

/// Returns whether this process may change its root directory and its credentials, and use xattrs in `root`.
[[nodiscard]] bool can_call_kernel(const std::filesystem::path& root);

/// Runs the system call that corresponds to `request`, with `credentials` and with `root` as the root
/// directory. Inode numbers are the kernel's. A stat has the ownership, link and size groups; a listing is
/// one page.
[[nodiscard]] Result<AnyReply> call_kernel(const std::filesystem::path& root, const Credentials& credentials,
                                           const AnyRequest& request);

[[nodiscard]] Attributes convert_stat(const struct stat& status);

}  // namespace fieldlock::differential
