#pragma once

#include <cstddef>

#include "server/namespace/workspace.h"

namespace fieldlock {

/// Adds to `value`, which has the xattr group, all xattrs if they take at most `max_small_bytes`. Otherwise
/// it adds only what `selection` needs, and nothing if that is larger too and `selection` does not accept it.
void read_selected_xattrs(Workspace& workspace, const Selection& selection, std::size_t max_small_bytes,
                          InodeValue& value);

}  // namespace fieldlock
