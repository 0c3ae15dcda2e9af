#pragma once

#include <sys/mount.h>

#include "common/net/descriptor.h"

namespace fieldlock::mount {

/// Mounts a file system of `type` at no path, which needs CAP_SYS_ADMIN. After a failure, the result is not
/// open.
[[nodiscard]] inline Descriptor mount_privately(const char* type) {
  const Descriptor context{::fsopen(type, FSOPEN_CLOEXEC)};
  if (!context.is_open() || ::fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0)
    return {};
  return Descriptor{::fsmount(context.get(), FSMOUNT_CLOEXEC, 0)};
}

}  // namespace fieldlock::mount
