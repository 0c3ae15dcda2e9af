#pragma once

#include <string>

#include "common/net/or_error.h"

namespace fieldlock::mount {

/// A request names its caller by the id in this process's PID namespace. If /proc shows another namespace,
/// this mounts a proc file system that only this process sees. It must precede any other thread's use of
/// get_proc_directory.
[[nodiscard]] OrError<> open_proc_directory();

/// Returns the path of a proc file system of this process's PID namespace.
[[nodiscard]] const std::string& get_proc_directory();

}  // namespace fieldlock::mount
