#pragma once

// A change of a file's bytes by another user than root clears its setuid and setgid bits. The servers do that
// in a publication whose credentials are not the owner's.

#include <absl/functional/function_ref.h>

#include "mount/operations/file_system.h"

namespace fieldlock::mount {

/// Returns whether `change` is the kernel's request for that removal, before a write or an allocation by
/// another user than the owner. It equals a chown without ids, which the cluster would refuse.
[[nodiscard]] bool is_privilege_removal(const Request& request, InodeId inode, const AttributeChange& change);

/// Precedes a change of the bytes. If that clears a bit, this does so for the owner. For another caller, it
/// returns the credentials whose publication must.
[[nodiscard]] std::optional<Credentials> prepare_privilege_removal(const Request& request, InodeId inode);

/// Runs `change`, which commits a publication, so that this clears the bits.
void run_clearing_privileges(const Request& request, InodeId inode, absl::FunctionRef<void()> change);

}  // namespace fieldlock::mount
