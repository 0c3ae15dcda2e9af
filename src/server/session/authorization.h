#pragma once

// What a certificate's role permits. See docs/guide/security.md.

#include <absl/functional/function_ref.h>

#include "common/base/principal.h"
#include "common/protocol/client_messages.h"

namespace fieldlock {

/// Only the file system's calls are open to every role, so any other call is for admins without being marked.
[[nodiscard]] bool is_call_permitted(const Principal& principal, const CallBody& body);

/// Returns the id under which the shards know the client that calls itself `claimed_client`. It is equal on
/// all servers, and the holder of another certificate cannot choose a claim that yields it.
[[nodiscard]] ClientId bind_client_id(CertificateSerial serial, ClientId claimed_client);

[[nodiscard]] OpenFileScope get_open_file_scope(const Principal& principal);

/// Returns whether any credentials of the restricted `principal` pass the check `is_permitted` of an inode.
[[nodiscard]] bool can_pass_check(const Principal& principal, const OwnershipGroup& ownership,
                                  absl::FunctionRef<bool(const Credentials&)> is_permitted);
[[nodiscard]] bool can_search(const Principal& principal, const OwnershipGroup& directory);

/// Trusts what `body` asserts about an open file, as far as the verified `handles` prove that access.
void admit_open_handles(const std::vector<SignedHandle>& handles, CallBody& body);

/// Replaces what `body` asserts about its sender with `client`, and with what `principal` may assert.
void restrict_call(const Principal& principal, ClientId client, CallBody& body);

}  // namespace fieldlock
