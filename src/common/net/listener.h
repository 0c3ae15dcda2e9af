#pragma once

#include <functional>
#include <memory>

#include "common/net/address.h"
#include "common/net/descriptor.h"
#include "common/net/event_loop.h"

namespace fieldlock {

/// Binds and listens, with SO_REUSEADDR. Port 0 selects a free port.
[[nodiscard]] OrError<Descriptor> open_listening_socket(const Address& address);

/// Accepts the connections of a listening socket. After a failure such as EMFILE it pauses briefly, and the
/// connections wait in the backlog.
class Listener {
 public:
  /// Receives a socket for Connection::accept, or the error. It must not destroy the listener.
  using Handler = std::move_only_function<void(OrError<Descriptor> socket, const SocketAddress& remote)>;

  Listener(EventLoop& loop, Descriptor socket, Handler handler);
  Listener(const Listener&) = delete;
  Listener& operator=(const Listener&) = delete;
  ~Listener();

 private:
  class Acceptor;
  std::shared_ptr<Acceptor> acceptor_;
};

}  // namespace fieldlock
