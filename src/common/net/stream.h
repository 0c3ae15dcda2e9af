#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "common/net/connection.h"
#include "common/net/framing.h"
#include "common/net/socket_reader.h"
#include "common/net/tls_session.h"

namespace fieldlock {

/// The state behind a Connection. The loop shares its ownership during a callback, so the callback may
/// destroy the Connection.
class Connection::Stream final : public Watcher {
 public:
  Stream(EventLoop& loop, const TlsContext& tls, TlsRole role, ConnectionOptions options,
         ConnectionCallbacks callbacks);

  void start_connecting(const Address& address);
  void start_accepting(Descriptor socket);
  void send(std::string_view frame);
  void close();
  void close_silently();
  /// Closes at once, without any further callback.
  void abandon();

  [[nodiscard]] bool is_open() const { return state_ == State::open; }
  [[nodiscard]] std::string get_peer_name() const { return tls_.get_peer_name(); }
  [[nodiscard]] std::optional<Principal> get_peer_principal() const { return tls_.get_peer_principal(); }
  [[nodiscard]] std::size_t get_queued_byte_count() const {
    return plaintext_.size() + unsent_ciphertext_.size() - unsent_offset_;
  }
  [[nodiscard]] std::uint64_t get_received_byte_count() const { return received_byte_count_; }

  void read_input(std::uint32_t events) override;
  void deliver_input() override;
  void flush_output() override;

 private:
  enum class State : std::uint8_t { connecting, handshaking, open, closing, closed };

  std::weak_ptr<Stream> get_weak_pointer() { return std::static_pointer_cast<Stream>(shared_from_this()); }
  void connect_socket(const OrError<SocketAddress>& address);
  bool register_socket(std::uint32_t events);
  void finish_connecting();
  void start_handshake();
  void schedule_handshake_step();
  void run_handshake_step();
  void finish_handshake();

  void deliver_frames();
  void report_partial_frame();
  void request_flush();
  /// Returns how many bytes the socket accepted.
  std::size_t write_socket(std::string_view ciphertext);
  void write_unsent_ciphertext();
  void resume_delayed_acknowledgements();
  void write_plaintext();
  void set_events(std::uint32_t events);

  void set_timeout(Duration timeout, const char* activity);
  /// Closes the socket, and calls on_close from the scheduler.
  void fail(CloseReason reason);
  void close_socket();

  EventLoop& loop_;
  ConnectionOptions options_;
  ConnectionCallbacks callbacks_;
  TlsSession tls_;
  FrameReader frame_reader_;
  Descriptor socket_;
  SocketReader socket_reader_;
  State state_ = State::connecting;
  Timer timer_;
  std::uint32_t events_ = 0;
  bool is_tcp_ = true;
  bool has_handshake_started_ = false;

  std::string_view received_ciphertext_;  ///< In LoopBuffers::received.
  std::optional<int> end_error_number_;   ///< Set when the input has ended; 0 for an orderly end.
  std::uint64_t received_byte_count_ = 0;
  std::size_t reported_partial_byte_count_ = 0;

  bool is_flush_requested_ = false;
  bool is_abandoned_ = false;
  std::string plaintext_;
  std::string unsent_ciphertext_;
  std::size_t unsent_offset_ = 0;
  TimePoint last_write_time_ = TimePoint::min();
};

}  // namespace fieldlock
