#pragma once

// The values that the generator writes. Each encodes a version, so that a read identifies its write.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "bench/inode_versions.h"
#include "fieldlock/types.h"

namespace fieldlock::bench {

/// chown assigns uids above this one. Actors use lower ones.
inline constexpr std::uint32_t first_versioned_uid = 1'000'000;
inline constexpr std::string_view versioned_xattr_name = "user.pipeline.revision";
/// For fields whose value holds the whole version.
inline constexpr std::uint64_t no_version_modulus = std::uint64_t{1} << 32U;

struct Owner {
  std::uint32_t uid = 0;
  std::uint32_t gid = 0;
};

/// A file's owner always may read and write. A directory belongs to root, and others always have full access.
std::uint32_t encode_mode(FileType type, std::uint32_t version);

/// Checks that `observed` has all of the `requested` groups that apply, so that no other check is skipped.
Violation check_groups(const Attributes& observed, Groups requested);

Violation check_ownership(const InodeVersions& versions, const VersionFloors& floors, FileType type,
                          Owner creator, const OwnershipGroup& observed);

/// `observed` is empty if the attribute was absent.
Violation check_xattr(const InodeVersions& versions, const VersionFloors& floors,
                      std::optional<std::string_view> observed);

}  // namespace fieldlock::bench
