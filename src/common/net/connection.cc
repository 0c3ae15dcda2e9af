#include "common/net/connection.h"

#include "common/net/stream.h"

namespace fieldlock {

Connection& Connection::operator=(Connection&& other) noexcept {
  const Connection replaced{std::exchange(stream_, std::move(other.stream_))};
  return *this;
}

Connection::~Connection() {
  if (stream_) stream_->abandon();
}

Connection Connection::connect(EventLoop& loop, const TlsContext& tls, const Address& address,
                               ConnectionOptions options, ConnectionCallbacks callbacks) {
  auto stream =
      std::make_shared<Stream>(loop, tls, TlsRole::connecting, std::move(options), std::move(callbacks));
  stream->start_connecting(address);
  return Connection{std::move(stream)};
}

Connection Connection::accept(EventLoop& loop, const TlsContext& tls, Descriptor socket,
                              ConnectionOptions options, ConnectionCallbacks callbacks) {
  auto stream =
      std::make_shared<Stream>(loop, tls, TlsRole::accepting, std::move(options), std::move(callbacks));
  stream->start_accepting(std::move(socket));
  return Connection{std::move(stream)};
}

void Connection::send(std::string_view frame) { stream_->send(frame); }

void Connection::close() { stream_->close(); }

void Connection::close_silently() { stream_->close_silently(); }

bool Connection::is_open() const { return stream_ && stream_->is_open(); }

std::string Connection::get_peer_name() const { return stream_->get_peer_name(); }

std::optional<Principal> Connection::get_peer_principal() const { return stream_->get_peer_principal(); }

std::size_t Connection::get_queued_byte_count() const { return stream_->get_queued_byte_count(); }

std::uint64_t Connection::get_received_byte_count() const { return stream_->get_received_byte_count(); }

}  // namespace fieldlock
