#pragma once

#include <sys/statvfs.h>

#include <span>

#include "fieldlock/quota_types.h"

namespace fieldlock::mount {

/// Replaces the bytes and the inodes in `usage` with those of the quota that has the least of each left. No
/// more stays free than the content store has.
void apply_quotas(struct statvfs& usage, std::span<const Quota> quotas);

}  // namespace fieldlock::mount
