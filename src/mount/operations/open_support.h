#pragma once

// Helpers of the requests that open or create a regular file.

#include <fcntl.h>

#include <cstdint>
#include <utility>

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

/// Like Request::call_cluster_async. It counts the call for FileSystem::select_create_client.
template <class Handler>
void call_create_async(const Request& request, Create call, const CallOptions& options, Handler handler) {
  ++request.file_system.pending_create_count;
  request.call_cluster_async(
      std::move(call), options,
      [handler = std::move(handler)](const Request& completed, const Result<InodeReply>& created) mutable {
        --completed.file_system.pending_create_count;
        handler(completed, created);
      });
}

}  // namespace fieldlock::mount
