#pragma once

#include "common/base/check.h"
#include "common/net/address.h"
#include "common/net/descriptor.h"

namespace fieldlock {

/// Returns the address of `socket`, with the port that the kernel chose for port 0.
inline Address get_local_address(const Descriptor& socket) {
  SocketAddress address;
  check(getsockname(socket.get(), address.get(), &address.length) == 0, "the descriptor is a socket");
  return get_numeric_address(address);
}

}  // namespace fieldlock
