#pragma once

// The checks that the library makes on values that it has read. The server repeats them for a certificate
// whose holder must not be trusted to run the library.

#include "common/base/principal.h"
#include "common/protocol/client_messages.h"
#include "server/session/reader.h"

namespace fieldlock {

/// Empties the xattr values of `read` that no credentials of `principal` may read. `read` has the ownership.
void hide_xattrs(const Principal& principal, InodeRead& read);

/// Returns Status::access_denied if `user` cannot search an ancestor of an inode that `body` addresses. Inode
/// numbers can be guessed, so a handle does not prove that a lookup succeeded. `body` must outlive the task.
Task<Status> check_ancestors(Reader& reader, Credentials user, const CallBody& body);

/// Returns the result of a call that check_ancestors stopped with `status`.
[[nodiscard]] ResultBody make_denial(const CallBody& body, Status status);

}  // namespace fieldlock
