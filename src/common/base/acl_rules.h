#pragma once

// Linux's rules for the form of POSIX ACLs, and for their relation to the mode.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "fieldlock/status.h"
#include "fieldlock/types.h"

namespace fieldlock {

/// Sorts `acl`. If it has named entries and no mask, adds the union of the group class as the mask.
[[nodiscard]] Acl normalize_acl(Acl acl);

/// `acl` must be empty, or sorted and complete, without a repeated entry.
[[nodiscard]] Status validate_acl(const Acl& acl);

/// Gives `ownership` the valid `acl`. An access ACL also sets the mode's access bits, unless it is empty.
void store_acl(OwnershipGroup& ownership, AclKind kind, const Acl& acl);

/// Returns the ids of the entries with `tag` in the access ACL.
[[nodiscard]] std::vector<std::uint32_t> list_acl_ids(const OwnershipGroup& ownership, AclTag tag);

// Linux presents the ACLs as two xattrs.

[[nodiscard]] std::string_view get_acl_xattr_name(AclKind kind);
[[nodiscard]] std::optional<AclKind> parse_acl_xattr_name(std::string_view name);
[[nodiscard]] std::string encode_acl_xattr(const Acl& acl);
/// It checks only the encoding.
[[nodiscard]] std::optional<Acl> decode_acl_xattr(std::string_view value);

}  // namespace fieldlock
