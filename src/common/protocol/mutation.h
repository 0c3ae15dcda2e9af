#pragma once

// Mutations as the library sends them: paths are already resolved to inodes and (directory, name) pairs.

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/base/ids.h"
#include "common/protocol/content_rows.h"
#include "common/protocol/extents.h"
#include "fieldlock/file_lock_types.h"
#include "fieldlock/status.h"
#include "fieldlock/types.h"

namespace fieldlock {

/// The name `name` in the directory `inode`, or `inode` itself if `name` is empty.
struct Target {
  InodeId inode{};
  std::string name;
  bool operator==(const Target&) const = default;
};

// The target of these operations is a name.

struct CreateOperation {
  std::uint16_t mode = 0;
  FileType type = FileType::file;
  std::uint64_t device_number = 0;
  FileCreation file_creation = FileCreation::plain;
  std::uint16_t umask = 0;
  std::uint64_t source_tag = 0;
};
struct MkdirOperation {
  std::uint16_t mode = 0;
  std::uint32_t fragment_count = 0;
  std::uint32_t server_count = 0;
  std::uint16_t umask = 0;
  std::uint64_t source_tag = 0;
};
struct SymlinkOperation {
  std::string link_target;
  std::uint64_t source_tag = 0;
};
/// See PublishFile. The authority computes the checksums of `bytes`, because they depend on the new inode.
struct PublishOperation {
  std::string bytes;
  std::uint64_t size = 0;  ///< At least the length of `bytes`.
  std::uint16_t mode = 0;
  bool no_replace = false;
  std::optional<std::uint32_t> uid;
  std::optional<std::uint32_t> gid;
  std::optional<std::int64_t> mtime_ns;
  std::vector<Xattr> xattrs;
  std::uint64_t source_tag = 0;
};
/// The target is the new name.
struct LinkOperation {
  InodeId inode{};
  bool is_protected = false;  ///< Set by the session server. The rule of fs.protected_hardlinks applies.
  bool should_replace = false;
};
struct UnlinkOperation {
  std::optional<UnlinkCondition> condition;
};
struct RmdirOperation {
  InodeId expected_inode{};
};
/// The target is the old name.
struct RenameOperation {
  Target destination;
  bool no_replace = false;
  bool must_be_directory = false;  ///< One of the paths ended with a slash.
  RecallPolicy recall_policy = RecallPolicy::wait;
  bool should_exchange = false;
  /// In an exchange, the new path ended with a slash. `must_be_directory` is then about the old path only.
  bool must_replace_directory = false;
  InodeId expected_target{};
};

// The target of these operations is an inode or a name. A name saves the lookup when it is bound to a
// non-symlink on the same shard; otherwise the reply is MutationOutcome::redirected.

struct ChmodOperation {
  std::uint16_t mode = 0;
};
struct SetAclOperation {
  Acl acl;
  AclKind kind = AclKind::access;
};
struct ChownOperation {
  std::optional<std::uint32_t> uid;
  std::optional<std::uint32_t> gid;
};
/// The files for which is_open_for_writing replaces the permission check: those whose owner the sender may
/// be.
enum class OpenFileScope : std::uint8_t { all_files, non_root_files, own_files, last = own_files };
inline bool is_in_scope(OpenFileScope scope, const Credentials& credentials,
                        const OwnershipGroup& ownership) {
  return scope == OpenFileScope::all_files || ownership.uid == credentials.uid ||
         (scope == OpenFileScope::non_root_files && ownership.uid != 0);
}
struct SetSizeOperation {
  std::uint64_t size = 0;
  bool is_open_for_writing = false;
  OpenFileScope open_file_scope = OpenFileScope::all_files;  ///< Set by the session server.
  std::optional<std::int64_t> recovered_mtime_ns;
};
struct SetTimesOperation {
  TimeUpdate atime;
  TimeUpdate mtime;
};
struct SetXattrOperation {
  Xattr xattr;
  XattrCondition condition = XattrCondition::any;
};
struct RemoveXattrOperation {
  std::string name;
};
struct FinishImportOperation {
  std::uint64_t source_tag = 0;
  ImportedAttributes attributes;
};
/// Some of a client's holds on one inode: those with `tokens`, or with `is_complement` all others.
struct HoldSelection {
  bool is_complement = true;
  std::vector<FencingToken> tokens;
};
/// Adds a hold on `groups` under a new token. Groups that the type lacks are ignored.
struct LockOperation {
  Groups groups = Groups::none;
  bool is_exclusive = true;
  HoldSelection replaced_holds;  ///< They lose `groups`.
};
/// Succeeds also where the client holds nothing.
struct UnlockOperation {
  Groups groups = Groups::none;
  HoldSelection released_holds;  ///< They lose `groups`.
  /// A complement omits the holds that the mutations with these sequences acquired, and those of later
  /// mutations than this one.
  std::vector<std::uint64_t> kept_sequences;
};

// The steps of a ContentOperation. Each is idempotent even under another sequence. Its result's `token` is
// the number that its comment names.

/// Recalls another client's write lease, and gives it to this one. It needs write permission. Yields the
/// generation. If that follows the client's previous one, nobody else has changed the file in between.
/// A lease that the client still holds ends, so only the result of its latest attempt counts.
struct AcquireLease {
  bool is_open = false;  ///< The caller checked write permission when it opened the file.
};

/// One atomic change by the holder of the write lease, which is its permission. Yields the content version.
///
/// Once sent, it never changes. A lease has one in flight. Any error but Status::retry and Status::unknown
/// ends the lease, and means that no copy applies. Status::lock_lost: it had ended before.
struct Publication {
  std::uint64_t generation = 0;
  std::uint64_t number = 0;  ///< Each generation starts with 1.
  /// Truncates or extends the file. It excludes holes, blocks and a payload.
  std::optional<std::uint64_t> new_size;
  // These apply in this order, and a later range replaces an earlier one. No range is empty. Pieces extend
  // the file, and holes do not.
  std::vector<FileRange> holes;
  std::vector<PublishedBlock> blocks;  ///< Their PUTs have succeeded.
  std::vector<FileRange> payload_pieces;
  std::string payload;  ///< The concatenation of these pieces, each as append_piece encodes it.
  std::optional<std::int64_t> mtime_ns;  ///< Of the last write. Without it, no time changes.
  /// Clears setuid and setgid as a write by the caller does. For any caller but the owner, a change does
  /// anyway.
  bool clears_privileges = false;
  bool should_release = false;
  /// A refusal for lack of space or quota does not end the lease. The client will repeat it with the same
  /// changes.
  bool can_wait_for_space = false;

  [[nodiscard]] bool has_ranges() const {
    return !holes.empty() || !blocks.empty() || !payload_pieces.empty();
  }
};

[[nodiscard]] constexpr bool is_lack_of_space(Status status) {
  return status == Status::no_space || status == Status::quota_exceeded;
}

/// Ends the client's lease with `generation`, if it still lasts, and so bars all copies of its publications.
/// Yields the number of its last committed publication, or 0 if there is none or a later lease has published.
struct ReleaseLease {
  std::uint64_t generation = 0;
};

/// A read advances an atime only if that is older than this.
inline constexpr std::int64_t atime_granularity_ns = std::int64_t{86'400} * 1'000'000'000;

/// Sets an outdated atime to the current time, and changes no ctime. It needs read or execute permission, and
/// no lease. Yields 0.
struct RecordAccess {
  /// Of the size group at the read, so that a late step does not undo a later set_times. 0: any.
  std::int64_t ctime_ns = 0;
};

using ContentStep = std::variant<AcquireLease, Publication, ReleaseLease, RecordAccess>;

/// Returns whether `step` uses a write lease that its client has acquired.
[[nodiscard]] inline bool is_holder_step(const ContentStep& step) {
  return std::holds_alternative<Publication>(step) || std::holds_alternative<ReleaseLease>(step);
}

/// The target is an inode. docs/design/contents.md describes the protocol.
struct ContentOperation {
  ContentStep step;
  OpenFileScope open_file_scope = OpenFileScope::all_files;  ///< Set by the session server.
};

using Operation =
    std::variant<CreateOperation, MkdirOperation, SymlinkOperation, LinkOperation, UnlinkOperation,
                 RmdirOperation, RenameOperation, ChmodOperation, ChownOperation, SetSizeOperation,
                 SetTimesOperation, SetXattrOperation, RemoveXattrOperation, LockOperation, UnlockOperation,
                 ContentOperation, SetAclOperation, FinishImportOperation, PublishOperation>;

/// Returns whether a success of `operation` yields a new inode.
inline bool is_creation(const Operation& operation) {
  return std::holds_alternative<CreateOperation>(operation) ||
         std::holds_alternative<PublishOperation>(operation) ||
         std::holds_alternative<MkdirOperation>(operation) ||
         std::holds_alternative<SymlinkOperation>(operation);
}

/// An explicit lock that the client believes it holds. A write to one of `groups` fails with lock_lost unless
/// the lock is still held under `token`.
struct Fence {
  InodeId inode{};
  Groups groups = Groups::none;
  FencingToken token{};
};

/// The sequence numbers with begin <= sequence < end.
struct SequenceRange {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
  bool operator==(const SequenceRange&) const = default;
};
inline constexpr std::size_t max_retained_range_count = 128;

/// Tells the shards what the client's next Mutation would, when it sends none.
struct ResultRelease {
  std::uint64_t sequence_floor = 0;
  std::vector<SequenceRange> retained_sequences;
  bool is_final = false;  ///< The session ends, and each mutation that it sent was answered.
};

/// The shard that owns `target` decides the mutation.
struct Mutation {
  ClientId client{};
  std::uint64_t sequence = 0;        ///< Starts at 1.
  std::uint64_t sequence_floor = 0;  ///< Below it, the client needs only `retained_sequences`.
  std::uint32_t epoch = 0;           ///< The server's request epoch at the first send; resends keep it.
  bool is_resent = false;            ///< An earlier copy may have reached an authority.
  Credentials credentials;
  std::vector<Fence> fences;  ///< The session's explicit locks when the call began.
  Target target;
  Operation operation;
  std::vector<SequenceRange> retained_sequences;  ///< Ascending and disjoint.
  std::vector<LockFence> lock_fences;             ///< It fails with Status::no_locks if one has lost a lock.
  bool requests_grants = false;                   ///< See MutationGrants.
};

enum class MutationOutcome : std::uint8_t {
  /// `status` is the final answer. Status::stale: an addressed inode or directory no longer exists.
  decided,
  /// Nothing happened and nothing will. The name is bound to `inode`; address that under a new sequence.
  redirected,
  /// This copy did nothing, because of overload. It says nothing about other copies.
  refused,
  /// This copy did nothing. The shard no longer keeps results of this epoch or sequence.
  expired,
  /// Like `expired`, for a resent copy: nobody can tell any more whether another copy applied.
  unknown,
  last = unknown,
};

struct MutationResult {
  MutationOutcome outcome = MutationOutcome::decided;
  Status status = Status::ok;
  InodeId inode{};  ///< The inode that was created, locked, unlocked or redirected to.
  FileType type = FileType::file;
  FencingToken token{};  ///< Of a LockOperation. With Status::lock_lost: of a lost lock on `inode`.
  bool operator==(const MutationResult&) const = default;
};

}  // namespace fieldlock
