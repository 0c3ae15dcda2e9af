#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "fieldlock/monitoring.h"
#include "fieldlock/types.h"

namespace fieldlock {

/// The disjoint ranges that one owner can hold in one file.
inline constexpr std::size_t max_file_lock_range_count = 4096;

/// As in Linux, locks of different kinds never conflict.
enum class FileLockKind : std::uint8_t {
  range,  ///< The locks of fcntl and lockf.
  flock,  ///< It covers the whole file. An upgrade first releases the shared lock.
  last = flock,
};

/// In ascending strength.
enum class FileLockMode : std::uint8_t { unlocked, shared, exclusive, last = exclusive };

/// An advisory lock on a regular file.
struct FileLock {
  InodeId inode{};
  FileLockMode mode = FileLockMode::exclusive;
  std::uint64_t start = 0;
  std::uint64_t length = 0;  ///< 0: every offset from `start` on.
  FileLockKind kind = FileLockKind::range;
  /// Chosen by the caller. Locks conflict unless they have the same session and owner.
  std::uint64_t owner = 0;
  std::uint32_t pid = 0;  ///< For reports. 0: the session's process.
  /// The caller checked permission when it opened the file, which may have been removed since. Such a lock
  /// fences only the calls that carry its LockFence. Any other lock fences all mutations of its session.
  bool is_open = false;
};

/// The distinct fences of one mutation.
inline constexpr std::size_t max_lock_fence_count = 1024;

/// Identifies the lock lease under which a session holds its file locks on one shard. The servers refuse a
/// mutation that carries it once that lease has lost a lock. An unlock leaves the fence valid.
struct LockFence {
  std::uint32_t shard = 0;
  std::uint64_t lease = 0;
  auto operator<=>(const LockFence&) const = default;
};

/// One range that is held or awaited.
struct FileLockEntry {
  FileLock lock;
  ClientDescription client;
  std::uint64_t wait_ms = 0;  ///< Of a waiter.
};

/// Each list has at most 1,000 entries. The counts include the omitted ones.
struct FileLockReport {
  std::vector<FileLockEntry> holders;
  std::vector<FileLockEntry> waiters;  ///< For each kind, the oldest first.
  std::uint64_t holder_count = 0;
  std::uint64_t waiter_count = 0;
};

}  // namespace fieldlock
