#pragma once

// What another process with the same certificate needs to continue a session.
// docs/design/mount-replacement.md has the rules for changing these types.

#include <cstdint>
#include <vector>

#include "common/protocol/file_lock_calls.h"

namespace fieldlock::client {

/// The successor skips this many sequence numbers, which its predecessor may use until it learns of it.
inline constexpr std::uint64_t skipped_sequence_count = std::uint64_t{1} << 20U;

struct SavedLockOwner {
  LockedFile file;
  std::uint64_t owner = 0;
  std::uint32_t pid = 0;
  LockRanges ranges;
  bool is_closed = false;  ///< See LockLease::record_close.
};

struct SavedLockLease {
  ShardId shard{};
  LockLeaseId id{};
  std::uint64_t last_sequence = 0;
  TimePoint expiry_time;
  TimePoint renewal_time;
  std::vector<SavedLockOwner> holds;
  std::vector<SavedLockOwner> lost_holds;
};

/// A repetition of this wait keeps its position in the queue.
struct SavedLockWait {
  LockedFile file;
  std::uint64_t owner = 0;
  FileLockMode mode = FileLockMode::exclusive;
  std::uint64_t start = 0;
  std::uint64_t length = 0;
  TimePoint start_time;
};

struct SavedFileLocks {
  std::vector<SavedLockLease> leases;
  std::vector<SavedLockWait> waits;
};

struct SavedSignatures {
  InodeId inode{};
  std::vector<std::uint64_t> macs;
};

/// It has no grants, no explicit locks, and only file locks with FileLock::is_open.
struct SavedSession {
  ClientId client{};
  std::uint64_t last_sequence = 0;
  SavedFileLocks file_locks;
};

}  // namespace fieldlock::client
