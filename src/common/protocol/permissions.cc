#include "common/protocol/permissions.h"

#include <algorithm>

namespace fieldlock {
namespace {

/// For a caller other than the owner. Returns nothing if no entry of the group class applies to it.
std::optional<bool> check_group_class(const Credentials& credentials, const OwnershipGroup& ownership,
                                      std::uint32_t access_mask) {
  const std::uint32_t acl_mask = (unsigned{ownership.mode} >> 3U) & 7U;
  std::optional<bool> is_permitted;
  // The users precede the groups.
  for (const AclEntry& entry : ownership.extension->group_class_entries) {
    const bool has_permissions = (entry.permissions & acl_mask & access_mask) == access_mask;
    if (entry.tag == AclTag::user) {
      if (entry.id == credentials.uid) return has_permissions;
    } else if (is_group_member(credentials, entry.tag == AclTag::group ? entry.id : ownership.gid)) {
      if (has_permissions) return true;
      is_permitted = false;
    }
  }
  return is_permitted;
}

}  // namespace

bool is_group_member(const Credentials& credentials, std::uint32_t gid) {
  return credentials.gid == gid || std::ranges::count(credentials.supplementary_gids, gid) != 0;
}

bool has_access(const Credentials& credentials, FileType type, const OwnershipGroup& ownership,
                std::uint32_t access_mask) {
  const std::uint32_t mode = ownership.mode;
  if (is_root(credentials)) {
    return (access_mask & execute_access) == 0 || type == FileType::directory || (mode & 0111U) != 0;
  }
  unsigned shift = 0;
  if (credentials.uid == ownership.uid) {
    shift = 6;
  } else if (ownership.has_acl(AclKind::access) && (mode & 070U) != 0) {
    // Linux skips an ACL whose mask is empty.
    if (const auto is_permitted = check_group_class(credentials, ownership, access_mask))
      return *is_permitted;
  } else if (is_group_member(credentials, ownership.gid)) {
    shift = 3;
  }
  return ((mode >> shift) & access_mask) == access_mask;
}

Status check_xattr_access(const Credentials& credentials, FileType type, const OwnershipGroup& ownership,
                          std::string_view name, std::uint32_t access_mask) {
  const bool is_write = access_mask == write_access;
  const Status hidden = is_write ? Status::not_permitted : Status::no_data;
  if (name.starts_with("system.")) return Status::not_supported;
  if (name.starts_with("trusted.")) {
    if (!is_root(credentials)) return hidden;
  } else if (name.starts_with("security.")) {
    if (is_write && !is_root(credentials)) return Status::not_permitted;
  } else {
    const bool is_user_name = name.starts_with("user.");
    if (is_user_name && type != FileType::file && type != FileType::directory) return hidden;
    const bool is_sticky_directory = type == FileType::directory && (ownership.mode & sticky_bit) != 0;
    if (is_user_name && is_write && is_sticky_directory && !is_owner_or_root(credentials, ownership))
      return hidden;
    if (!has_access(credentials, type, ownership, access_mask)) return Status::access_denied;
    if (!is_user_name) return Status::not_supported;
  }
  const bool has_suffix = name.find('.') + 1 < name.size();
  return has_suffix ? Status::ok : Status::invalid_argument;
}

bool may_link_protected(const Credentials& credentials, FileType type, const OwnershipGroup& ownership) {
  constexpr std::uint16_t executable_setgid_bits = setgid_bit | group_execute_bit;
  const bool is_privileged = (ownership.mode & setuid_bit) != 0 ||
                             (ownership.mode & executable_setgid_bits) == executable_setgid_bits;
  return is_owner_or_root(credentials, ownership) ||
         (type == FileType::file && !is_privileged &&
          has_access(credentials, type, ownership, read_access | write_access));
}

bool is_xattr_listed(const Credentials& credentials, std::string_view name) {
  return is_root(credentials) || !name.starts_with("trusted.");
}

}  // namespace fieldlock
