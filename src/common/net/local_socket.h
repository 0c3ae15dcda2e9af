#pragma once

// A process that listens on a loopback address may also listen on an abstract Unix socket that is named after
// that address. A frame then costs the kernel half as much. The connection uses TLS all the same.

#include "common/net/address.h"
#include "common/net/descriptor.h"

namespace fieldlock {

[[nodiscard]] bool is_loopback_host(std::string_view host);

/// Listens on the Unix socket of `address`. Returns a closed descriptor unless that is a loopback address.
[[nodiscard]] OrError<Descriptor> open_local_listening_socket(const Address& address);

/// Returns a connected, nonblocking socket, or a closed descriptor if the caller must use TCP. Any user can
/// bind an abstract name, so it accepts only a listener of root or of this process's user.
[[nodiscard]] Descriptor connect_local_socket(const SocketAddress& address);

[[nodiscard]] bool is_local_socket(const Descriptor& socket);

}  // namespace fieldlock
