#pragma once

// Reports that combine the knowledge of all servers.

#include <string>
#include <vector>

#include "server/maintenance/inspection/peer_broadcast.h"

namespace fieldlock {

/// Adds what one server or loop knows of a lock to `report`.
void merge_report(LockReport& report, const LockReport& share);

/// Returns one report for each key.
Task<std::vector<LockReport>> query_locks(PeerBroadcast& broadcast, std::vector<GrantKey> keys);

enum class PathKind : std::uint8_t {
  directory,  ///< An inode that is no directory stands for its parent.
  inode,      ///< Such an inode, which does not store its name, is "DIRECTORY/inode:NUMBER".
};

/// Returns one path for each inode. A path whose top is not known starts with "inode:NUMBER".
Task<std::vector<std::string>> query_paths(PeerBroadcast& broadcast, std::vector<InodeId> inodes,
                                           PathKind kind);

}  // namespace fieldlock
