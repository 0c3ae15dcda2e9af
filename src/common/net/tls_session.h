#pragma once

#include <cstdint>
#include <expected>
#include <span>
#include <string>
#include <string_view>

#include "common/net/connection.h"
#include "common/net/openssl.h"

namespace fieldlock {

enum class TlsRole : std::uint8_t { connecting, accepting };

/// One end of a TLS connection, over buffers that the caller provides.
class TlsSession {
 public:
  TlsSession(const TlsContext& context, TlsRole role);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession();

  /// Returns whether the handshake is complete. It reads `socket` itself, and no byte beyond the handshake,
  /// so that all frames take the loop's normal path. Appends its output, alerts included, to `ciphertext`.
  [[nodiscard]] std::expected<bool, CloseReason> advance_handshake(int socket, std::string& ciphertext);

  /// Consumes a prefix of `ciphertext`, and returns the number of bytes put in `plaintext`. It returns 0 only
  /// when all input is consumed and delivered.
  [[nodiscard]] std::expected<std::size_t, CloseReason> decrypt(std::string_view& ciphertext,
                                                                std::span<char> plaintext);

  /// Appends to `ciphertext`. Returns false if the session has failed.
  [[nodiscard]] bool encrypt(std::string_view plaintext, std::string& ciphertext);

  [[nodiscard]] std::string get_peer_name() const;
  [[nodiscard]] std::optional<Principal> get_peer_principal() const;

 private:
  static BIO_METHOD* create_bio_method();
  static int read_bio(BIO* bio, char* data, int capacity);
  static int write_bio(BIO* bio, const char* data, int byte_count);
  [[nodiscard]] CloseReason describe_handshake_failure() const;

  OpensslPointer<SSL> ssl_;
  int handshake_socket_ = -1;
  bool has_socket_ended_ = false;
  bool has_plaintext_arrived_ = false;
  std::uint32_t record_count_ = 0;  ///< Sent under the current key.
  std::string_view input_;
  std::string* output_ = nullptr;
  /// What OpenSSL wrote while it decrypted, such as the answer to a key update. It precedes the next record.
  std::string deferred_output_;
};

}  // namespace fieldlock
