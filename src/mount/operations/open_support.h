#pragma once

// Helpers of the requests that open or create a regular file.

#include <fcntl.h>

#include <cstdint>

#include "common/protocol/permissions.h"
#include "mount/operations/file_system.h"

namespace fieldlock::mount {

/// Returns the permissions that an open with `flags` needs.
inline std::uint32_t get_access_mask(int flags) {
  constexpr int execute_open_flag = 0x20;  // The kernel's __FMODE_EXEC: execve opens the file.
  if ((flags & execute_open_flag) != 0) return execute_access;
  const int access_mode = flags & O_ACCMODE;
  return (access_mode != O_WRONLY ? read_access : 0) | (access_mode != O_RDONLY ? write_access : 0);
}

/// Throws unless the caller may access `inode`. One that the cluster has erased keeps its last reported mode.
inline void check_file_access(const Request& request, InodeId inode, const CallOptions& options,
                              std::uint32_t access_mask) {
  const Result<AccessReply> reply = request.try_call_cluster(Access{inode, access_mask}, options);
  if (!has_status(reply, Status::stale)) {
    check_result(reply);
    return;
  }
  const auto ownership = request.file_system.nodes.access_node(
      inode, [](const Node& node) { return node.attributes.ownership; });
  if (!has_access(options.credentials, FileType::file, *ownership, access_mask)) throw_errno(EACCES);
}

}  // namespace fieldlock::mount
