#pragma once

// The text form of a POSIX ACL, as in "user::rw-,user:1000:r--,group::---,mask::r--,other::---".

#include <expected>
#include <string>
#include <string_view>

#include "fieldlock/types.h"

namespace fieldlock {

/// Accepts setfacl's syntax with numeric ids: entries that commas or white space separate, and tags that may
/// be shortened to one letter. It checks only the syntax. The error is a message that names the entry.
[[nodiscard]] std::expected<Acl, std::string> parse_acl(std::string_view text);

[[nodiscard]] std::string format_acl(const Acl& acl);

}  // namespace fieldlock
