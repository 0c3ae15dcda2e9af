#pragma once

#include <optional>

namespace fieldlock::page_cache {

/// Returns whether the kernel's writeback zeroes the bytes of a running write call: see extension_guard.cc.
/// It provokes that on a private FUSE mount of one file. Returns nothing without CAP_SYS_ADMIN, or after a
/// failure.
[[nodiscard]] std::optional<bool> detect_zeroing_writeback();

}  // namespace fieldlock::page_cache
