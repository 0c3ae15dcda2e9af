#pragma once

// What a session server checks of a FileLockCall before it forwards it.

#include <utility>
#include <vector>

#include "common/base/principal.h"
#include "common/protocol/cluster_map.h"
#include "common/protocol/file_lock_calls.h"

namespace fieldlock {

/// The permission checks of a call, each with its inode.
[[nodiscard]] std::vector<std::pair<InodeId, FileAccess*>> list_file_accesses(FileLockCall& call);
[[nodiscard]] Status validate_file_lock_call(const FileLockCall& call, const ClusterMap& cluster_map);
/// Overwrites the fields that the client cannot choose.
void restrict_file_lock_call(const Principal& principal, ClientId client, FileLockCall& call);

}  // namespace fieldlock
