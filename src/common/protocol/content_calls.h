#pragma once

// The calls that keep the mounts' data directory consistent with the namespace. Each is idempotent.
// docs/guide/data-directory.md describes the protocol.

#include <cstddef>
#include <cstdint>
#include <optional>
#include <variant>
#include <vector>

#include "common/base/clock.h"
#include "common/base/ids.h"
#include "common/protocol/content_rows.h"
#include "fieldlock/status.h"

namespace fieldlock {

/// Bounds the `items` of one request.
inline constexpr std::size_t max_content_item_count = 4096;
/// The retention of a removed inode's contents lasts this many passes over its shard's removal records.
inline constexpr int retention_pass_count = 10;

/// Answers every call of a session that requires another epoch than the namespace has.
inline constexpr Status wrong_epoch_status = Status::access_denied;
/// Answers a set_size from a copy of the data directory that a ShardFence excludes.
inline constexpr Status wrong_copy_status = Status::busy;

struct NamespaceDescription {
  NamespaceIdentity identity;
  std::uint32_t shard_count = 0;
  Duration content_retention{};
  Duration lease_duration{};
  DirectoryFingerprint fingerprint{};  ///< Of the one copy of the data directory that may be used.
  DirectoryToken token;
};

struct IdentityRead {
  using Reply = NamespaceDescription;
};

/// Records `data_directory` if the namespace has `epoch` and no data directory. If it then has that one,
/// records `fingerprint` unless it has one.
struct DirectoryBinding {
  using Reply = NamespaceDescription;
  NamespaceEpoch epoch{};
  DataDirectoryId data_directory{};
  DirectoryFingerprint fingerprint{};
  bool should_replace_fingerprint = false;  ///< It needs an admin certificate.
};

/// Records `token` if the namespace has `expected_token`. A single user's certificate cannot send it.
struct TokenReplacement {
  using Reply = NamespaceDescription;
  DirectoryToken expected_token;
  DirectoryToken token;
};

/// Makes `shard` refuse each set_size that has another fingerprint. It needs an admin certificate.
struct ShardFence {
  using Reply = std::monostate;
  ShardId shard{};
  DirectoryFingerprint fingerprint{};
};

/// Restarts the retention of those inodes among `items` that are removed.
struct OpenFileReport {
  using Reply = std::vector<InodeId>;  ///< Those whose retention has restarted, in any order.
  std::vector<InodeId> items;
};

/// What the namespace says about one file of the data directory.
struct ContentUsage {
  enum class Kind : std::uint8_t {
    current,  ///< It is its inode's generation, or is reserved for a copy.
    removed,  ///< A removal record names it.
    future,   ///< Its inode exists, and a writer may start to use this generation.
    unknown,  ///< Nothing refers to it, and nothing will.
    last = unknown,
  };
  ContentId content;
  Kind kind = Kind::unknown;
  std::uint64_t written_size = 0;  ///< The count of its bytes that reads use.
};

struct ContentUsageRead {
  using Reply = std::vector<ContentUsage>;  ///< In any order.
  std::vector<ContentId> items;
};

struct RemovalRecord {
  ContentId content;
  RemovalRow row;
};

/// The bytes of `content` from `valid_length` on, if it has any, were truncated before its inode's removal.
struct FinalLength {
  ContentId content;
  std::uint64_t valid_length = 0;
};

struct RemovalPage {
  bool is_refused = false;                 ///< The shard's previous pass is running, or too recent.
  std::vector<RemovalRecord> due_records;  ///< The caller may act on these.
  std::optional<ContentId> last_content;   ///< Absent at the end of the pass.
  std::vector<FinalLength> final_lengths;  ///< For some of `due_records`.
};

/// Reads a page of a shard's removal records.
struct RemovalScan {
  using Reply = RemovalPage;
  ShardId shard{};
  std::optional<ContentId> last_content;  ///< Of the previous page. Without it, a pass starts.
};

/// Erases the due records `items`, which the caller has acted on, unless they have been replaced.
struct RemovalErasure {
  using Reply = std::monostate;
  std::vector<RemovalRecord> items;
};

/// Reads the final size of a removed file.
struct RemovalRead {
  /// Absent if the file had no contents, if they are deleted, or if release 0.2 or earlier removed it.
  using Reply = std::optional<FinalSize>;
  InodeId inode{};
  std::uint64_t expected_generation = 0;  ///< If it is the final one, the authority needs no scan.
};

/// Reads the xattrs of a removed file. Values that the certificate cannot read are empty.
struct FinalXattrsRead {
  using Reply = std::optional<FinalXattrs>;  ///< Absent if it has never had xattrs, or has no removal record.
  InodeId inode{};
};

struct ContentResult {
  Status status = Status::ok;
  std::variant<std::monostate, NamespaceDescription, std::vector<ContentUsage>, RemovalPage,
               std::vector<InodeId>, std::optional<FinalSize>, std::optional<FinalXattrs>>
      reply;
};

/// The session server divides the `items` of a request among the home shards of their inodes.
struct ContentCall {
  using Result = ContentResult;
  std::variant<IdentityRead, DirectoryBinding, OpenFileReport, ContentUsageRead, RemovalScan, RemovalErasure,
               RemovalRead, TokenReplacement, ShardFence, FinalXattrsRead>
      request;
};

}  // namespace fieldlock
