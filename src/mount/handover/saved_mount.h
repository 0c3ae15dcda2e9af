#pragma once

// Collects and restores the state of all parts of a mount. Each part has its own methods for that.

#include <optional>

#include "mount/handover/handover_messages.h"
#include "mount/operations/file_system.h"

namespace fieldlock::mount {

/// Needs a mount without requests and tasks, and settled files. Returns nothing while its file locks change.
[[nodiscard]] std::optional<SavedMount> try_save_mount(FileSystem& file_system);

/// Needs a mount that has served no request. It has no effect outside this process, and leaves only the
/// sessions in `saved`.
void restore_tables(FileSystem& file_system, SavedMount& saved);
/// Follows that, once the predecessor has given the mount up.
void restore_sessions(FileSystem& file_system, const SavedMount& saved);

}  // namespace fieldlock::mount
