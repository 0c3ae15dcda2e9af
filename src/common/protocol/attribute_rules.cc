#include "common/protocol/attribute_rules.h"

#include <algorithm>

#include "common/base/acl_rules.h"
#include "common/protocol/permissions.h"
#include "fieldlock/limits.h"

namespace fieldlock {

std::uint16_t clear_privilege_bits(const Credentials& credentials, const OwnershipGroup& ownership) {
  const bool keeps_setgid = (ownership.mode & group_execute_bit) == 0 &&
                            (is_root(credentials) || is_group_member(credentials, ownership.gid));
  return ownership.mode & static_cast<std::uint16_t>(~(keeps_setgid ? setuid_bit : setuid_bit | setgid_bit));
}

OwnershipGroup make_new_ownership(const Credentials& credentials, const OwnershipGroup& directory,
                                  FileType type, std::uint32_t mode, std::uint32_t umask) {
  OwnershipGroup ownership{credentials.uid, credentials.gid};
  if (type == FileType::directory) mode &= ~unsigned{setuid_bit | setgid_bit};
  if ((directory.mode & setgid_bit) != 0) {
    ownership.gid = directory.gid;
    if (type == FileType::directory) {
      mode |= setgid_bit;
    } else if ((mode & group_execute_bit) != 0 && !is_root(credentials) &&
               !is_group_member(credentials, ownership.gid)) {
      mode &= ~unsigned{setgid_bit};
    }
  }
  std::uint32_t permitted_bits = ~umask & 0777U;
  if (directory.has_acl(AclKind::default_acl) && type != FileType::symlink) {
    const Acl& inherited = directory.extension->default_acl;
    store_acl(ownership, AclKind::access, inherited);
    if (type == FileType::directory) store_acl(ownership, AclKind::default_acl, inherited);
    permitted_bits = ownership.mode;
  }
  ownership.mode = mode & (07000U | permitted_bits);
  return ownership;
}

Status change_mode(const Credentials& credentials, FileType type, OwnershipGroup& ownership,
                   std::uint32_t mode) {
  if (type == FileType::symlink) return Status::not_supported;
  if (!is_owner_or_root(credentials, ownership)) return Status::not_permitted;
  ownership.mode = mode & permission_bits;
  if (!is_root(credentials) && !is_group_member(credentials, ownership.gid))
    ownership.mode &= static_cast<std::uint16_t>(~setgid_bit);
  return Status::ok;
}

Status change_acl(const Credentials& credentials, FileType type, OwnershipGroup& ownership, AclKind kind,
                  const Acl& acl) {
  if (type == FileType::symlink) return Status::not_supported;
  if (kind == AclKind::default_acl && type != FileType::directory)
    return acl.empty() ? Status::ok : Status::access_denied;
  if (!is_owner_or_root(credentials, ownership)) return Status::not_permitted;
  store_acl(ownership, kind, acl);
  // The new mode loses the setgid bit as in a chmod.
  return kind == AclKind::access && !acl.empty() ? change_mode(credentials, type, ownership, ownership.mode)
                                                 : Status::ok;
}

Status change_owner(const Credentials& credentials, FileType type, OwnershipGroup& ownership,
                    std::optional<std::uint32_t> uid, std::optional<std::uint32_t> gid) {
  OwnershipGroup changed = ownership;
  changed.uid = uid.value_or(ownership.uid);
  changed.gid = gid.value_or(ownership.gid);
  if (type != FileType::directory) changed.mode = clear_privilege_bits(credentials, ownership);
  if (!is_root(credentials)) {
    const bool needs_owner = uid || gid || changed.mode != ownership.mode;
    if ((needs_owner && credentials.uid != ownership.uid) || changed.uid != ownership.uid ||
        (changed.gid != ownership.gid && !is_group_member(credentials, changed.gid))) {
      return Status::not_permitted;
    }
  }
  ownership = changed;
  return Status::ok;
}

Status check_times_access(const Credentials& credentials, FileType type, const OwnershipGroup& ownership,
                          TimeUpdate atime, TimeUpdate mtime) {
  if (is_owner_or_root(credentials, ownership)) return Status::ok;
  if (atime.kind != TimeUpdate::Kind::now || mtime.kind != TimeUpdate::Kind::now)
    return Status::not_permitted;
  return has_access(credentials, type, ownership, write_access) ? Status::ok : Status::access_denied;
}

bool awaits_import(FileType type, const OwnershipGroup& ownership, std::uint32_t uid,
                   std::uint64_t source_tag) {
  return ownership.extension &&
         ownership.extension->import_record == ImportRecord{source_tag, uid, /*is_pending=*/true} &&
         ownership.uid == uid && (type == FileType::symlink || (ownership.mode & 077U) == 0);
}

Status change_xattr(std::vector<Xattr>& xattrs, const std::string& name, const std::string* value,
                    XattrCondition condition) {
  auto position = std::ranges::lower_bound(xattrs, name, {}, &Xattr::name);
  const bool is_present = position != xattrs.end() && position->name == name;
  if (is_present && condition == XattrCondition::create) return Status::exists;
  if (!is_present && condition == XattrCondition::replace) return Status::no_data;
  if (value != nullptr) {
    std::size_t byte_count = name.size() + value->size();
    for (const Xattr& xattr : xattrs) {
      if (xattr.name != name) byte_count += xattr.name.size() + xattr.value.size();
    }
    if ((!is_present && xattrs.size() >= max_xattr_count) || byte_count > max_xattr_total_bytes)
      return Status::no_space;
  }
  if (is_present) position = xattrs.erase(position);
  if (value != nullptr) xattrs.insert(position, {name, *value});
  return Status::ok;
}

}  // namespace fieldlock
