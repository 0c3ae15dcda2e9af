#pragma once

// An orphan is an inode that the cluster has removed while the kernel still refers to it. Its attributes
// continue in the mount.

#include <variant>

#include "fieldlock/requests.h"

namespace fieldlock::mount {

/// What one setattr request changes: the size, the owner, the mode or the times.
using AttributeChange = std::variant<SetSize, Chown, Chmod, SetTimes>;

/// Clears the link count, and a directory's counts of entries.
void mark_as_orphan(Attributes& attributes);

/// Follows the cluster's rules. Throws std::system_error.
void apply_orphan_change(Attributes& attributes, const AttributeChange& change,
                         const Credentials& credentials);

}  // namespace fieldlock::mount
