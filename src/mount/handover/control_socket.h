#pragma once

#include <sys/socket.h>

#include <optional>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/clock.h"
#include "common/net/descriptor.h"
#include "common/net/or_error.h"

namespace fieldlock::mount {

struct ControlMessage {
  std::string bytes;
  std::vector<Descriptor> descriptors;
};

/// A connection between two processes of a mount, over a Unix socket in the abstract namespace.
class ControlSocket {
 public:
  [[nodiscard]] static OrError<ControlSocket> connect_to(std::string_view name);
  explicit ControlSocket(Descriptor socket) : socket_(std::move(socket)) {}

  [[nodiscard]] ucred read_peer_credentials() const;

  /// It never waits for the peer, however long `bytes` is. It sends at most two `descriptors`.
  [[nodiscard]] OrError<> send_message(std::string_view bytes,
                                       const std::vector<int>& descriptors = {}) const;
  [[nodiscard]] OrError<ControlMessage> receive_message(TimePoint deadline,
                                                        const std::stop_token& stop_token = {}) const;
  /// Like receive_message, and makes later sends of the peer fail. So either this call gets the peer's next
  /// message, or its sender gets an error.
  [[nodiscard]] bool receive_last_message(TimePoint deadline, const std::stop_token& stop_token) const;

 private:
  Descriptor socket_;
};

/// Listens under a random name, so that no other user can take that first.
class ControlListener {
 public:
  [[nodiscard]] static OrError<ControlListener> open_listener();

  [[nodiscard]] const std::string& get_name() const { return name_; }
  /// Returns nothing after a stop request.
  [[nodiscard]] std::optional<ControlSocket> accept_connection(const std::stop_token& stop_token) const;

 private:
  ControlListener(Descriptor socket, std::string name) : socket_(std::move(socket)), name_(std::move(name)) {}

  Descriptor socket_;
  std::string name_;
};

/// Sends `state`, such as "READY=1", to the service manager's datagram socket, as sd_notify(3) describes. It
/// has no effect if `socket_name` is empty.
void notify_service_manager(std::string_view socket_name, std::string_view state);

}  // namespace fieldlock::mount
