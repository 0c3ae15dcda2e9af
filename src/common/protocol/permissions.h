#pragma once

// Linux's permission rules. Root has every capability.

#include <cstdint>
#include <string_view>

#include "fieldlock/status.h"
#include "fieldlock/types.h"

namespace fieldlock {

inline constexpr std::uint32_t execute_access = 1;
inline constexpr std::uint32_t write_access = 2;
inline constexpr std::uint32_t read_access = 4;

inline constexpr std::uint16_t setuid_bit = 04000;
inline constexpr std::uint16_t setgid_bit = 02000;
inline constexpr std::uint16_t sticky_bit = 01000;
inline constexpr std::uint16_t group_execute_bit = 00010;
inline constexpr std::uint16_t permission_bits = 07777;

inline bool is_root(const Credentials& credentials) { return credentials.uid == 0; }

inline bool is_owner_or_root(const Credentials& credentials, const OwnershipGroup& ownership) {
  return is_root(credentials) || credentials.uid == ownership.uid;
}

[[nodiscard]] bool is_group_member(const Credentials& credentials, std::uint32_t gid);

/// `access_mask` is a sum of read_access, write_access and execute_access. One entry of an ACL must grant
/// all of it, so two calls do not replace one with the sum.
[[nodiscard]] bool has_access(const Credentials& credentials, FileType type, const OwnershipGroup& ownership,
                              std::uint32_t access_mask);

/// Returns whether the xattr `name` may be read (read_access) or changed (write_access).
[[nodiscard]] Status check_xattr_access(const Credentials& credentials, FileType type,
                                        const OwnershipGroup& ownership, std::string_view name,
                                        std::uint32_t access_mask);

/// Returns whether a new link to an inode is permitted under fs.protected_hardlinks.
[[nodiscard]] bool may_link_protected(const Credentials& credentials, FileType type,
                                      const OwnershipGroup& ownership);

/// Returns whether list_xattr shows `name`.
[[nodiscard]] bool is_xattr_listed(const Credentials& credentials, std::string_view name);

}  // namespace fieldlock
