#pragma once

#include <functional>
#include <stop_token>
#include <vector>

#include "mount/handover/control_socket.h"
#include "mount/handover/handover_messages.h"
#include "mount/operations/file_system.h"

namespace fieldlock::mount {

/// The side of a handover that serves the mount.
struct Predecessor {
  FileSystem& file_system;
  const MountDescription& description;
  std::vector<int> descriptors;  ///< Those that accompany `description`.
  /// Runs when a successor has taken over. It must end all that would harm the mount at this process's exit.
  std::function<void()> on_takeover;

  /// Serves one successor at a time, until a stop request. If one takes over, this process exits.
  void serve_successors(const ControlListener& listener, const std::stop_token& stop_token) const;
};

}  // namespace fieldlock::mount
