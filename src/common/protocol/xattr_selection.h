#pragma once

#include <cstddef>
#include <string_view>

#include "common/protocol/reads.h"

namespace fieldlock {

/// Returns null if `name` has not been looked up.
[[nodiscard]] const XattrLookup* find_xattr_lookup(const PartialXattrs& xattrs, std::string_view name);

/// Returns whether `value` has the xattr value or the names that `selection` needs, if any.
[[nodiscard]] bool has_selected_xattrs(const InodeValue& value, const Selection& selection);

/// Both arguments must describe the same version of the xattr group.
void merge_partial_xattrs(PartialXattrs& destination, const PartialXattrs& source);

/// Returns the memory that the link target and the xattrs of `value` take.
[[nodiscard]] std::size_t count_variable_bytes(const InodeValue& value);

}  // namespace fieldlock
