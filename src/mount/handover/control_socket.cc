#include "mount/handover/control_socket.h"

#include <poll.h>
#include <sys/mman.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstring>
#include <thread>

#include "common/json/terminal_escape.h"
#include "common/net/random_seed.h"

namespace fieldlock::mount {
namespace {

constexpr Duration stop_poll_interval = 50ms;
constexpr int max_queued_connection_count = 16;
/// The first is a memory file with the message's bytes.
constexpr std::size_t max_descriptor_count = 3;

/// `name` is a path, or starts with "@" for the abstract namespace.
class UnixAddress {
 public:
  explicit UnixAddress(std::string_view name)
      : length_(offsetof(sockaddr_un, sun_path) +
                name.copy(&address_.sun_path[0], sizeof address_.sun_path)) {
    if (name.starts_with('@')) address_.sun_path[0] = '\0';
  }

  [[nodiscard]] const sockaddr* get_address() const { return reinterpret_cast<const sockaddr*>(&address_); }
  [[nodiscard]] socklen_t get_length() const { return length_; }

 private:
  sockaddr_un address_{.sun_family = AF_UNIX};
  socklen_t length_;
};

/// The arguments of sendmsg and recvmsg for one byte with descriptors.
struct Packet {
  char byte = 0;
  iovec payload{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(max_descriptor_count * sizeof(int))> control{};
  msghdr header{
      .msg_iov = &payload, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
};

/// Returns false at `deadline`, and after a stop request.
bool wait_for_input(const Descriptor& socket, TimePoint deadline, const std::stop_token& stop_token) {
  pollfd input{.fd = socket.get(), .events = POLLIN};
  while (true) {
    const Duration timeout = std::clamp<Duration>(deadline - BootClock::now(), 0s, stop_poll_interval);
    if (::poll(&input, 1, static_cast<int>(timeout / 1ms)) == 1) return true;
    if (timeout == 0s || stop_token.stop_requested()) return false;
  }
}

/// Repeats pread or pwrite, each of which moves at most 2 GiB.
bool transfer_bytes(auto transfer, const Descriptor& file, auto* bytes, std::size_t byte_count) {
  for (std::size_t offset = 0; offset < byte_count;) {
    const ssize_t count =
        transfer(file.get(), bytes + offset, byte_count - offset, static_cast<off_t>(offset));
    if (count <= 0) return false;
    offset += count;
  }
  return true;
}

}  // namespace

OrError<ControlSocket> ControlSocket::connect_to(std::string_view name) {
  Descriptor socket{::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0)};
  const UnixAddress address{name};
  if (::connect(socket.get(), address.get_address(), address.get_length()) != 0)
    return make_failure("cannot connect to its process, which must be in this network namespace: {}",
                        describe_errno());
  return ControlSocket{std::move(socket)};
}

ucred ControlSocket::read_peer_credentials() const {
  ucred credentials{.uid = static_cast<uid_t>(-1)};
  socklen_t length = sizeof credentials;
  ::getsockopt(socket_.get(), SOL_SOCKET, SO_PEERCRED, &credentials, &length);
  return credentials;
}

OrError<> ControlSocket::send_message(std::string_view bytes, const std::vector<int>& descriptors) const {
  const Descriptor file{::memfd_create("fieldlock-handover", MFD_CLOEXEC)};
  if (!transfer_bytes(::pwrite, file, bytes.data(), bytes.size()))
    return make_failure("cannot write a message of {} bytes: {}", bytes.size(), describe_errno());
  std::vector<int> numbers{file.get()};
  numbers.insert(numbers.end(), descriptors.begin(), descriptors.end());
  const std::size_t number_bytes = numbers.size() * sizeof(int);
  Packet packet;
  packet.header.msg_controllen = CMSG_SPACE(number_bytes);
  cmsghdr* control = CMSG_FIRSTHDR(&packet.header);
  control->cmsg_len = CMSG_LEN(number_bytes);
  control->cmsg_level = SOL_SOCKET;
  control->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(control), numbers.data(), number_bytes);
  if (::sendmsg(socket_.get(), &packet.header, MSG_NOSIGNAL | MSG_DONTWAIT) == 1) return {};
  return make_failure("cannot send to the other process: {}", describe_errno());
}

OrError<ControlMessage> ControlSocket::receive_message(TimePoint deadline,
                                                       const std::stop_token& stop_token) const {
  if (!wait_for_input(socket_, deadline, stop_token))
    return make_failure("the other process did not answer in time");
  Packet packet;
  if (::recvmsg(socket_.get(), &packet.header, MSG_CMSG_CLOEXEC | MSG_DONTWAIT) != 1)
    return make_failure("the other process has closed the connection");
  ControlMessage message;
  if (const cmsghdr* control = CMSG_FIRSTHDR(&packet.header);
      control != nullptr && control->cmsg_type == SCM_RIGHTS) {
    std::vector<int> numbers((control->cmsg_len - CMSG_LEN(0)) / sizeof(int));
    std::memcpy(numbers.data(), CMSG_DATA(control), numbers.size() * sizeof(int));
    for (const int number : numbers) message.descriptors.emplace_back(number);
  }
  if (message.descriptors.empty() || (packet.header.msg_flags & MSG_CTRUNC) != 0)
    return make_failure("cannot receive the descriptors of a message");
  const Descriptor file = std::move(message.descriptors.front());
  message.descriptors.erase(message.descriptors.begin());
  message.bytes.resize(std::max<off_t>(::lseek(file.get(), 0, SEEK_END), 0));
  if (!transfer_bytes(::pread, file, message.bytes.data(), message.bytes.size()))
    return make_failure("cannot read a message: {}", describe_errno());
  return message;
}

// It takes no descriptor, which could fail.
bool ControlSocket::receive_last_message(TimePoint deadline, const std::stop_token& stop_token) const {
  wait_for_input(socket_, deadline, stop_token);
  ::shutdown(socket_.get(), SHUT_RD);
  char byte = 0;
  return ::recv(socket_.get(), &byte, 1, MSG_DONTWAIT) == 1;
}

OrError<ControlListener> ControlListener::open_listener() {
  Descriptor socket{::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0)};
  std::string name = fmt::format("@fieldlock-mount-{:016x}", read_random_seed());
  const UnixAddress address{name};
  if (::bind(socket.get(), address.get_address(), address.get_length()) != 0 ||
      ::listen(socket.get(), max_queued_connection_count) != 0)
    return make_failure("cannot open the mount's control socket: {}", describe_errno());
  return ControlListener{std::move(socket), std::move(name)};
}

std::optional<ControlSocket> ControlListener::accept_connection(const std::stop_token& stop_token) const {
  while (!stop_token.stop_requested() && wait_for_input(socket_, TimePoint::max(), stop_token)) {
    if (Descriptor socket{::accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC)}; socket.is_open())
      return ControlSocket{std::move(socket)};
    std::this_thread::sleep_for(stop_poll_interval);  // As after EMFILE.
  }
  return std::nullopt;
}

void notify_service_manager(std::string_view socket_name, std::string_view state) {
  if (socket_name.empty()) return;
  const Descriptor socket{::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
  const UnixAddress address{socket_name};
  if (::sendto(socket.get(), state.data(), state.size(), MSG_NOSIGNAL, address.get_address(),
               address.get_length()) < 0)
    print_diagnostic("fieldlock", fmt::format("cannot send {} to NOTIFY_SOCKET {}: {}", state, socket_name,
                                              describe_errno()));
}

}  // namespace fieldlock::mount
