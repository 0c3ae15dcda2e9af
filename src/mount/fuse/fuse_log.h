#pragma once

namespace fieldlock::mount {

/// Escapes the messages of libfuse, which contain the mount point.
void install_fuse_log_handler();

}  // namespace fieldlock::mount
