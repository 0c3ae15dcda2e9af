#pragma once

// Linux's rules for changes of attributes. A function that fails changes nothing.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "fieldlock/status.h"
#include "fieldlock/types.h"

namespace fieldlock {

/// Returns `ownership.mode` without the setuid and setgid bits that a change of owner or contents clears.
[[nodiscard]] std::uint16_t clear_privilege_bits(const Credentials& credentials,
                                                 const OwnershipGroup& ownership);

/// Returns the ownership, without a ctime, of an inode that is created in `directory`.
[[nodiscard]] OwnershipGroup make_new_ownership(const Credentials& credentials,
                                                const OwnershipGroup& directory, FileType type,
                                                std::uint32_t mode, std::uint32_t umask);

[[nodiscard]] Status change_mode(const Credentials& credentials, FileType type, OwnershipGroup& ownership,
                                 std::uint32_t mode);
/// `acl` must be valid.
[[nodiscard]] Status change_acl(const Credentials& credentials, FileType type, OwnershipGroup& ownership,
                                AclKind kind, const Acl& acl);
[[nodiscard]] Status change_owner(const Credentials& credentials, FileType type, OwnershipGroup& ownership,
                                  std::optional<std::uint32_t> uid, std::optional<std::uint32_t> gid);
[[nodiscard]] Status check_times_access(const Credentials& credentials, FileType type,
                                        const OwnershipGroup& ownership, TimeUpdate atime, TimeUpdate mtime);

/// Returns whether `uid` has created the inode as the copy of `source_tag`, has not finished it, and has not
/// opened it to others.
[[nodiscard]] bool awaits_import(FileType type, const OwnershipGroup& ownership, std::uint32_t uid,
                                 std::uint64_t source_tag);

/// `xattrs` is sorted by name. A null `value` removes the xattr. It checks no permission.
[[nodiscard]] Status change_xattr(std::vector<Xattr>& xattrs, const std::string& name,
                                  const std::string* value, XattrCondition condition);

}  // namespace fieldlock
