#pragma once

#include <memory>
#include <string>

#include "base/ids.h"
#include "net/or_error.h"

struct ssl_ctx_st;

namespace fieldlock {

/// PEM text.
struct TlsCredentials {
  std::string authority_certificate;  ///< Each cluster has its own authority.
  std::string certificate;
  std::string private_key;
  bool operator==(const TlsCredentials&) const = default;
};

/// The common name of a client's certificate.
inline constexpr std::string_view admin_certificate_name = "admin";

/// Returns the common name of the certificate of `server`.
[[nodiscard]] std::string get_server_certificate_name(ServerId server);

/// Settings for mutual TLS 1.3, for both ends of a connection. Thread-safe; copies share their state.
class TlsContext {
 public:
  /// Fails unless the key matches the certificate and the authority signed the certificate.
  [[nodiscard]] static OrError<TlsContext> create(const TlsCredentials& credentials);

  /// Returns the common name of this end's certificate.
  [[nodiscard]] std::string get_certificate_name() const;
  [[nodiscard]] ssl_ctx_st* get_handle() const { return handle_.get(); }

 private:
  explicit TlsContext(std::shared_ptr<ssl_ctx_st> handle) : handle_(std::move(handle)) {}
  std::shared_ptr<ssl_ctx_st> handle_;
};

}  // namespace fieldlock
