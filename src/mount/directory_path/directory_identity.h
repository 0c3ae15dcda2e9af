#pragma once

// The files in which a data directory records the namespace that it belongs to.

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <tuple>

#include "common/net/or_error.h"
#include "common/protocol/content_rows.h"

namespace fieldlock::mount {

struct DirectoryIdentity {
  DataDirectoryId data_directory{};
  NamespaceId namespace_id{};
  NamespaceEpoch epoch{};  ///< Zero while the directory is being bound to a new epoch.
  bool operator==(const DirectoryIdentity&) const = default;
};

/// The inode number and the change time of the file that holds an identity.
using IdentityVersion = std::tuple<std::uint64_t, std::int64_t, std::uint32_t>;

struct DirectoryInspection {
  std::optional<DirectoryIdentity> identity;
  /// Without `identity`: the authority certificate by which format version 1 named its cluster.
  std::optional<std::string> version_1_certificate;
  bool has_buckets = false;
};

/// The mounts' user owns this file.
[[nodiscard]] std::filesystem::path get_identity_path(const std::filesystem::path& directory);
/// An absent `directory` counts as an empty one.
[[nodiscard]] OrError<DirectoryInspection> inspect_directory(const std::filesystem::path& directory);
[[nodiscard]] OrError<DirectoryIdentity> read_identity(const std::filesystem::path& directory);
/// Bypasses the caches of a network file system. Returns nothing if the file cannot be examined.
[[nodiscard]] std::optional<IdentityVersion> find_identity_version(int directory_descriptor);

/// Derives it from the inode numbers of `directory` and of the file that holds the identity, and from that
/// file's birth time. A copy has others, and all hosts of a network file system see the same.
[[nodiscard]] OrError<DirectoryFingerprint> read_fingerprint(const std::filesystem::path& directory);

/// Gives the new `path` the owner and group of `model`, as far as the caller may, so that a command of root
/// takes nothing from the mounts' user. With `with_mode`, it also gives it the mode.
void copy_ownership(const std::filesystem::path& model, const std::filesystem::path& path, bool with_mode);

/// Durably creates the empty file `path` in a subdirectory of a data directory, which belongs to the mounts'
/// user.
[[nodiscard]] OrError<> create_marker(const std::filesystem::path& path);

/// Durably records that `directory` is or has been bound to `epoch`.
[[nodiscard]] OrError<> record_former_epoch(const std::filesystem::path& directory, NamespaceEpoch epoch);
[[nodiscard]] OrError<bool> has_former_epoch(const std::filesystem::path& directory, NamespaceEpoch epoch);

/// Creates `directory` if needed, and stores `identity` unless another process has stored one. Returns the
/// stored identity.
[[nodiscard]] OrError<DirectoryIdentity> create_identity(const std::filesystem::path& directory,
                                                         const DirectoryIdentity& identity);
/// Creates `directory` if needed.
[[nodiscard]] OrError<> replace_identity(const std::filesystem::path& directory,
                                         const DirectoryIdentity& identity);

/// Makes the mounts of format version 1, which delete every file of an unknown inode, refuse `directory`.
/// It must have an identity.
[[nodiscard]] OrError<> exclude_version_1_mounts(const std::filesystem::path& directory);

}  // namespace fieldlock::mount
