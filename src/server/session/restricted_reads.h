#pragma once

// The checks that the library makes on values that it has read. The server repeats them for a certificate
// whose holder must not be trusted to run the library.

#include "common/base/principal.h"
#include "common/protocol/client_messages.h"
#include "server/session/reader.h"

namespace fieldlock {

/// Empties the xattr values of `read` that no credentials of `principal` may read. `read` has the ownership.
void hide_xattrs(const Principal& principal, InodeRead& read);

// Inode numbers can be guessed, so a handle does not prove that a lookup succeeded. `handles` are the
// verified signatures of a call of the restricted `principal`.

/// Returns whether check_reachability has to read anything.
[[nodiscard]] bool needs_ancestor_check(const Principal& principal, const std::vector<SignedHandle>& handles,
                                        InodeId inode);

/// Returns whether the call may address `inode`. The arguments must outlive the task.
Task<bool> check_reachability(Reader& reader, const Principal& principal,
                              const std::vector<SignedHandle>& handles, InodeId inode);

}  // namespace fieldlock
