#include "client/runtime/cluster_runtime.h"

#include <system_error>

#include "client/errors.h"
#include "common/net/random_seed.h"
#include "common/protocol/cluster_map.h"

namespace fieldlock {

Cluster::Runtime::Runtime(std::vector<Address> addresses, TlsContext tls, std::uint32_t io_thread_count)
    : addresses_(std::move(addresses)),
      tls_(std::move(tls)),
      next_server_(read_random_seed() % addresses_.size()) {
  for (std::uint32_t index = 0; index < io_thread_count; ++index) {
    threads_.push_back(std::make_unique<client::IoThread>());
  }
}

Cluster::Runtime::~Runtime() {
  if (is_inherited()) {
    // Their loops share the epoll instances and the sockets with the parent.
    for (auto& thread : threads_) std::ignore = thread.release();
    return;
  }
  // A callback can drop the last reference, and a thread cannot join itself.
  if (client::IoThread::get_current() == nullptr) return;
  std::vector<client::IoThread*> threads;
  for (auto& thread : threads_) threads.push_back(thread.release());
  try {
    std::thread{[threads] {
      for (const client::IoThread* thread : threads) delete thread;
    }}.detach();
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the idle I/O threads stay until exit.
  }
}

std::unexpected<Error> Cluster::Runtime::make_inherited_error() {
  return client::make_local_error(Status::invalid_argument,
                                  "the cluster was opened before a fork; open it again in the child process");
}

std::uint32_t Cluster::Runtime::get_server_count() const {
  const std::scoped_lock lock{addresses_mutex_};
  return static_cast<std::uint32_t>(addresses_.size());
}

Address Cluster::Runtime::get_address(ServerId server) const {
  const std::scoped_lock lock{addresses_mutex_};
  return addresses_[std::to_underlying(server)];
}

std::uint32_t Cluster::Runtime::learn_addresses(const std::vector<std::string>& addresses) {
  const std::scoped_lock lock{addresses_mutex_};
  while (addresses_.size() < std::min<std::size_t>(addresses.size(), max_server_count)) {
    auto address = parse_address(addresses[addresses_.size()]);
    if (!address) break;
    addresses_.push_back(std::move(*address));
  }
  return static_cast<std::uint32_t>(addresses_.size());
}

client::IoThread& Cluster::Runtime::select_thread() { return *threads_[next_thread_++ % threads_.size()]; }

ServerId Cluster::Runtime::select_server() {
  return static_cast<ServerId>(next_server_++ % get_server_count());
}

Connection Cluster::Runtime::connect(EventLoop& loop, ServerId server, ConnectionCallbacks callbacks) const {
  // Every call in flight may carry the largest xattr value.
  constexpr std::size_t max_output_bytes = max_session_call_count * max_xattr_value_bytes * 2;
  return Connection::connect(loop, tls_, get_address(server),
                             {.peer_name = get_server_certificate_name(server),
                              .max_frame_bytes = max_server_frame_bytes,
                              .max_output_bytes = max_output_bytes},
                             std::move(callbacks));
}

}  // namespace fieldlock
