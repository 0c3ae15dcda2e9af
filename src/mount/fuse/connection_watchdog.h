#pragma once

#include <sys/types.h>

namespace fieldlock::mount {

/// A child process that aborts the FUSE connection if this process is killed or crashes.
///
/// A notification waits uninterruptibly for a page, whose read or writeback only this process can answer. Its
/// thread keeps /dev/fuse open after a SIGKILL, so the kernel would never end those requests.
class ConnectionWatchdog {
 public:
  /// `device` is that of the mount. The calling thread must outlive this object. There is no child if the
  /// fusectl file system is neither mounted nor mountable.
  explicit ConnectionWatchdog(dev_t device);
  ConnectionWatchdog(const ConnectionWatchdog&) = delete;
  ConnectionWatchdog& operator=(const ConnectionWatchdog&) = delete;
  ~ConnectionWatchdog();

 private:
  pid_t child_id_ = -1;
};

}  // namespace fieldlock::mount
