#pragma once

// The call with which an admin reads the identity of the namespace, and records its data directory.

#include "common/protocol/content_rows.h"
#include "fieldlock/status.h"

namespace fieldlock {

/// Answers every call of a session that requires another epoch than the namespace has.
inline constexpr Status wrong_epoch_status = Status::access_denied;

struct IdentityResult {
  Status status = Status::ok;
  NamespaceIdentity identity;
  DirectoryFingerprint fingerprint{};  ///< Of the copy of the data directory that the mounts have used.
  DirectoryToken token;
};

/// Records `data_directory` if the namespace has `epoch` and no data directory. No namespace has the epoch 0.
struct IdentityCall {
  using Result = IdentityResult;
  NamespaceEpoch epoch{};
  DataDirectoryId data_directory{};
};

}  // namespace fieldlock
