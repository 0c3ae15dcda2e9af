#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "common/net/address.h"
#include "common/net/descriptor.h"
#include "common/net/event_loop.h"

namespace fieldlock {

/// Binds and listens, with SO_REUSEADDR. Port 0 selects a free port.
[[nodiscard]] OrError<Descriptor> open_listening_socket(const Address& address);

/// The sockets of one address.
struct ListeningSocket {
  // NOLINTNEXTLINE(google-explicit-constructor)
  ListeningSocket(Descriptor tcp_socket, Descriptor local_socket = {})
      : tcp(std::move(tcp_socket)), local(std::move(local_socket)) {}

  Descriptor tcp;
  Descriptor local;  ///< From open_local_listening_socket, or closed.
};

/// Accepts the connections of a listening socket. After a failure such as EMFILE it pauses briefly, and the
/// connections wait in the backlog.
class Listener {
 public:
  /// Receives a socket for Connection::accept, or the error. It must not destroy the listener.
  using Handler = std::move_only_function<void(OrError<Descriptor> socket, const SocketAddress& remote)>;

  Listener(EventLoop& loop, ListeningSocket socket, Handler handler);
  Listener(const Listener&) = delete;
  Listener& operator=(const Listener&) = delete;
  ~Listener();

 private:
  class Acceptor;
  Handler handler_;
  std::vector<std::shared_ptr<Acceptor>> acceptors_;
};

}  // namespace fieldlock
