#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <string_view>

#include "common/net/or_error.h"

namespace fieldlock {

inline constexpr mode_t private_file_mode = 0600;
inline constexpr mode_t public_file_mode = 0644;

/// Reads a whole file of at most 16 MiB.
[[nodiscard]] OrError<std::string> read_file(const std::filesystem::path& path);

/// Durably and atomically replaces `path`, or the file that it links to. An existing file keeps its owner,
/// group, mode and ACL. A new or world-writable file gets `mode`. The temporary file is never more
/// accessible.
[[nodiscard]] OrError<> replace_file(const std::filesystem::path& path, std::string_view contents,
                                     mode_t mode);

/// Creates an empty file that only its owner can open. Fails if `path` exists.
[[nodiscard]] OrError<> create_private_file(const std::filesystem::path& path);

/// Durably and atomically moves the file `source` to `destination`, unless that exists.
[[nodiscard]] OrError<> publish_file(const std::filesystem::path& source,
                                     const std::filesystem::path& destination);

/// Creates `directory` and its missing ancestors, durably.
[[nodiscard]] OrError<> create_directory_tree(const std::filesystem::path& directory);

/// Makes the existence of `path` durable.
[[nodiscard]] OrError<> sync_parent_directory(const std::filesystem::path& path);

/// Returns false also if `path` cannot be examined.
[[nodiscard]] bool is_present(const std::filesystem::path& path);

/// Returns "cannot ACTION PATH: REASON", with the reason of errno.
[[nodiscard]] std::unexpected<std::string> make_file_failure(std::string_view action,
                                                             const std::filesystem::path& path);

}  // namespace fieldlock
