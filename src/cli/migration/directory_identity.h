#pragma once

// The files in which a data directory of release 0.4.1 or earlier records its namespace.

#include <filesystem>
#include <optional>
#include <string>

#include "common/net/or_error.h"
#include "common/protocol/content_rows.h"

namespace fieldlock::cli {

struct DirectoryIdentity {
  DataDirectoryId data_directory{};
  NamespaceId namespace_id{};
  NamespaceEpoch epoch{};
  bool operator==(const DirectoryIdentity&) const = default;
};

struct DirectoryInspection {
  std::optional<DirectoryIdentity> identity;
  /// Its files are the read-only bases of a content store, and the mounts of earlier releases refuse it.
  bool is_frozen = false;
  /// Without `identity`: the authority certificate by which format version 1 named its cluster.
  std::optional<std::string> version_1_certificate;
  bool has_buckets = false;
};

/// An absent `directory` counts as an empty one.
[[nodiscard]] OrError<DirectoryInspection> inspect_directory(const std::filesystem::path& directory);

/// Returns whether `directory` is the copy for which the servers have recorded `fingerprint` and `token`.
[[nodiscard]] OrError<bool> is_recorded_copy(const std::filesystem::path& directory,
                                             DirectoryFingerprint fingerprint, const DirectoryToken& token);

/// Creates `directory` if it is absent.
[[nodiscard]] OrError<> freeze_identity(const std::filesystem::path& directory,
                                        const DirectoryIdentity& identity);

/// Gives the new `path` the owner, the group and the mode of `model`, as far as the caller may.
void copy_ownership(const std::filesystem::path& model, const std::filesystem::path& path);

}  // namespace fieldlock::cli
