#pragma once

#include <filesystem>

#include "mount/handover/control_socket.h"
#include "mount/handover/handover_messages.h"
#include "mount/operations/file_system.h"

namespace fieldlock::mount {

/// The side of a handover that takes the mount over. Until take_over succeeds, its process can end at any
/// time without an effect on the mount.
class Successor {
 public:
  /// Connects to the process that serves `mount_point`, and gets its description.
  [[nodiscard]] static OrError<Successor> connect_to_mount(const std::filesystem::path& mount_point,
                                                           Duration timeout);

  [[nodiscard]] const MountDescription& get_description() const { return description_; }
  /// Returns the descriptor of /dev/fuse, which must not be read before take_over has succeeded.
  [[nodiscard]] Descriptor take_device() { return std::move(descriptors_.at(0)); }
  /// Needs a MountDescription::metrics_address.
  [[nodiscard]] Descriptor take_metrics_socket() { return std::move(descriptors_.at(1)); }

  /// After a success, `file_system` has the mount's state, and must serve it. `identity` is this process's.
  [[nodiscard]] OrError<> take_over(FileSystem& file_system, const ProcessIdentity& identity,
                                    const HandoverRequest& request);

 private:
  explicit Successor(ControlSocket socket) : socket_(std::move(socket)) {}

  /// Keeps the descriptors of the message.
  template <class Message>
  [[nodiscard]] OrError<Message> receive_message(Duration timeout);
  [[nodiscard]] OrError<> receive_description(Duration timeout);

  ControlSocket socket_;
  std::uint32_t version_ = 0;
  MountDescription description_;
  std::vector<Descriptor> descriptors_;
  SavedMount saved_;  ///< Its destruction takes too long for the pause.
};

}  // namespace fieldlock::mount
