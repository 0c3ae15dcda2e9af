#include "common/net/listener.h"

#include <sys/epoll.h>

#include <limits>

#include "common/base/check.h"

namespace fieldlock {
namespace {

constexpr int max_accept_count_per_iteration = 32;
constexpr Duration pause_after_failure = 100ms;

}  // namespace

OrError<Descriptor> open_listening_socket(const Address& address) {
  const auto resolved = resolve_address(address);
  if (!resolved) return std::unexpected(resolved.error());
  Descriptor listener{socket(resolved->storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
  const int enabled = 1;
  // The kernel lowers the backlog to net.core.somaxconn.
  if (!listener.is_open() ||
      setsockopt(listener.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled)) != 0 ||
      bind(listener.get(), resolved->get(), resolved->length) != 0 ||
      listen(listener.get(), std::numeric_limits<int>::max()) != 0) {
    const std::string reason = describe_errno();
    return make_failure("cannot listen on {}: {}", format_address(address), reason);
  }
  return listener;
}

class Listener::Acceptor final : public Watcher {
 public:
  Acceptor(EventLoop& loop, Descriptor socket, Handler& handler)
      : loop_(loop), socket_(std::move(socket)), handler_(handler) {
    check(loop_.add_watcher(socket_.get(), EPOLLIN, *this), "epoll accepts a listening socket");
  }

  void stop_accepting() {
    loop_.remove_watcher(socket_.get());
    socket_ = Descriptor{};
    resume_timer_.cancel();
  }

  void deliver_input() override {
    for (int count = 0; count < max_accept_count_per_iteration && socket_.is_open(); ++count) {
      SocketAddress remote;
      Descriptor socket{accept4(socket_.get(), remote.get(), &remote.length, SOCK_NONBLOCK | SOCK_CLOEXEC)};
      if (socket.is_open()) {
        handler_(std::move(socket), remote);
      } else if (errno == EAGAIN) {
        return;
      } else if (errno != ECONNABORTED) {
        handler_(make_failure("cannot accept a connection: {}", describe_errno()), remote);
        return pause_accepting();
      }
    }
  }

 private:
  /// The socket stays readable, so without a pause the loop would spin.
  void pause_accepting() {
    loop_.modify_watcher(socket_.get(), 0, *this);
    resume_timer_ = Timer{loop_.get_scheduler(), pause_after_failure,
                          [this] { loop_.modify_watcher(socket_.get(), EPOLLIN, *this); }};
  }

  EventLoop& loop_;
  Descriptor socket_;
  Handler& handler_;  ///< Valid while `socket_` is open.
  Timer resume_timer_;
};

Listener::Listener(EventLoop& loop, ListeningSocket socket, Handler handler) : handler_(std::move(handler)) {
  acceptors_.push_back(std::make_shared<Acceptor>(loop, std::move(socket.tcp), handler_));
  if (socket.local.is_open())
    acceptors_.push_back(std::make_shared<Acceptor>(loop, std::move(socket.local), handler_));
}

Listener::~Listener() {
  for (const auto& acceptor : acceptors_) acceptor->stop_accepting();
}

}  // namespace fieldlock
