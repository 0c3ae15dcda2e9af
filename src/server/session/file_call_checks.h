#pragma once

#include "common/protocol/file_calls.h"

namespace fieldlock {

/// Returns the inode whose shard answers `call`.
[[nodiscard]] InodeId get_addressed_inode(const FileCall& call);
[[nodiscard]] bool is_valid_file_call(const FileCall& call);

}  // namespace fieldlock
