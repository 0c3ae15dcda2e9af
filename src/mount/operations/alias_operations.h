#pragma once

// What the handlers do differently for a directory alias. See AliasTable.

#include "mount/operations/file_system.h"

namespace fieldlock::mount {

/// Replies to the lookup of `name`, which is the alias name with `index`.
void look_up_alias(const Request& request, const EntryName& name, unsigned index);
/// Replies to a getattr. The kernel checks permissions against the directory's current mode and owner.
void get_alias_attributes(const Request& request, InodeId alias);
/// Precedes the removal or the rename of `name`. If that is beneath an alias, and the kernel would have to
/// apply the change to its dentry beneath the directory itself, this throws EXDEV.
void check_alias_change(const Request& request, const EntryName& name);

}  // namespace fieldlock::mount
