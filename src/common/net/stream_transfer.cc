// The data path of a stream: at most one recv and one send per iteration, unless the socket is full.

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>

#include "common/net/loop_buffers.h"
#include "common/net/stream.h"

namespace fieldlock {
namespace {

/// A connection keeps a smaller output buffer between iterations.
constexpr std::size_t max_retained_plaintext_bytes = std::size_t{16} << 10U;
constexpr std::size_t max_retained_ciphertext_bytes = std::size_t{4} << 20U;
/// Less than the TLS state of a connection.
constexpr std::size_t min_reported_partial_frame_bytes = std::size_t{16} << 10U;
/// Linux's shortest timeout for a delayed acknowledgement.
constexpr Duration acknowledgement_timeout = 40ms;

void clear_buffer(std::string& buffer, std::size_t max_retained_bytes) {
  buffer.clear();
  if (buffer.capacity() > max_retained_bytes) buffer.shrink_to_fit();
}

}  // namespace

void Connection::Stream::read_input(std::uint32_t events) {
  if (state_ < State::open) return;
  if ((events & EPOLLOUT) != 0) request_flush();
  if (events == EPOLLOUT) return;
  LoopBuffers& buffers = loop_.get_buffers();
  char* destination = &buffers.received[buffers.received_byte_count];
  const std::span<char> buffer{destination, LoopBuffers::max_receive_bytes};
  const auto input = is_tcp_ ? socket_reader_.read(socket_, buffer) : receive_bytes(socket_, buffer);
  if (!input) {
    end_error_number_ = input.error();
  } else if (!input->empty()) {
    received_ciphertext_ = *input;
    buffers.received_byte_count += input->end() - destination;
    received_byte_count_ += input->size();
  }
}

void Connection::Stream::deliver_input() {
  if (state_ == State::connecting) return finish_connecting();
  if (state_ == State::handshaking) return schedule_handshake_step();
  if (!received_ciphertext_.empty()) {
    deliver_frames();
    report_partial_frame();
  }
  if (!end_error_number_) return;
  if (*end_error_number_ == 0) return fail({CloseCause::closed, "closed by the peer"});
  fail({CloseCause::network, describe_errno(*end_error_number_)});
}

void Connection::Stream::deliver_frames() {
  std::string_view ciphertext = std::exchange(received_ciphertext_, {});
  const std::span<char> buffer{loop_.get_buffers().decrypted.get(), LoopBuffers::max_receive_bytes};
  while (is_open()) {
    auto byte_count = tls_.decrypt(ciphertext, buffer);
    if (!byte_count) return fail(std::move(byte_count.error()));
    std::string_view plaintext{buffer.data(), *byte_count};
    while (is_open()) {
      const auto frame = frame_reader_.read_frame(plaintext);
      if (!frame) return fail({CloseCause::protocol, frame.error()});
      if (!*frame) break;
      if (!(*frame)->empty() && std::exchange(options_.first_frame_timeout, std::nullopt)) timer_.cancel();
      if (callbacks_.on_frame) callbacks_.on_frame(**frame);
    }
    if (*byte_count < buffer.size()) return;
  }
}

void Connection::Stream::report_partial_frame() {
  // A closing stream delivers no more frames.
  if (!is_open()) frame_reader_.discard_partial_frame();
  const std::size_t buffered_count = frame_reader_.get_buffered_byte_count();
  const std::size_t byte_count = buffered_count < min_reported_partial_frame_bytes ? 0 : buffered_count;
  if (std::exchange(reported_partial_byte_count_, byte_count) != byte_count && !is_abandoned_ &&
      callbacks_.on_partial_frame)
    callbacks_.on_partial_frame(byte_count);
}

void Connection::Stream::send(std::string_view frame) {
  if (state_ > State::open) return;
  if (get_queued_byte_count() + frame.size() > options_.max_output_bytes) {
    return fail({CloseCause::protocol,
                 fmt::format("the peer left more than {} bytes unread", options_.max_output_bytes)});
  }
  append_frame(plaintext_, frame);
  if (is_open() && unsent_ciphertext_.empty()) request_flush();
}

void Connection::Stream::request_flush() {
  if (!std::exchange(is_flush_requested_, true)) loop_.request_flush(*this);
}

void Connection::Stream::flush_output() {
  is_flush_requested_ = false;
  if (state_ != State::open && state_ != State::closing) return;
  write_unsent_ciphertext();
  if (unsent_ciphertext_.empty() && !plaintext_.empty()) write_plaintext();
  if (state_ == State::closed) return;
  if (state_ == State::closing && unsent_ciphertext_.empty()) shutdown(socket_.get(), SHUT_WR);
  const std::uint32_t events = EPOLLIN | (unsent_ciphertext_.empty() ? 0U : EPOLLOUT);
  if (events != events_) set_events(events);
}

std::size_t Connection::Stream::write_socket(std::string_view ciphertext) {
  const ssize_t byte_count = ::send(socket_.get(), ciphertext.data(), ciphertext.size(), MSG_NOSIGNAL);
  if (byte_count >= 0) return byte_count;
  if (errno == EAGAIN) return 0;
  // The input side reports the failure, after the frames or the alert that the peer sent before it closed.
  shutdown(socket_.get(), SHUT_RDWR);
  return ciphertext.size();
}

void Connection::Stream::write_unsent_ciphertext() {
  if (unsent_ciphertext_.empty()) return;
  unsent_offset_ += write_socket(std::string_view{unsent_ciphertext_}.substr(unsent_offset_));
  if (unsent_offset_ < unsent_ciphertext_.size()) return;
  clear_buffer(unsent_ciphertext_, 0);
  unsent_offset_ = 0;
}

// After a delayed acknowledgement has timed out, Linux acknowledges the next segments at once.
void Connection::Stream::resume_delayed_acknowledgements() {
  const TimePoint now = loop_.get_scheduler().get_time();
  if (std::exchange(last_write_time_, now) > now - acknowledgement_timeout) return;
  const int is_enabled = 0;
  setsockopt(socket_.get(), IPPROTO_TCP, TCP_QUICKACK, &is_enabled, sizeof(is_enabled));
}

void Connection::Stream::write_plaintext() {
  if (is_tcp_) resume_delayed_acknowledgements();
  std::string& ciphertext = loop_.get_buffers().encrypted;
  if (tls_.encrypt(plaintext_, ciphertext)) {
    const std::size_t byte_count = write_socket(ciphertext);
    if (byte_count < ciphertext.size()) unsent_ciphertext_.assign(ciphertext, byte_count);
  } else {
    fail({CloseCause::protocol, "TLS encryption failed"});
  }
  clear_buffer(plaintext_, max_retained_plaintext_bytes);
  clear_buffer(ciphertext, max_retained_ciphertext_bytes);
}

void Connection::Stream::set_events(std::uint32_t events) {
  events_ = events;
  loop_.modify_watcher(socket_.get(), events, *this);
}

}  // namespace fieldlock
