#pragma once

// Changes to an inode's ContentState. Each changes `inode.row`, which the caller then stores.

#include <cstdint>

#include "server/namespace/mutation_planner.h"

namespace fieldlock {

/// Locks the size group for a change that must follow all writes of the holder of the write lock. A plan that
/// finds a holder takes effect only after that holder has ignored its recall for a lease, so it takes the
/// lock away and marks the generation abandoned.
void lock_size_without_writer(MutationPlanner& planner, LocalInode& inode);

/// Discards the contents beyond `size`.
void truncate_contents(Workspace& workspace, LocalInode& inode, std::uint64_t size);

/// Makes `generation` the current one. No mount reads the earlier generations afterwards.
void switch_generation(Workspace& workspace, LocalInode& inode, std::uint64_t generation);

}  // namespace fieldlock
