#pragma once

// The checks that the library makes on values that it has read. The server repeats them for a certificate
// whose holder must not be trusted to run the library.

#include "common/base/principal.h"
#include "common/protocol/client_messages.h"
#include "server/session/reader.h"

namespace fieldlock {

/// Empties the xattr values of `read` that no credentials of `principal` may read. `read` has the ownership.
void hide_xattrs(const Principal& principal, InodeRead& read);

/// Removes the names that `principal` may not list, and discards `final_xattrs` if it may not read the
/// others.
void hide_xattrs(const Principal& principal, std::optional<FinalXattrs>& final_xattrs);

/// Returns an inode that `body` addresses and of which `user` cannot search an ancestor, or zero. Inode
/// numbers can be guessed, so a handle does not prove that a lookup succeeded. `body` must outlive the task.
Task<InodeId> find_unreachable_inode(Reader& reader, Credentials user, const CallBody& body);

}  // namespace fieldlock
