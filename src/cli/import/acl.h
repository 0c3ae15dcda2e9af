#pragma once

#include <cstdint>
#include <string_view>

#include "fieldlock/types.h"

namespace fieldlock::cli {

/// The servers would store such an xattr without enforcing it.
[[nodiscard]] inline bool is_acl(const Xattr& xattr) { return xattr.name.starts_with("system."); }
/// Returns whether `xattr` is an ACL that says more than the mode.
[[nodiscard]] bool is_extended_acl(const Xattr& xattr);

/// Removes from `mode` the bits that would give any user more access without the xattr `acl` than with it.
/// An ACL that cannot be evaluated leaves access only to the owner.
[[nodiscard]] std::uint32_t restrict_mode(std::uint32_t mode, const Xattr& acl);

}  // namespace fieldlock::cli
