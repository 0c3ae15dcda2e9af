#include "cluster/support/relay.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <vector>

#include "cluster/support/take_value.h"
#include "common/net/listener.h"
#include "support/local_address.h"

namespace fieldlock {
namespace {

constexpr int poll_timeout_ms = 20;
constexpr std::size_t buffer_bytes = 65'536;

bool send_all(int socket, const char* bytes, ssize_t byte_count) {
  while (byte_count > 0) {
    const ssize_t sent_count = TEMP_FAILURE_RETRY(send(socket, bytes, byte_count, MSG_NOSIGNAL));
    if (sent_count < 0) return false;
    bytes += sent_count;
    byte_count -= sent_count;
  }
  return true;
}

}  // namespace

Relay::Relay() : accept_thread_([this] { accept_connections(); }) { raise_descriptor_limit(); }

Relay::~Relay() {
  const std::lock_guard lock{mutex_};
  is_stopping_ = true;
  unblocked_.notify_all();
}

Address Relay::add_route(Direction direction, const Address& target) {
  Descriptor listening_socket = take_value(open_listening_socket({"127.0.0.1", 0}));
  Address address = get_local_address(listening_socket);
  const std::lock_guard lock{mutex_};
  routes_.push_back({direction, take_value(resolve_address(target)), std::move(listening_socket)});
  return address;
}

void Relay::block_direction(Direction direction) {
  const std::lock_guard lock{mutex_};
  blocked_directions_.insert(direction);
}

void Relay::unblock_direction(Direction direction) {
  const std::lock_guard lock{mutex_};
  blocked_directions_.extract(direction);
  unblocked_.notify_all();
}

void Relay::accept_connections() {
  while (!is_stopping_) {
    std::vector<pollfd> requests;
    std::vector<const Route*> routes;
    for (const std::lock_guard lock{mutex_}; const Route& route : routes_) {
      requests.push_back({.fd = route.listening_socket.get(), .events = POLLIN});
      routes.push_back(&route);
    }
    poll(requests.data(), requests.size(), poll_timeout_ms);
    for (std::size_t index = 0; index < routes.size(); ++index) {
      if (requests[index].revents != 0) open_pipe(*routes[index]);
    }
    pipes_.remove_if([](const Pipe& pipe) { return pipe.finished_thread_count == 2; });
  }
  for (const Pipe& pipe : pipes_) {
    for (const int number : {pipe.accepted_socket.get(), pipe.target_socket.get()})
      shutdown(number, SHUT_RDWR);
  }
  pipes_.clear();
}

void Relay::open_pipe(const Route& route) {
  Descriptor accepted_socket{accept4(route.listening_socket.get(), nullptr, nullptr, SOCK_CLOEXEC)};
  if (!accepted_socket.is_open()) return;
  Descriptor target_socket{socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  if (connect(target_socket.get(), route.target.get(), route.target.length) != 0) return;
  const int near = accepted_socket.get();
  const int far = target_socket.get();
  const int is_enabled = 1;
  for (const int number : {near, far}) setsockopt(number, IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof(int));
  Pipe& pipe = pipes_.emplace_back(std::move(accepted_socket), std::move(target_socket));
  const Direction reverse{route.direction.receiver, route.direction.sender};
  pipe.forward_thread = std::jthread{&Relay::copy_bytes, this, std::ref(pipe), route.direction, near, far};
  pipe.reverse_thread = std::jthread{&Relay::copy_bytes, this, std::ref(pipe), reverse, far, near};
}

void Relay::copy_bytes(Pipe& pipe, Direction direction, int source, int destination) {
  std::vector<char> buffer(buffer_bytes);
  for (bool is_open = true; is_open;) {
    const ssize_t byte_count = TEMP_FAILURE_RETRY(recv(source, buffer.data(), buffer.size(), 0));
    wait_until_open(direction);
    is_open = byte_count > 0 && send_all(destination, buffer.data(), byte_count);
  }
  shutdown(destination, SHUT_RDWR);
  ++pipe.finished_thread_count;
}

void Relay::delay_direction(Direction direction, std::chrono::milliseconds delay, std::uint32_t percent) {
  const std::scoped_lock lock{mutex_};
  delays_[direction] = {delay, percent};
}

void Relay::wait_until_open(Direction direction) {
  std::unique_lock lock{mutex_};
  unblocked_.wait(lock, [&] { return is_stopping_ || !blocked_directions_.contains(direction); });
  const auto delay = delays_.find(direction);
  if (delay == delays_.end() || random_() % 100 >= delay->second.second) return;
  const std::chrono::milliseconds duration = delay->second.first;
  lock.unlock();
  std::this_thread::sleep_for(duration);
}

}  // namespace fieldlock
