#pragma once

// What the servers store about the mounts' data directory.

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

/// One file of the data directory.
struct ContentId {
  InodeId inode{};
  std::uint64_t generation = 0;
  auto operator<=>(const ContentId&) const = default;
};

enum class RemovalCause : std::uint8_t {
  unlinked,    ///< The inode is gone. The file is deleted after its retention.
  superseded,  ///< The inode has a later generation. The file is deleted at once.
  truncated,   ///< Only the file's bytes beyond the written size are freed.
  last = truncated,
};

struct RemovalRow {
  RemovalCause cause = RemovalCause::unlinked;
  std::int64_t ctime_ns = 0;  ///< Of the inode's size group. It distinguishes successive truncations.
  bool operator==(const RemovalRow&) const = default;
};

/// The size group of a file at its removal. Mounts that still use the file continue with it.
struct FinalSize {
  std::uint64_t size = 0;
  std::uint64_t written_size = 0;
  std::int64_t mtime_ns = 0;
  std::uint64_t generation = 0;
  bool is_tail_valid = false;
  RecoveryState recovery;
  bool operator==(const FinalSize&) const = default;
};

/// The xattrs of a file at its removal, and the ownership that protects them.
struct FinalXattrs {
  OwnershipGroup ownership;
  std::vector<Xattr> xattrs;
};

}  // namespace fieldlock
