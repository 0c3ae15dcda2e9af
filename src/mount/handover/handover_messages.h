#pragma once

// The messages between the process that serves a mount and its successor, in their order. They have a
// protocol version. docs/design/mount-replacement.md describes the exchange, and the rules for changing these
// types.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "client/saved_session.h"
#include "common/base/principal.h"
#include "mount/inode_cache/saved_tables.h"
#include "mount/operations/saved_handles.h"
#include "mount/store_path/saved_store.h"

namespace fieldlock::mount {

/// From the predecessor. It never changes.
struct HandoverGreeting {
  std::string refusal;  ///< Empty if the peer may take over.
  std::uint32_t min_version = 0;
  std::uint32_t max_version = 0;
};

/// From the successor: the version of the following messages. It never changes.
struct HandoverVersion {
  std::uint32_t version = 0;
};

/// What must be the same in each process of a mount.
struct ProcessIdentity {
  CertificateSerial certificate{};
  NamespaceEpoch epoch{};
  std::uint64_t pid_namespace = 0;
  std::uint64_t user_namespace = 0;
  std::string init_reply;  ///< To FUSE_INIT.
};

/// From the predecessor, with the descriptors of /dev/fuse and of the metrics' listening socket, if it has
/// one.
struct MountDescription {
  std::string mount_point;
  std::uint64_t device = 0;
  std::string subdirectory;
  InodeId root{};
  bool is_read_only = false;
  std::string init_request;
  std::string notify_socket;    ///< Empty without a service manager.
  std::string metrics_address;  ///< Empty without metrics.
  ProcessIdentity identity;
};

/// From the successor, once it lacks only the state.
struct HandoverRequest {
  Duration max_pause{};
  Duration timeout{};  ///< For all attempts to pause.
};

struct SavedDirectoryHandle {
  std::uint64_t number = 0;  ///< The kernel's `fh`.
  SavedDirectoryStream stream;
};

struct SavedMount {
  client::SavedSession main_session;
  client::SavedSession lock_session;
  std::vector<client::SavedSignatures> signatures;
  SavedNodeTable nodes;
  std::vector<SavedDirectory> directories;
  std::vector<SavedFileNames> file_names;
  std::vector<SavedAlias> aliases;
  std::vector<SavedRenameSource> rename_sources;
  std::vector<SavedThreadInode> pending_unlinks;
  std::vector<SavedThreadInode> moved_directories;
  std::vector<pid_t> repeating_thread_ids;  ///< The kernel has used its one retry for their renames.
  std::uint32_t next_placeholder_index = 0;
  bool has_seen_xattrs = false;
  std::vector<SavedDirectoryHandle> directory_handles;
  std::vector<SavedOwner> lock_owners;
  SavedStore store;
  std::vector<std::string> requests;  ///< Those that were read from /dev/fuse, and have no reply.
};

/// From the predecessor. The successor takes over by sending an empty message.
struct HandoverState {
  std::string failure;  ///< Empty if `mount` is set.
  SavedMount mount;
};

}  // namespace fieldlock::mount
