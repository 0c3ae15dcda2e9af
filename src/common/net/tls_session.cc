#include "common/net/tls_session.h"

#include <sys/socket.h>

#include "common/base/check.h"
#include "common/net/certificate_subject.h"
#include "common/net/process_lifetime.h"

namespace fieldlock {
namespace {

/// RFC 8446, section 5.5, allows 2^24.5 records under one AES-GCM key.
constexpr std::uint32_t max_record_count_per_key = 1U << 23U;
/// The answers to over 2,000 requests for a key update.
constexpr std::size_t max_deferred_output_bytes = std::size_t{64} << 10U;

}  // namespace

TlsSession::TlsSession(const TlsContext& context, TlsRole role) {
  const ForkGuard fork_guard;
  ssl_.reset(SSL_new(context.get_handle().get()));
  static const BIO_METHOD* const method = create_bio_method();
  BIO* bio = BIO_new(method);
  check(ssl_ && bio != nullptr, "OpenSSL allocates a session");
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
  (role == TlsRole::connecting ? SSL_set_connect_state : SSL_set_accept_state)(ssl_.get());
}

TlsSession::~TlsSession() {
  const ForkGuard fork_guard;
  ssl_.reset();
}

BIO_METHOD* TlsSession::create_bio_method() {
  BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "fieldlock");
  BIO_meth_set_read(method, read_bio);
  BIO_meth_set_write(method, write_bio);
  BIO_meth_set_ctrl(method,
                    [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
  return method;
}

int TlsSession::read_bio(BIO* bio, char* data, int capacity) {
  auto& session = *static_cast<TlsSession*>(BIO_get_data(bio));
  ssize_t byte_count = 0;
  if (session.handshake_socket_ >= 0) {
    byte_count = recv(session.handshake_socket_, data, capacity, 0);
    session.has_socket_ended_ = byte_count == 0 || (byte_count < 0 && errno != EAGAIN);
  } else if (!session.input_.empty()) {
    byte_count = static_cast<ssize_t>(session.input_.copy(data, capacity));
    session.input_.remove_prefix(byte_count);
  }
  BIO_clear_retry_flags(bio);
  if (byte_count > 0) return static_cast<int>(byte_count);
  BIO_set_retry_read(bio);
  return -1;
}

int TlsSession::write_bio(BIO* bio, const char* data, int byte_count) {
  auto& session = *static_cast<TlsSession*>(BIO_get_data(bio));
  (session.output_ != nullptr ? *session.output_ : session.deferred_output_).append(data, byte_count);
  return byte_count;
}

std::expected<bool, CloseReason> TlsSession::advance_handshake(int socket, std::string& ciphertext) {
  const ForkGuard fork_guard;
  handshake_socket_ = socket;
  output_ = &ciphertext;
  ERR_clear_error();
  const int result = SSL_do_handshake(ssl_.get());
  handshake_socket_ = -1;
  output_ = nullptr;
  if (result == 1) return true;
  if (SSL_get_error(ssl_.get(), result) != SSL_ERROR_WANT_READ) {
    return std::unexpected(describe_handshake_failure());
  }
  if (has_socket_ended_) {
    return std::unexpected(CloseReason{CloseCause::network, "the peer closed during the TLS handshake"});
  }
  return false;
}

CloseReason TlsSession::describe_handshake_failure() const {
  const int reason = ERR_GET_REASON(ERR_peek_error());
  if (reason == SSL_R_WRONG_VERSION_NUMBER || reason == SSL_R_HTTP_REQUEST ||
      reason == SSL_R_PACKET_LENGTH_TOO_LONG)
    return {CloseCause::protocol, "the peer does not use TLS; check the port: " + take_openssl_error()};
  std::string message = "TLS handshake failed: " + take_openssl_error();
  if (const long result = SSL_get_verify_result(ssl_.get()); result != X509_V_OK) {
    message += fmt::format(" ({}): the peer's certificate is not valid for its role in this cluster",
                           X509_verify_cert_error_string(result));
  }
  return {CloseCause::authentication, std::move(message)};
}

std::expected<std::size_t, CloseReason> TlsSession::decrypt(std::string_view& ciphertext,
                                                            std::span<char> plaintext) {
  input_ = ciphertext;
  std::size_t total = 0;
  int error = SSL_ERROR_NONE;
  // With an entry in the thread's error queue, SSL_get_error reports an incomplete record as fatal.
  ERR_clear_error();
  while (error == SSL_ERROR_NONE && total < plaintext.size() &&
         (!input_.empty() || SSL_pending(ssl_.get()) > 0)) {
    const int result = SSL_read(ssl_.get(), &plaintext[total], static_cast<int>(plaintext.size() - total));
    if (result > 0) {
      total += result;
    } else {
      error = SSL_get_error(ssl_.get(), result);
    }
  }
  ciphertext = std::exchange(input_, {});
  has_plaintext_arrived_ = has_plaintext_arrived_ || total > 0;
  if (deferred_output_.size() > max_deferred_output_bytes)
    return std::unexpected(CloseReason{CloseCause::protocol, "the peer has requested too many key updates"});
  if (error == SSL_ERROR_NONE || error == SSL_ERROR_WANT_READ) return total;
  if (error == SSL_ERROR_ZERO_RETURN) {
    if (total > 0) return total;
    return std::unexpected(CloseReason{CloseCause::closed, "closed by the peer"});
  }
  // In TLS 1.3 the connecting end completes its handshake before the peer has checked its certificate.
  if (!has_plaintext_arrived_ && ERR_GET_REASON(ERR_peek_error()) >= SSL_AD_REASON_OFFSET) {
    return std::unexpected(CloseReason{CloseCause::authentication,
                                       "the peer rejected our certificate: " + take_openssl_error()});
  }
  return std::unexpected(CloseReason{CloseCause::protocol, "invalid TLS record: " + take_openssl_error()});
}

bool TlsSession::encrypt(std::string_view plaintext, std::string& ciphertext) {
  record_count_ += 1 + (plaintext.size() / SSL3_RT_MAX_PLAIN_LENGTH);
  if (record_count_ >= max_record_count_per_key) {
    SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
    record_count_ = 0;
  }
  if (!deferred_output_.empty()) ciphertext += std::exchange(deferred_output_, {});
  output_ = &ciphertext;
  std::size_t written_byte_count = 0;
  const bool is_written =
      SSL_write_ex(ssl_.get(), plaintext.data(), plaintext.size(), &written_byte_count) == 1;
  output_ = nullptr;
  if (!is_written) ERR_clear_error();
  return is_written;
}

std::optional<Principal> TlsSession::get_peer_principal() const {
  return read_principal(SSL_get0_peer_certificate(ssl_.get()));
}

std::string TlsSession::get_peer_name() const {
  return get_common_name(SSL_get0_peer_certificate(ssl_.get()));
}

}  // namespace fieldlock
