#pragma once

// Compares an inode that a resumed import finds with its source, so that the import undoes no change of a
// user.

#include <sys/stat.h>

#include <cstdint>
#include <filesystem>
#include <span>

#include "fieldlock/types.h"

namespace fieldlock::cli {

/// The mode with which an import creates the copy of `source`. Only the caller can enter such a directory.
[[nodiscard]] std::uint32_t get_initial_mode(const struct stat& source);

/// Returns whether the non-directory `existing` has the size of `source`, and no mount has written it.
[[nodiscard]] bool has_source_size(const struct stat& source, const Attributes& existing);
[[nodiscard]] bool has_source_mtime(const struct stat& source, const Attributes& existing);
[[nodiscard]] bool has_source_ownership(const struct stat& source, const OwnershipGroup& existing);

/// Returns whether the non-directory `existing` is as its creation, or the setting of its size, left it.
[[nodiscard]] bool has_initial_times(const struct stat& source, const Attributes& existing);

/// Returns whether the calls of an import by one of `importer_uids` can have left `existing`.
[[nodiscard]] bool is_intermediate_ownership(const struct stat& source, const OwnershipGroup& existing,
                                             std::span<const std::uint32_t> importer_uids);

/// Identifies the source of an imported file, which keeps it in RecoveryState::content_mtime_ns until its
/// first writer. It is never 0. One half is a hash of `path`, and holds in a resume of a subtree. The other
/// is a hash of the path below `source_root` and of `root_inode`, the copy of that, and holds after a move of
/// the source.
[[nodiscard]] std::int64_t make_source_tag(const std::filesystem::path& path,
                                           const std::filesystem::path& source_root, InodeId root_inode);
/// For a `source` with several names, of which a resumed subtree may lack the first. Replaces the hash of the
/// whole path in `path_tag` with one of the device and inode numbers.
[[nodiscard]] std::int64_t make_linked_source_tag(std::int64_t path_tag, const struct stat& source);
[[nodiscard]] bool matches_source_tag(std::int64_t recorded_tag, std::int64_t tag);

/// For an inode without a source tag. Returns whether a name of `existing` is known to have changed since its
/// import, so that it may have another source.
[[nodiscard]] bool is_renamed(const struct stat& source, const Attributes& existing);
[[nodiscard]] bool is_renamed_directory(const Attributes& existing);
/// Returns whether reads of `existing` fail unless the data directory has its first generation.
[[nodiscard]] bool needs_imported_contents(const Attributes& existing);

}  // namespace fieldlock::cli
