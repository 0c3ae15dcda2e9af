#pragma once

// The calls of file locks, which a session server forwards to one shard. Each is idempotent.
// docs/reference/file-locks.md describes the protocol.

#include <compare>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <variant>
#include <vector>

#include "common/base/clock.h"
#include "common/base/principal.h"
#include "common/protocol/lock_ranges.h"
#include "common/protocol/mutation.h"

namespace fieldlock {

/// Bounds each list of a batch, and FileLockResult::blocking_waits.
inline constexpr std::size_t max_file_lock_batch_size = 256;

/// Identifies the lease under which one client holds all its file locks of one shard. Zero means none.
enum class LockLeaseId : std::uint64_t {};

/// Only the locks of one LockedFile can conflict.
struct LockedFile {
  InodeId inode{};
  FileLockKind kind = FileLockKind::range;
  auto operator<=>(const LockedFile&) const = default;
};

/// The inputs of a permission check.
struct FileAccess {
  Credentials credentials;
  bool is_open = false;
  // The session server sets these.
  OpenFileScope open_file_scope = OpenFileScope::all_files;
  bool is_reachable = true;  ///< The certificate may search the file's ancestors.
};

/// Replaces all ranges of one owner, or changes nothing.
struct FileLockChange {
  LockedFile file;
  std::uint64_t owner = 0;
  std::uint32_t pid = 0;
  LockRanges ranges;
  std::optional<FileAccess> access;  ///< Not needed for a release.
  /// Unless it is 0, a conflict queues the change under this id, and a later change claims its turn.
  std::uint64_t wait_id = 0;
  Duration wait_duration{};      ///< So far. It restores the order of a queue after a change of leader.
  bool is_last_attempt = false;  ///< A conflict ends the wait instead of queueing the change.
};

/// A waiting call of an owner that may hold locks in other files.
struct FileLockWait {
  std::int64_t start_time_ns = 0;  ///< By the client's wall clock. It only selects the victim of a deadlock.
  ShardId shard{};
  ClientId client{};  ///< Zero for the client that sends or receives the message.
  std::uint64_t wait_id = 0;
  std::uint64_t owner = 0;
  auto operator<=>(const FileLockWait&) const = default;
};

/// Renews the lease, and applies `changes` in order. A client has one batch in flight for each shard.
struct FileLockBatch {
  LockLeaseId lease{};         ///< Without one, the batch starts a lease, which replaces any earlier one.
  std::uint64_t sequence = 0;  ///< Ascends over all leases of the client.
  std::vector<FileLockChange> changes;
  std::vector<std::uint64_t> cancelled_wait_ids;
  ClientProcess process;            ///< Set at the start of a lease.
  std::vector<FileLockWait> waits;  ///< Replaces those of earlier batches.
};

/// Answered with Status::ok when the change should be sent again, or with Status::busy after a while.
struct FileLockPoll {
  std::uint64_t wait_id = 0;
};

/// See FileLocks::announce_release_async.
struct FileLockReleaseNotice {
  LockedFile file;
  std::uint64_t owner = 0;
};

/// Reports a holder that conflicts with `range`. Without a range, it reports the locks of all kinds.
struct FileLockQuery {
  LockedFile file;
  std::uint64_t owner = 0;
  std::optional<LockRange> range;
  FileAccess access;
};

/// Reports the waits of the owners whose locks block a queued wait. Status::not_found: it is not blocked.
struct FileLockWaitQuery {
  ClientId client{};  ///< As in FileLockWait.
  std::uint64_t wait_id = 0;
  bool needs_confirmation = false;  ///< The wait counts only if its client repeats it after this query.
};

struct FileLockOutcome {
  Status status = Status::ok;
  bool is_release_expected = false;  ///< The conflicting holder has sent a FileLockReleaseNotice.
};

struct FileLockResult {
  Status status = Status::ok;  ///< Status::lock_lost: the lease has ended, and the batch did not apply.
  LockLeaseId lease{};
  Duration lease_duration{};
  std::vector<FileLockOutcome> outcomes;  ///< One for each change, or one for a query.
  FileLockReport report;
  std::vector<FileLockWait> blocking_waits;
  /// With Status::lock_lost. If it is false, an earlier copy of the batch may have released the last locks.
  bool has_lost_locks = false;
};

struct FileLockCall {
  using Result = FileLockResult;
  ShardId shard{};  ///< The home of every inode in `request`.
  std::variant<FileLockBatch, FileLockPoll, FileLockReleaseNotice, FileLockQuery, FileLockWaitQuery> request;
  // The session server sets these.
  ClientId client{};
  CertificateSerial certificate{};
};

/// How long a FileLockReleaseNotice lasts.
inline constexpr Duration release_notice_duration = 500ms;

}  // namespace fieldlock
