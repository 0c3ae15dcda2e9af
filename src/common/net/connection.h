#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "common/net/address.h"
#include "common/net/descriptor.h"
#include "common/net/event_loop.h"
#include "common/net/tls_context.h"

namespace fieldlock {

enum class CloseCause : std::uint8_t {
  closed,          ///< By the peer, or by Connection::close.
  network,         ///< Unreachable, refused, reset or timed out.
  authentication,  ///< The TLS handshake failed: one end rejected the other. Retrying will not help.
  protocol,        ///< No TLS, a corrupt record, an oversized frame, or over max_output_bytes queued.
};

struct CloseReason {
  CloseCause cause = CloseCause::closed;
  std::string message;
};

/// Callbacks run from the loop, never inside a method of Connection. They may destroy the Connection. Each is
/// optional.
struct ConnectionCallbacks {
  /// The handshake is complete and the peer is authenticated.
  std::move_only_function<void()> on_open;
  /// The view is valid during the call.
  std::move_only_function<void(std::string_view frame)> on_frame;
  /// The last callback; also reports a failure to connect.
  std::move_only_function<void(const CloseReason& reason)> on_close;
  /// For Connection::connect: the TCP connection is established, and the handshake has begun.
  std::move_only_function<void()> on_tcp_connect;
  /// The memory that an incomplete frame takes has changed. A small one counts as 0.
  std::move_only_function<void(std::size_t byte_count)> on_partial_frame;
};

struct ConnectionOptions {
  /// The required common name of the peer's certificate; empty accepts any that the authority signed.
  std::string peer_name;
  std::size_t max_frame_bytes = std::size_t{8} << 20U;  ///< Of a received frame.
  std::size_t max_output_bytes = std::size_t{64} << 20U;
  Duration connect_timeout = 5s;  ///< For name resolution, and again for the TCP connection.
  Duration handshake_timeout = 30s;
  /// From the end of the handshake to the end of the first frame that is not empty.
  std::optional<Duration> first_frame_timeout;
  /// The handshake takes its turn in EventLoop::post_throttled, so that a connect storm cannot stall the
  /// loop.
  bool is_handshake_throttled = true;
};

/// Frames over mutual TLS, each with a 32-bit little-endian length prefix. It belongs to its loop's thread.
/// Destruction ends the callbacks, writes what the socket accepts of the queued frames, and closes the
/// socket.
class Connection {
 public:
  /// An empty handle, on which only is_empty and is_open are valid.
  Connection() = default;
  Connection(Connection&& other) noexcept = default;
  Connection& operator=(Connection&& other) noexcept;
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection();

  /// Never blocks, even if `address` has a host name. A client sets options.peer_name to
  /// get_server_certificate_name(server).
  [[nodiscard]] static Connection connect(EventLoop& loop, const TlsContext& tls, const Address& address,
                                          ConnectionOptions options, ConnectionCallbacks callbacks);

  /// Adopts a socket from a Listener.
  [[nodiscard]] static Connection accept(EventLoop& loop, const TlsContext& tls, Descriptor socket,
                                         ConnectionOptions options, ConnectionCallbacks callbacks);

  /// Queues `frame`, also before on_open; ignored once the connection is closing. All frames of one loop
  /// iteration leave in one system call.
  void send(std::string_view frame);

  /// Delivers no more frames, sends the queued ones, and calls on_close when the peer has closed too, or
  /// after a few seconds.
  void close();
  /// Like close, but no callback follows.
  void close_silently();

  [[nodiscard]] bool is_empty() const { return stream_ == nullptr; }
  /// Returns whether on_open was due and the connection is not closing.
  [[nodiscard]] bool is_open() const;
  /// Returns the common name of the peer's certificate. Valid while is_open.
  [[nodiscard]] std::string get_peer_name() const;
  /// Returns nothing if the certificate has no role. Valid while is_open.
  [[nodiscard]] std::optional<Principal> get_peer_principal() const;
  [[nodiscard]] std::size_t get_queued_byte_count() const;
  /// Grows while a large frame arrives, so it shows that the peer is alive.
  [[nodiscard]] std::uint64_t get_received_byte_count() const;

 private:
  class Stream;
  explicit Connection(std::shared_ptr<Stream> stream) : stream_(std::move(stream)) {}
  std::shared_ptr<Stream> stream_;
};

}  // namespace fieldlock
