#pragma once

// The identity of a data directory whose files have become the read-only bases of a content store. The
// functions of directory_identity.h refuse such a directory, and so do all mounts that would write to it.

#include "mount/directory_path/directory_identity.h"

namespace fieldlock::mount {

[[nodiscard]] OrError<> freeze_identity(const std::filesystem::path& directory,
                                        const DirectoryIdentity& identity);
/// Returns nothing unless `directory` is frozen.
[[nodiscard]] std::optional<DirectoryIdentity> find_frozen_identity(const std::filesystem::path& directory);

}  // namespace fieldlock::mount
