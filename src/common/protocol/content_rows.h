#pragma once

// The identity of a namespace, and what the servers of release 0.4.1 and earlier have stored about the
// mounts' data directory.

#include <compare>
#include <cstdint>
#include <utility>
#include <vector>

#include "fieldlock/types.h"

namespace fieldlock {

// These are random. Zero means none.

/// Chosen when the root is created. A backup preserves it.
enum class NamespaceId : std::uint64_t {};
/// Chosen when the root is created, and by each restore. An inode number is unique within one epoch.
enum class NamespaceEpoch : std::uint64_t {};
/// Chosen when the mounts' data directory is initialized.
enum class DataDirectoryId : std::uint64_t {};

/// Distinguishes a data directory from its copies, which have the same DataDirectoryId. Zero means none.
enum class DirectoryFingerprint : std::uint64_t {};

/// Returns whether `actual` is of the directory that has `recorded`, or that is zero. The high half is a hash
/// of inode numbers. The low half is a birth time, or 0 on a host that cannot read it.
[[nodiscard]] constexpr bool matches_fingerprint(DirectoryFingerprint recorded, DirectoryFingerprint actual) {
  const auto has_birth_time = [](DirectoryFingerprint fingerprint) {
    return (std::to_underlying(fingerprint) & UINT32_MAX) != 0;
  };
  if (recorded == DirectoryFingerprint{}) return true;
  if (has_birth_time(recorded) && has_birth_time(actual)) return recorded == actual;
  return std::to_underlying(recorded) >> 32U == std::to_underlying(actual) >> 32U;
}

/// Distinguishes a data directory from its block-level clones, which have the same fingerprint. Mounts keep
/// replacing it, first in the directory and then on the servers.
struct DirectoryToken {
  std::uint64_t sequence = 0;  ///< Zero means none.
  std::uint64_t nonce = 0;
  bool is_on_overlay = false;  ///< The directory is on an overlayfs.
  bool operator==(const DirectoryToken&) const = default;
};

/// The value of RowKind::identity.
struct NamespaceIdentity {
  NamespaceId namespace_id{};
  NamespaceEpoch epoch{};
  DataDirectoryId data_directory{};  ///< Set once.
  /// The tree was created by version 0.1, so it may have a data directory that `data_directory` omits.
  bool is_upgraded = false;
  bool is_restored = false;

  [[nodiscard]] bool may_have_data_directory() const {
    return is_upgraded || data_directory != DataDirectoryId{};
  }
  bool operator==(const NamespaceIdentity&) const = default;
};

/// Identified one acquisition of a file's write lock. Zero means none.
enum class WriterId : std::uint64_t {};

/// Where the data directory has the contents of a regular file.
struct ContentState {
  /// Selects the content file, which must exist if SizeGroup::written_size is not 0.
  std::uint64_t generation = 0;
  /// The generations above `generation`, up to this one, were reserved for copies.
  std::uint64_t last_generation = 0;
  WriterId writer{};  ///< A mount that was writing the file when its cluster stopped.
  std::uint64_t copy_checksum = 0;
  /// Any bytes that the content file has beyond the written size are unpublished writes, never truncated
  /// bytes.
  bool is_tail_valid = false;
  bool is_abandoned = false;  ///< A writer has died, and may have left such writes.
  bool is_publication_requested = false;
  bool is_recalled = false;

  [[nodiscard]] bool has_dead_writer() const { return is_abandoned || writer != WriterId{}; }
  bool operator==(const ContentState&) const = default;
};

/// What a freeze needs to publish the writes of a dead mount. It has its default value unless the file has
/// a writer or an abandoned generation.
struct RecoveryState {
  /// The content file's own mtime at the latest acquisition or publication. Any other shows a later write.
  std::int64_t content_mtime_ns = 0;
  /// Unless 0, a truncation of the abandoned generation has ended its valid tail at this offset.
  std::uint64_t tail_end_offset = 0;
  bool is_mtime_set = false;  ///< Since the generation was abandoned, so its writes do not change the mtime.

  /// Returns how many of the first `length` bytes of the content file precede `tail_end_offset`.
  [[nodiscard]] std::uint64_t limit_length(std::uint64_t length) const {
    return tail_end_offset != 0 && tail_end_offset < length ? tail_end_offset : length;
  }
  bool operator==(const RecoveryState&) const = default;
};

/// One file of the data directory.
struct ContentId {
  InodeId inode{};
  std::uint64_t generation = 0;
  auto operator<=>(const ContentId&) const = default;
};

enum class RemovalCause : std::uint8_t {
  unlinked,    ///< The inode is gone.
  superseded,  ///< The inode has a later generation.
  truncated,   ///< Only the file's bytes beyond the written size are freed.
  last = truncated,
};

struct RemovalRow {
  RemovalCause cause = RemovalCause::unlinked;
  std::int64_t ctime_ns = 0;  ///< Of the inode's size group. It distinguishes successive truncations.
  bool operator==(const RemovalRow&) const = default;
};

/// The size group of a file at its removal. Nothing reads it.
struct FinalSize {
  std::uint64_t size = 0;
  std::uint64_t written_size = 0;
  std::int64_t mtime_ns = 0;
  std::uint64_t generation = 0;
  bool is_tail_valid = false;
  RecoveryState recovery;
  bool operator==(const FinalSize&) const = default;
};

}  // namespace fieldlock
