// The life cycle of a stream: connection, handshake and closing.

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/epoll.h>

#include "common/net/local_socket.h"
#include "common/net/resolver.h"
#include "common/net/stream.h"

namespace fieldlock {
namespace {

constexpr Duration close_timeout = 5s;

/// Keepalive ends the connection of a machine that lost power, after about 90 s of silence.
void configure_socket(const Descriptor& socket) {
  const auto set_option = [&](int level, int name, int value) {
    setsockopt(socket.get(), level, name, &value, sizeof(value));
  };
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, 60);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, 10);
  set_option(IPPROTO_TCP, TCP_KEEPCNT, 3);
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
}

bool has_peer_closed(const Descriptor& socket) {
  pollfd request{.fd = socket.get(), .events = POLLRDHUP};
  return poll(&request, 1, 0) == 1;
}

}  // namespace

Connection::Stream::Stream(EventLoop& loop, const TlsContext& tls, TlsRole role, ConnectionOptions options,
                           ConnectionCallbacks callbacks)
    : loop_(loop),
      options_(std::move(options)),
      callbacks_(std::move(callbacks)),
      tls_(tls, role),
      frame_reader_(options_.max_frame_bytes) {}

void Connection::Stream::start_connecting(const Address& address) {
  set_timeout(options_.connect_timeout, "name resolution");
  loop_.get_resolver().resolve(address, [weak = get_weak_pointer()](const OrError<SocketAddress>& result) {
    if (const auto self = weak.lock(); self && self->state_ == State::connecting)
      self->connect_socket(result);
  });
}

void Connection::Stream::start_accepting(Descriptor socket) {
  socket_ = std::move(socket);
  if (register_socket(EPOLLIN | EPOLLONESHOT)) start_handshake();
}

void Connection::Stream::connect_socket(const OrError<SocketAddress>& address) {
  if (!address) return fail({CloseCause::network, address.error()});
  socket_ = connect_local_socket(*address);
  if (!socket_.is_open()) {
    socket_ = Descriptor{socket(address->storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
    if (!socket_.is_open() ||
        (::connect(socket_.get(), address->get(), address->length) != 0 && errno != EINPROGRESS)) {
      return fail({CloseCause::network, describe_errno()});
    }
  }
  if (register_socket(EPOLLOUT | EPOLLONESHOT)) set_timeout(options_.connect_timeout, "the TCP connection");
}

bool Connection::Stream::register_socket(std::uint32_t events) {
  is_tcp_ = !is_local_socket(socket_);
  if (is_tcp_) configure_socket(socket_);
  events_ = events;
  if (loop_.add_watcher(socket_.get(), events, *this)) return true;
  fail({CloseCause::network, "epoll_ctl: " + describe_errno()});
  return false;
}

void Connection::Stream::finish_connecting() {
  int error_number = 0;
  socklen_t length = sizeof(error_number);
  getsockopt(socket_.get(), SOL_SOCKET, SO_ERROR, &error_number, &length);
  if (error_number != 0) return fail({CloseCause::network, describe_errno(error_number)});
  start_handshake();
  if (callbacks_.on_tcp_connect) {
    loop_.get_scheduler().post([weak = get_weak_pointer()] {
      if (const auto self = weak.lock(); self && !self->is_abandoned_) self->callbacks_.on_tcp_connect();
    });
  }
  schedule_handshake_step();
}

void Connection::Stream::start_handshake() {
  state_ = State::handshaking;
  set_timeout(options_.handshake_timeout, "the TLS handshake");
}

// EPOLLONESHOT keeps a socket that waits for its turn out of the loop's events.
void Connection::Stream::schedule_handshake_step() {
  if (!options_.is_handshake_throttled) return run_handshake_step();
  Action step = [weak = get_weak_pointer(), is_first = !has_handshake_started_] {
    const auto self = weak.lock();
    if (!self || self->state_ != State::handshaking) return;
    // A long queue consists mostly of peers that have left, and serving them would keep it long.
    if (is_first && has_peer_closed(self->socket_))
      return self->fail({CloseCause::network, "the peer closed before the TLS handshake"});
    self->run_handshake_step();
  };
  // A started handshake goes first, because it holds several times the memory of a new or a finished one.
  if (std::exchange(has_handshake_started_, true)) return loop_.post_throttled_first(std::move(step));
  loop_.post_throttled(std::move(step));
}

void Connection::Stream::run_handshake_step() {
  auto is_complete = tls_.advance_handshake(socket_.get(), unsent_ciphertext_);
  write_unsent_ciphertext();
  if (!is_complete) return fail(std::move(is_complete.error()));
  if (*is_complete) return finish_handshake();
  set_events(EPOLLIN | EPOLLONESHOT | (unsent_ciphertext_.empty() ? 0U : EPOLLOUT));
}

void Connection::Stream::finish_handshake() {
  if (!options_.peer_name.empty() && get_peer_name() != options_.peer_name) {
    return fail({CloseCause::authentication, fmt::format("the peer's certificate names {:?}, expected {:?}",
                                                         get_peer_name(), options_.peer_name)});
  }
  state_ = State::open;
  timer_.cancel();
  if (options_.first_frame_timeout) set_timeout(*options_.first_frame_timeout, "the first frame");
  set_events(EPOLLIN);
  request_flush();
  if (callbacks_.on_open) callbacks_.on_open();
}

void Connection::Stream::close() {
  if (state_ < State::open) return fail({CloseCause::closed, "closed before the handshake ended"});
  if (state_ != State::open) return;
  // Closing the socket with unread input would reset the connection, and discard the queued frames.
  state_ = State::closing;
  set_timeout(close_timeout, "closing");
  request_flush();
}

void Connection::Stream::close_silently() {
  is_abandoned_ = true;
  close();
}

void Connection::Stream::abandon() {
  is_abandoned_ = true;
  flush_output();
  close_socket();
}

void Connection::Stream::set_timeout(Duration timeout, const char* activity) {
  timer_ = Timer{loop_.get_scheduler(), timeout,
                 [this, activity] { fail({CloseCause::network, fmt::format("{} timed out", activity)}); }};
}

void Connection::Stream::fail(CloseReason reason) {
  if (state_ == State::closed) return;
  close_socket();
  loop_.get_scheduler().post([weak = get_weak_pointer(), reason = std::move(reason)] {
    const auto self = weak.lock();
    if (self && !self->is_abandoned_ && self->callbacks_.on_close) self->callbacks_.on_close(reason);
  });
}

void Connection::Stream::close_socket() {
  state_ = State::closed;
  timer_.cancel();
  if (socket_.is_open()) loop_.remove_watcher(socket_.get());
  socket_reader_.discard_retained_byte(socket_);
  socket_ = Descriptor{};
  std::string{}.swap(plaintext_);
  std::string{}.swap(unsent_ciphertext_);
  unsent_offset_ = 0;
}

}  // namespace fieldlock
